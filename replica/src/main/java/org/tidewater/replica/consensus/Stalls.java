package org.tidewater.replica.consensus;

/**
 * How long a host has lately been unable to answer, through long turns, collector pauses or a full
 * processor. Replicas wait that much longer for each other. One stall may be a fault, and changes
 * nothing; further ones lengthen the wait, which falls back once they stop.
 */
public final class Stalls {
  /** The wait on a host that never stalls. */
  static final int LEAST_PATIENCE_MILLIS = 150;

  /** A longer stall is a failure, which nobody should learn to wait for. */
  private static final int MOST_PATIENCE_MILLIS = 1_000;

  /** What is remembered of a stall shrinks by a millisecond in this time. */
  private static final int FADE_MILLIS = 100;

  private long longestMillis;
  private long notedMillis;

  public void note(long stallMillis, long nowMillis) {
    long remembered = remembered(nowMillis);
    if (stallMillis > remembered && stallMillis <= MOST_PATIENCE_MILLIS) {
      longestMillis = Math.min(stallMillis, Math.max(5 * remembered, LEAST_PATIENCE_MILLIS));
      notedMillis = nowMillis;
    }
  }

  /** How long to wait for an answer, apart from its round trip. */
  public int patienceMillis(long nowMillis) {
    return (int) Math.max(LEAST_PATIENCE_MILLIS, remembered(nowMillis));
  }

  private long remembered(long nowMillis) {
    return Math.max(0, longestMillis - (nowMillis - notedMillis) / FADE_MILLIS);
  }
}
