package org.tidewater.ledger.attempt;

import org.tidewater.ledger.context.Context;

/** How long a party rests before it asks for another attempt. Each failure doubles it. */
public final class Backoff {
  private static final long FIRST_MILLIS = 4;
  private static final int MAX_DOUBLINGS = 10;
  private static final int MAX_COUNTED_FAILURES = 200;

  public static final long LONGEST_MILLIS = FIRST_MILLIS << MAX_DOUBLINGS;

  private Backoff() {}

  public static void failed(Party row, Context context) {
    rest(row, nextMillis(row), context);
    row.setBackoff(Math.min(row.failures() + 1, MAX_COUNTED_FAILURES), row.restsUntilMillis());
  }

  /** How long the other side may rest, which can have counted one failure more. */
  public static long counterpartyMillis(Party row) {
    return row.failures() == 0 ? 0 : nextMillis(row);
  }

  private static long nextMillis(Party row) {
    return FIRST_MILLIS << Math.min(row.failures(), MAX_DOUBLINGS);
  }

  /** A long rest must not use up the last chance. */
  public static void rest(Party row, long millis, Context context) {
    long leftMillis =
        context.headroom().expiryMillis(row.scope(), row.deadline()) - context.nowMillis();
    long restMillis = Math.min(millis, Math.max(context.ladder().hopMillis(), leftMillis / 2));
    row.setBackoff(
        row.failures(), Math.max(row.restsUntilMillis(), context.nowMillis() + restMillis));
  }
}
