package org.tidewater.ledger.instruction;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Pooling;

/**
 * Keeps the brief order of an open block, since to decode it costs a pass over all its names. It
 * only saves work, is no part of the state, and goes when the stored order is replaced.
 */
public final class BriefOrder {
  private Order.@Nullable Settle known;

  BriefOrder() {}

  public static Order.Settle of(InstructionRow row, Abridgement abridgement) {
    BriefOrder kept = row.details().brief();
    if (kept == null || !abridgement.equals(Abridgement.BRIEF)) {
      return row.order(abridgement);
    }
    Order.Settle brief = kept.known;
    if (brief == null) {
      brief = row.order(abridgement);
      if (!Pooling.isGathered(brief)) { // Its list of messages is never abridged.
        kept.known = brief;
      }
    }
    return brief;
  }
}
