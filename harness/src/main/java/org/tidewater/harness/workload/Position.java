package org.tidewater.harness.workload;

import org.tidewater.protocol.value.Asset;

/** One asset in one account: the thing that has a balance. */
public record Position(Account account, Asset asset) {
  @Override
  public String toString() {
    return account + " " + asset;
  }
}
