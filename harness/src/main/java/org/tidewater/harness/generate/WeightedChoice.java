package org.tidewater.harness.generate;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/** Draws an index, each in proportion to its weight. */
final class WeightedChoice {
  private final double[] cumulative;

  WeightedChoice(int size, IntToDoubleFunction weight) {
    cumulative = new double[size];
    double sum = 0;
    for (int index = 0; index < size; index++) {
      sum += weight.applyAsDouble(index);
      cumulative[index] = sum;
    }
  }

  /** Zipf's law: a few are busy and most are quiet. */
  static WeightedChoice zipf(int size, double exponent) {
    return new WeightedChoice(size, rank -> StrictMath.pow(rank + 1, -exponent));
  }

  int draw(RandomGenerator random) {
    int found = Arrays.binarySearch(cumulative, random.nextDouble(total()));
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** The part of all draws that this index gets. */
  double share(int index) {
    return (cumulative[index] - (index == 0 ? 0 : cumulative[index - 1])) / total();
  }

  private double total() {
    return cumulative[cumulative.length - 1];
  }
}
