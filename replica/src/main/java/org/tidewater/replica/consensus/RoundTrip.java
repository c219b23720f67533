package org.tidewater.replica.consensus;

/** How long an answer usually takes. One that a fault held up moves it very little. */
public final class RoundTrip {
  private static final double LONGEST_MILLIS = 2_000;
  private static final double SURPRISE_MILLIS = 20;
  private static final double WEIGHT = 0.25;

  private double millis;

  /** Starts from a guess, and not from nothing. */
  void expect(long guessMillis) {
    millis = (double) guessMillis;
  }

  public void note(long tookMillis) {
    double believed =
        Math.min((double) tookMillis, Math.min(2 * millis + SURPRISE_MILLIS, LONGEST_MILLIS));
    millis += WEIGHT * (believed - millis);
  }

  public int millis() {
    return (int) Math.round(millis);
  }
}
