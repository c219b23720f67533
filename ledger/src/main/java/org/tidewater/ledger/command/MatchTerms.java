package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tree;

/**
 * All that a counterparty is told of an instruction by name.
 *
 * @param side of the party that instructed it
 * @param tradeDay as in {@link ByName}
 * @param commonId its {@link CommonId#digest}, or {@link CommonId#NONE}
 */
public record MatchTerms(
    Side side,
    @Nullable Leg securities,
    @Nullable Leg cash,
    Deadline deadline,
    SettlementDate date,
    int tradeDay,
    long commonId) {

  public MatchTerms {
    if ((securities == null && cash == null)
        || (securities != null && securities.tree() != Tree.SECURITIES)
        || (cash != null && cash.tree() != Tree.CASH)) {
      throw new IllegalArgumentException("terms have a securities leg, a cash leg or both");
    }
  }

  public boolean isTrade() {
    return securities != null && cash != null;
  }

  /** As {@link Order.Settle#holdsSecret}. */
  public boolean holdsSecret() {
    return isTrade() == (side == Side.DELIVER);
  }
}
