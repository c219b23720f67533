package org.tidewater.replica.write;

/** How long a new trade would wait to be logged, by how long the last ones did. */
final class HostWait {
  private static final int SMOOTHING = 4;

  private long placeSum;
  private long millisSum;
  private long lastMillis;

  /** A batch that ended at this place among the trades on their way has had its answer. */
  void note(int place, long millis) {
    placeSum += place - placeSum / SMOOTHING;
    millisSum += millis - millisSum / SMOOTHING;
    lastMillis = millis;
  }

  /** A sudden crowd, or one that an election holds up, is no queue until an answer shows it. */
  long millis(int tradesAhead) {
    return Math.min(2 * lastMillis, tradesAhead * millisSum / Math.max(1, placeSum));
  }
}
