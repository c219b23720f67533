package org.tidewater.replica.consensus;

/**
 * How long a host has lately been unable to answer, through long turns, collector pauses or a full
 * processor. Replicas wait that much longer for each other. One stall may be a fault, and changes
 * nothing; further ones lengthen the wait, which falls back once they stop.
 */
public final class Stalls {
  /** The wait on a host that never stalls. */
  static final int LEAST_PATIENCE_MILLIS = 150;

  /** Except in a flood, a failover must end well within a second. */
  private static final int MOST_PATIENCE_MILLIS = 550;

  /** A longer stall is a failure, which nobody should learn to wait for. */
  private static final int FAILURE_MILLIS = 1_000;

  /** A stall counts in full for this long. It then shrinks by a millisecond in every ten. */
  private static final int HOLD_MILLIS = 6_000;

  private static final int FADE_MILLIS = 10;

  // Under a flood the collector's pauses are long, and each election would only add to the work.
  private static final int MOST_PATIENCE_IN_A_FLOOD_MILLIS = 1_100;
  private static final int FAILURE_IN_A_FLOOD_MILLIS = 2_000;

  private long floodUntilMillis = Long.MIN_VALUE;
  private long longestMillis;
  private long notedMillis;
  private int slackMillis;

  public void setSlack(int millis) {
    slackMillis = millis;
  }

  /** What a full machine now adds to the usual answer. It never delays an election. */
  public int slackMillis() {
    return slackMillis;
  }

  /** The host has had nearly all the work that it can do. */
  public void noteFlood(long nowMillis) {
    floodUntilMillis = nowMillis + HOLD_MILLIS;
    if (remembered(nowMillis) <= MOST_PATIENCE_MILLIS) {
      longestMillis = MOST_PATIENCE_MILLIS;
      notedMillis = nowMillis;
    }
  }

  boolean isFlooded(long nowMillis) {
    return nowMillis < floodUntilMillis;
  }

  public void note(long stallMillis, long nowMillis) {
    boolean inFlood = isFlooded(nowMillis);
    int mostMillis = inFlood ? MOST_PATIENCE_IN_A_FLOOD_MILLIS : MOST_PATIENCE_MILLIS;
    int failureMillis = inFlood ? FAILURE_IN_A_FLOOD_MILLIS : FAILURE_MILLIS;
    long remembered = remembered(nowMillis);
    long believed =
        Math.min(stallMillis, Math.clamp(5 * remembered, LEAST_PATIENCE_MILLIS, mostMillis));
    if (believed >= remembered && stallMillis <= failureMillis) {
      longestMillis = believed;
      notedMillis = nowMillis;
    }
  }

  /** How long to wait for an answer, apart from its round trip. */
  public int patienceMillis(long nowMillis) {
    return (int) Math.max(LEAST_PATIENCE_MILLIS, remembered(nowMillis));
  }

  private long remembered(long nowMillis) {
    long fadedMillis = Math.max(0, nowMillis - notedMillis - HOLD_MILLIS) / FADE_MILLIS;
    return Math.max(0, longestMillis - fadedMillis);
  }
}
