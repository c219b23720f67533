package org.tidewater.ledger.matching;

import java.util.Arrays;

/** A count for each counterparty, by its number. */
final class Counts {
  private int[] counts = {};

  int of(int pair) {
    return pair < counts.length ? counts[pair] : 0;
  }

  void add(int pair, int change) {
    if (pair >= counts.length) {
      counts = Arrays.copyOf(counts, 2 * pair);
    }
    counts[pair] += change;
  }
}
