package org.tidewater.ledger.command;

/**
 * How much of a stored block to decode, so that a small request costs little whatever it names.
 *
 * <p>A leg keeps this many allocations, and one more stands for all the rest. The abridged order
 * has the same sums and ticket, and the same sub-trees cover it.
 */
public record Abridgement(int allocations) {
  public static final Abridgement NONE = new Abridgement(Split.MAX_ALLOCATIONS);

  /** Changes no order whose weight is 1, and leaves every other heavier than that. */
  public static final Abridgement BRIEF = new Abridgement(Order.Settle.ALLOCATIONS_PER_WEIGHT);

  /** Keeps enough that the abridged order equals this one only if the whole order does. */
  public static Abridgement toCompareWith(Order order) {
    int allocations = BRIEF.allocations;
    if (order instanceof Order.Settle settle) {
      if (settle.securities() != null) {
        allocations = Math.max(allocations, settle.securities().allocations().size());
      }
      if (settle.cash() != null) {
        allocations = Math.max(allocations, settle.cash().allocations().size());
      }
    }
    return allocations == BRIEF.allocations ? BRIEF : new Abridgement(allocations);
  }
}
