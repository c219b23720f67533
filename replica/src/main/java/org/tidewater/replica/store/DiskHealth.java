package org.tidewater.replica.store;

import org.tidewater.replica.port.Clock;

/**
 * Tells a disk that stays slow from one that has only hiccuped. Slow syncs run up a debt of their
 * own length, and all other time pays it off.
 */
public final class DiskHealth {
  private static final int SLOW_SYNC_MILLIS = 100;

  /** No single sync reaches this without costing its host the lead anyway. */
  private static final int SLOW_DEBT_MILLIS = 1_000;

  private static final int MOST_DEBT_MILLIS = 3_000;

  /** A follower syncs less often than its leader, so its debt clears between slow syncs. */
  private static final int DOUBT_MILLIS = 2_000;

  private final Clock clock;
  private long paidOffMillis = Long.MIN_VALUE;

  DiskHealth(Clock clock) {
    this.clock = clock;
  }

  /** Notes a sync that has just ended. */
  void synced(long startMillis, long tookMillis) {
    if (tookMillis >= SLOW_SYNC_MILLIS) {
      long debtMillis = Math.min(debtAt(startMillis) + tookMillis, MOST_DEBT_MILLIS);
      paidOffMillis = startMillis + tookMillis + debtMillis;
    }
  }

  public boolean isSlow() {
    return debtAt(clock.monotonicMillis()) >= SLOW_DEBT_MILLIS;
  }

  /** Not just the opposite of slow: a disk that may be turning slow is neither. */
  public boolean isQuick() {
    return debtAt(clock.monotonicMillis() - DOUBT_MILLIS) == 0;
  }

  private long debtAt(long millis) {
    return millis < paidOffMillis ? paidOffMillis - millis : 0;
  }
}
