package org.tidewater.ledger.matching;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The listings for which some filing is put off until their pair is searched, as it seldom is.
 * Reads search too, so replicas differ on which are here, and no result may depend on that.
 */
final class Deferred {
  /** One search may have to file all of a pair's, in about 20 ms at the worst. */
  static final int MOST_A_PAIR = 8_192;

  private final Counts counts = new Counts();

  /** The pair of each slot that is here, or 0. */
  private char[] pairs = {};

  /** False if it must be filed now. */
  boolean add(Listing listing) {
    if (counts.of(listing.pair()) == MOST_A_PAIR) {
      return false;
    }
    if (listing.slot() >= pairs.length) {
      pairs = Arrays.copyOf(pairs, 2 * listing.slot() + 1);
    }
    pairs[listing.slot()] = (char) listing.pair();
    counts.add(listing.pair(), 1);
    return true;
  }

  /** False if it was not here. */
  boolean remove(Listing listing) {
    if (listing.slot() >= pairs.length || pairs[listing.slot()] == 0) {
      return false;
    }
    pairs[listing.slot()] = 0;
    counts.add(listing.pair(), -1);
    return true;
  }

  boolean hasAny(int pair) {
    return counts.of(pair) > 0;
  }

  /** The action must remove each slot that it is given. */
  void drain(int pair, IntConsumer action) {
    for (int slot = 0, left = counts.of(pair); left > 0; slot++) {
      if (pairs[slot] == pair) {
        action.accept(slot);
        left--;
      }
    }
  }
}
