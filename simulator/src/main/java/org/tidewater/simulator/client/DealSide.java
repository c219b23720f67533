package org.tidewater.simulator.client;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** One side of a deal: its ledger, and how it shares each leg among its accounts. */
public record DealSide(
    LedgerName ledger, @Nullable Split securities, @Nullable Split cash, int priority) {
  /** One leg of a transfer. */
  public static DealSide of(LedgerName ledger, Split leg) {
    return leg.asset().tree() == Tree.SECURITIES
        ? new DealSide(ledger, leg, null, 0)
        : new DealSide(ledger, null, leg, 0);
  }
}
