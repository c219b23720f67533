package org.tidewater.network.holding;

import org.tidewater.protocol.value.Asset;

/** One asset in one account: the thing that has a balance. */
public record AssetPosition(LedgerAccount account, Asset asset) {
  /** The same asset in the top-level group above its account, or itself if there is none. */
  public AssetPosition topGroup() {
    int slash = account.path().indexOf('/');
    return slash < 0
        ? this
        : new AssetPosition(
            new LedgerAccount(account.ledger(), account.path().substring(0, slash)), asset);
  }

  @Override
  public String toString() {
    return account + " " + asset;
  }
}
