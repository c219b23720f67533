package org.tidewater.harness.generate;

/** How much a workload trades: on average {@code rate} trades a second, for {@code seconds}. */
public record Load(int rate, int seconds) {
  /** A workload is held in flat tables while it is written, and again while it is replayed. */
  public static final int MAX_TRADES = 100_000_000;

  private static final int MAX_SECONDS = 24 * 3_600;

  public Load {
    if (rate < 1) {
      throw new IllegalArgumentException("rate must be at least 1");
    }
    if (seconds < 1 || seconds > MAX_SECONDS) {
      throw new IllegalArgumentException("seconds must be from 1 to " + MAX_SECONDS);
    }
    if ((long) rate * seconds > MAX_TRADES) {
      throw new IllegalArgumentException("rate times seconds must be at most " + MAX_TRADES);
    }
  }

  int trades() {
    return rate * seconds;
  }

  long millis() {
    return seconds * 1_000L;
  }
}
