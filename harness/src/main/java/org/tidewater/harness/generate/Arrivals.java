package org.tidewater.harness.generate;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** How trades are spread over a run. Within a second they arrive at random. */
enum Arrivals {
  STEADY,
  /** One second in every ten has twice the traffic of the others. */
  SPIKES,
  /** Spikes, on a rate that climbs for two thirds of the run and then holds for the close. */
  RAMP,
  /** Ten steps of equal length and height, so that the last is at 20/11 of the average. */
  STAIRS,
  /** The first sixth of the run has a hundredth of the rate that follows it. */
  LEAP;

  /** Sorted times for this many arrivals. */
  long[] arrivals(int count, int seconds, RandomGenerator random) {
    WeightedChoice second = new WeightedChoice(seconds, index -> weight(index, seconds));
    long[] millis = new long[count];
    Arrays.setAll(millis, _ -> second.draw(random) * 1_000L + random.nextInt(1_000));
    Arrays.parallelSort(millis);
    return millis;
  }

  private double weight(int second, int seconds) {
    double spike = second % 10 == 5 ? 2 : 1;
    return switch (this) {
      case STEADY -> 1;
      case SPIKES -> spike;
      case STAIRS -> 1 + 10 * second / seconds;
      case LEAP -> second < seconds / 6 ? 0.01 : 1;
      case RAMP -> spike * Math.min(1, 0.1 + 1.35 * second / seconds);
    };
  }
}
