package org.tidewater.ledger.liquidity;

import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;

/** One asset in one account: the thing that a short instruction waits on. */
record Spot(AccountPath account, Asset asset) implements Comparable<Spot> {
  @Override
  public int compareTo(Spot other) {
    int byAccount = account.compareTo(other.account);
    return byAccount != 0 ? byAccount : asset.compareTo(other.asset);
  }
}
