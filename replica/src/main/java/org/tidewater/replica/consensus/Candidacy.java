package org.tidewater.replica.consensus;

import java.util.random.RandomGenerator;

/**
 * How long a candidate waits for votes. The library's wait is fixed, so where a vote takes longer
 * to sync and return, every election would be abandoned just before it was won. Only a late vote
 * lengthens the wait: after mere silence, a candidate should be quick to try again.
 */
final class Candidacy {
  /** Enough for two syncs of the second at which a leader would be deposed anyway. */
  private static final int MOST_TIMES = 16;

  private final RandomGenerator random;
  private int times = 1;

  Candidacy(RandomGenerator random) {
    this.random = random;
  }

  void voteCameLate() {
    times = Math.min(2 * times, MOST_TIMES);
  }

  void leaderKnown() {
    times = 1;
  }

  /** Long waits vary as widely, or two slow candidates would split the vote for ever. */
  long waitMillis(long usualMillis) {
    return times == 1 ? usualMillis : times * (usualMillis + random.nextLong(usualMillis));
  }
}
