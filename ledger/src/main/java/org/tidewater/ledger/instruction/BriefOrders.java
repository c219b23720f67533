package org.tidewater.ledger.instruction;

import java.util.Map;
import java.util.WeakHashMap;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Pooling;

/**
 * Keeps the brief orders of open blocks, since to decode one costs a pass over all its names. It
 * only saves work, and is no part of the state.
 */
public final class BriefOrders {
  /** By the very array that a row stores, which no change to its order outlives. */
  @SuppressWarnings("UndefinedEquals")
  private final Map<byte[], Order.Settle> known = new WeakHashMap<>();

  public Order.Settle of(InstructionRow row, Abridgement abridgement) {
    if (row.weight() == 1 || !abridgement.equals(Abridgement.BRIEF)) {
      return row.order(abridgement);
    }
    byte[] stored = row.details().stored();
    Order.Settle brief = known.get(stored);
    if (brief == null) {
      brief = row.order(abridgement);
      if (!Pooling.isGathered(brief)) { // Its list of messages is never abridged.
        known.put(stored, brief);
      }
    }
    return brief;
  }
}
