package org.tidewater.replica.consensus;

/**
 * How long a host has lately been unable to answer, through long turns, collector pauses or a full
 * processor. Replicas wait that much longer for each other. A few stalls may be a fault or its
 * wake, and change nothing. Those that go on lengthen the wait, which falls back once they stop.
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

  /** A shorter flood may be a failover's backlog, and a shorter run of stalls a cold start. */
  private static final int LASTING_MILLIS = 2_000;

  /** A run of floods or stalls, with none longer than {@code gapMillis} after the last. */
  private static final class Run {
    private final int gapMillis;
    private long firstMillis;
    private long lastMillis = Long.MIN_VALUE / 2;

    Run(int gapMillis) {
      this.gapMillis = gapMillis;
    }

    void note(long nowMillis) {
      firstMillis = isOn(nowMillis) ? firstMillis : nowMillis;
      lastMillis = nowMillis;
    }

    boolean isOn(long nowMillis) {
      return nowMillis - lastMillis <= gapMillis;
    }

    boolean hasLasted() {
      return lastMillis - firstMillis >= LASTING_MILLIS;
    }
  }

  private final Run flood = new Run(MOST_PATIENCE_IN_A_FLOOD_MILLIS + 100);
  private final Run stalls = new Run(3_500);
  private long floodUntilMillis = Long.MIN_VALUE;
  private long longestMillis;
  private long notedMillis;
  private int slackMillis;
  private int lullMillis;

  /** The wait while a flood is on, however young it is. */
  private long floodMillis;

  public void setSlack(int millis) {
    slackMillis = millis;
  }

  /** What a full machine now adds to the usual answer. It never delays an election. */
  public int slackMillis() {
    return slackMillis;
  }

  public void setLull(int millis) {
    lullMillis = millis;
  }

  /**
   * What a crowded machine now adds between its leader's entries. News that would go with the next
   * entry waits that much longer for it, or its own packets would cost what the lull saves.
   */
  public int lullMillis() {
    return lullMillis;
  }

  /**
   * The host has had nearly all the work that it can do. The wait is longer at once, but outlasts
   * only a flood that has lasted.
   */
  public void noteFlood(long nowMillis) {
    floodMillis = flood.isOn(nowMillis) ? floodMillis : MOST_PATIENCE_MILLIS;
    flood.note(nowMillis);
    if (flood.hasLasted()) {
      floodUntilMillis = nowMillis + HOLD_MILLIS;
      if (remembered(nowMillis) <= MOST_PATIENCE_MILLIS) {
        longestMillis = MOST_PATIENCE_MILLIS;
        notedMillis = nowMillis;
      }
    }
  }

  boolean isFlooded(long nowMillis) {
    return flood.isOn(nowMillis) || nowMillis < floodUntilMillis;
  }

  public void note(long stallMillis, long nowMillis) {
    boolean inFlood = nowMillis < floodUntilMillis;
    if (stallMillis <= LEAST_PATIENCE_MILLIS
        || stallMillis > (inFlood ? FAILURE_IN_A_FLOOD_MILLIS : FAILURE_MILLIS)) {
      return;
    }
    stalls.note(nowMillis);
    floodMillis = Math.max(floodMillis, Math.min(stallMillis, MOST_PATIENCE_IN_A_FLOOD_MILLIS));
    long believed =
        Math.min(stallMillis, inFlood ? MOST_PATIENCE_IN_A_FLOOD_MILLIS : MOST_PATIENCE_MILLIS);
    if (believed >= remembered(nowMillis) && (inFlood || stalls.hasLasted())) {
      longestMillis = believed;
      notedMillis = nowMillis;
    }
  }

  /** How long to wait for an answer, apart from its round trip. */
  public int patienceMillis(long nowMillis) {
    long leastMillis = flood.isOn(nowMillis) ? floodMillis : LEAST_PATIENCE_MILLIS;
    return (int) Math.max(leastMillis, remembered(nowMillis));
  }

  /** How much of that its stalls have added. */
  public int learntMillis(long nowMillis) {
    return patienceMillis(nowMillis) - LEAST_PATIENCE_MILLIS;
  }

  private long remembered(long nowMillis) {
    long fadedMillis = Math.max(0, nowMillis - notedMillis - HOLD_MILLIS) / FADE_MILLIS;
    return Math.max(0, longestMillis - fadedMillis);
  }
}
