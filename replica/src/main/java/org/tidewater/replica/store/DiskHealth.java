package org.tidewater.replica.store;

import java.util.Arrays;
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

  /** Longer than a slow spell, in which a wider descent would cost more than it saves. */
  private static final int LASTING_MILLIS = 30_000;

  private static final int UNTIMED_MILLIS = LASTING_MILLIS / 2;
  private static final long NEVER = Long.MAX_VALUE;

  private static final int RECENT_SYNCS = 4;

  private final Clock clock;
  private final long[] recentMillis = new long[RECENT_SYNCS];
  private int nextRecent;
  private long lastEndMillis = Long.MIN_VALUE;
  private long slowSinceMillis = NEVER;
  private long lastingMillis;
  private int backToBack;
  private long paidOffMillis = Long.MIN_VALUE;
  private long slowMillis;

  DiskHealth(Clock clock) {
    this.clock = clock;
  }

  /** Notes a sync that has just ended. */
  void synced(long startMillis, long tookMillis) {
    slowSinceMillis =
        tookMillis >= SLOW_SYNC_MILLIS ? Math.min(slowSinceMillis, startMillis) : NEVER;
    long beforeMillis = recentMillis[Math.floorMod(nextRecent - 1, RECENT_SYNCS)];
    lastingMillis =
        slowSinceMillis <= startMillis - LASTING_MILLIS ? Math.min(beforeMillis, tookMillis) : 0;
    recentMillis[nextRecent] = tookMillis;
    nextRecent = (nextRecent + 1) % RECENT_SYNCS;
    boolean follows = startMillis < lastEndMillis + tookMillis / 2;
    backToBack = follows ? Math.min(backToBack + 1, RECENT_SYNCS) : 0;
    lastEndMillis = startMillis + tookMillis;
    if (tookMillis >= SLOW_SYNC_MILLIS) {
      slowMillis += tookMillis;
      long debtMillis = Math.min(debtAt(startMillis) + tookMillis, MOST_DEBT_MILLIS);
      paidOffMillis = startMillis + tookMillis + debtMillis;
    }
  }

  /** The quickest of the last few, so that a hiccup does not count. */
  public long usualSyncMillis() {
    long least = Long.MAX_VALUE;
    for (long millis : recentMillis) {
      least = Math.min(least, millis);
    }
    return least;
  }

  public long longestRecentMillis() {
    return Arrays.stream(recentMillis).max().orElseThrow();
  }

  /** The time that all its slow syncs have taken. */
  public long slowMillis() {
    return slowMillis;
  }

  /** The usual sync while one follows another, so that every answer waits for one. Otherwise 0. */
  public long ceaselessSyncMillis() {
    long millis = usualSyncMillis();
    return backToBack == RECENT_SYNCS && clock.monotonicMillis() < lastEndMillis + 2 * millis
        ? millis
        : 0;
  }

  /** How long a sync takes, if every one has long been slow. Otherwise 0. */
  public long lastingSyncMillis() {
    return lastingMillis;
  }

  /** Whether it has been idle for so long that its speed may have changed unseen. */
  boolean isUntimed() {
    return lastEndMillis <= clock.monotonicMillis() - UNTIMED_MILLIS;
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
