package org.tidewater.ledger.matching;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;

/**
 * The guesses that no search has needed yet. Nearly all settle so, and are never put in the order of
 * their terms. Reads search too, so replicas differ on which are here, and no result depends on it.
 */
final class UnfiledGuesses {
  /** One search may have to file all of a pair's, in about 20 ms at the worst. */
  static final int MOST_A_PAIR = 8_192;

  private final Salt salt;

  /** By pair and common id. */
  private final Index byId = new Index();

  private final Counts counts = new Counts();

  /** The pair of each slot's guess, or 0. */
  private char[] pairs = {};

  UnfiledGuesses(Salt salt) {
    this.salt = salt;
  }

  /** False if it must be filed now. Many with one id would crowd the index. */
  boolean add(Listing guess) {
    long digest = salt.of(guess.commonId(), guess.pair());
    if (counts.of(guess.pair()) == MOST_A_PAIR || byId.first(digest) != Index.END) {
      return false;
    }
    if (guess.slot() >= pairs.length) {
      pairs = Arrays.copyOf(pairs, 2 * guess.slot() + 1);
    }
    pairs[guess.slot()] = (char) guess.pair();
    byId.add(digest, guess.slot());
    counts.add(guess.pair(), 1);
    return true;
  }

  /** False if it was not here. */
  boolean remove(Listing listing) {
    if (listing.slot() >= pairs.length || pairs[listing.slot()] == 0) {
      return false;
    }
    pairs[listing.slot()] = 0;
    byId.remove(salt.of(listing.commonId(), listing.pair()), listing.slot());
    counts.add(listing.pair(), -1);
    return true;
  }

  /** The slot of the one with this id, or {@link Rows#NONE}. It is very seldom another's. */
  int namesake(int pair, long commonId) {
    return byId.guess(salt.of(commonId, pair));
  }

  /** The action must remove each. */
  void drain(int pair, IntConsumer action) {
    for (int slot = 0, left = counts.of(pair); left > 0; slot++) {
      if (pairs[slot] == pair) {
        action.accept(slot);
        left--;
      }
    }
  }
}
