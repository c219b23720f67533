package org.tidewater.harness.workload;

import org.tidewater.protocol.value.Asset;

/** An opening balance in whole shares or cents. An amount of 0 just opens the account. */
public record Holding(Account account, Asset asset, long amount) {
  public Position position() {
    return new Position(account, asset);
  }
}
