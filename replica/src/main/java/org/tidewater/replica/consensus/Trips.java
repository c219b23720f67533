package org.tidewater.replica.consensus;

import java.util.Arrays;

/** Which of a term's round trips between its leader and a follower have turned late. */
final class Trips {
  /**
   * A trip is late if it takes this much more than twice the quickest. The quickest counts as no
   * more than this, so that a leader which was slow from its first word is late too.
   */
  private static final int LATE_MILLIS = 100;

  /** Words that a pause held up all come at once, so they must be late for this long. */
  static final int LASTING_MILLIS = 500;

  private static final long NEVER = Long.MAX_VALUE;

  private final long[] lateSinceMillis;
  private final long[] lateForMillis;
  private long quickestMillis;

  Trips(int replicas) {
    lateSinceMillis = new long[replicas];
    lateForMillis = new long[replicas];
    startAgain();
  }

  void startAgain() {
    Arrays.fill(lateSinceMillis, NEVER);
    Arrays.fill(lateForMillis, 0);
    quickestMillis = LATE_MILLIS;
  }

  /** Returns whether that trip was late. */
  boolean note(int peer, long tripMillis, long nowMillis) {
    quickestMillis = Math.clamp(tripMillis, 0, quickestMillis);
    boolean late = tripMillis >= 2 * quickestMillis + LATE_MILLIS;
    lateSinceMillis[peer] = late ? Math.min(lateSinceMillis[peer], nowMillis) : NEVER;
    lateForMillis[peer] = late ? nowMillis - lateSinceMillis[peer] : 0;
    return late;
  }

  /** Its last trip does not count as late after all. */
  void excuse(int peer) {
    lateSinceMillis[peer] = NEVER;
    lateForMillis[peer] = 0;
  }

  long lateForMillis(int peer) {
    return lateForMillis[peer];
  }

  boolean isLate(int peer) {
    return lateForMillis[peer] >= LASTING_MILLIS;
  }
}
