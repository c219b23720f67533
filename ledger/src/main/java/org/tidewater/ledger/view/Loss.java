package org.tidewater.ledger.view;

/**
 * The latest loss of work that an operator has accepted.
 *
 * @param epoch names the books since then, and is only compared for equality. Every write must bear
 *     it, so that no request from before the loss is judged again
 * @param fromMillis with {@code untilMillis}, the span whose requests may be lost
 * @param isRebuilt false if every neighbour confirmed the restored books
 */
public record Loss(long epoch, long fromMillis, long untilMillis, boolean isRebuilt) {
  /** Of a ledger that has never lost anything. */
  public static final Loss NONE = new Loss(0, 0, 0, false);

  /**
   * The next loss. Its epoch comes from clocks, since a counter would go back with the books.
   *
   * @param restoredMillis the leader's own time at the restore, which runs on even if the books' is
   *     ahead
   */
  public Loss next(long fromMillis, long untilMillis, long restoredMillis, boolean isRebuilt) {
    long next = Math.max(1, untilMillis + restoredMillis);
    return new Loss(next == epoch ? next + 1 : next, fromMillis, untilMillis, isRebuilt);
  }
}
