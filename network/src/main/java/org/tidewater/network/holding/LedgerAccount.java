package org.tidewater.network.holding;

import org.tidewater.protocol.value.LedgerName;

/** A leaf account on some ledger, with a path such as {@code growth-fund/emea-desk}. */
public record LedgerAccount(LedgerName ledger, String path) {
  @Override
  public String toString() {
    return ledger + ":" + path;
  }
}
