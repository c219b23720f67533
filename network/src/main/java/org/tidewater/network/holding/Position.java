package org.tidewater.network.holding;

import org.tidewater.protocol.value.Asset;

/** One asset in one account: the thing that has a balance. */
public record Position(Account account, Asset asset) {
  /** The same asset in the top-level group above its account, or itself if there is none. */
  public Position topGroup() {
    int slash = account.path().indexOf('/');
    return slash < 0
        ? this
        : new Position(new Account(account.ledger(), account.path().substring(0, slash)), asset);
  }

  @Override
  public String toString() {
    return account + " " + asset;
  }
}
