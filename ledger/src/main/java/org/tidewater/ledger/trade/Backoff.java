package org.tidewater.ledger.trade;

import org.tidewater.ledger.context.Context;

/** How long a party rests before it asks for another attempt. Each failure doubles it. */
final class Backoff {
  private static final long FIRST_MILLIS = 4;
  private static final int MAX_DOUBLINGS = 10;
  private static final int MAX_COUNTED_FAILURES = 200;

  static final long LONGEST_MILLIS = FIRST_MILLIS << MAX_DOUBLINGS;

  private Backoff() {}

  static void failed(PartyRow row, Context context) {
    rest(row, nextMillis(row), context);
    row.setBackoff(Math.min(row.failures() + 1, MAX_COUNTED_FAILURES), row.restsUntilMillis());
  }

  /** How long the other side may rest, which can have counted one failure more. */
  static long counterpartyMillis(PartyRow row) {
    return row.failures() == 0 ? 0 : nextMillis(row);
  }

  private static long nextMillis(PartyRow row) {
    return FIRST_MILLIS << Math.min(row.failures(), MAX_DOUBLINGS);
  }

  /** A long rest must not use up the last chance. */
  static void rest(PartyRow row, long millis, Context context) {
    long leftMillis =
        context.headroom().expiryMillis(row.scope(), row.deadline()) - context.nowMillis();
    long restMillis = Math.min(millis, Math.max(context.ladder().hopMillis(), leftMillis / 2));
    row.setBackoff(
        row.failures(), Math.max(row.restsUntilMillis(), context.nowMillis() + restMillis));
  }
}
