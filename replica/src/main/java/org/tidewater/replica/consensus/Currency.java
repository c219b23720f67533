package org.tidewater.replica.consensus;

import org.tidewater.replica.wire.PeerMessage;

/** What a replica knows of its own log: whether it is up to date, and whether it can be old. */
final class Currency {
  /** Longer than an election, so that a failover does not count against anybody. */
  private static final int GRACE_MILLIS = 2_500;

  private long untilMillis;

  /** A commit that a leader has told of, and how long holding it would be good for. */
  private long goal;

  private long goalUntilMillis;
  private boolean assured;

  /** {@code committed} is how much of the log is known here to be committed, with this append. */
  void heard(PeerMessage.Append append, long committed, long nowMillis) {
    if (!append.briefing().inTouch() || append.pulse().stranded()) {
      return;
    }
    // Under load a follower may never hold the very latest commit, so it aims at an earlier one.
    if (committed >= goal) {
      untilMillis = Math.max(untilMillis, goalUntilMillis);
      goal = append.committed();
      goalUntilMillis = nowMillis + append.pulse().nextWithinMillis() + GRACE_MILLIS;
    }
    if (committed >= append.committed()) {
      untilMillis = goalUntilMillis;
      assured |= append.briefing().assured();
    }
  }

  /** A majority answered this leader at that time. */
  void led(long answeredMillis) {
    untilMillis = answeredMillis + RaftGroup.REST_MILLIS + GRACE_MILLIS;
  }

  boolean isCurrent(long nowMillis) {
    return nowMillis < untilMillis;
  }

  void assure() {
    assured = true;
  }

  /**
   * Whether, since its start, it has held all that an assured leader had committed. A leader is
   * assured once its parents have answered or are logged as unheard, or by a majority that is.
   */
  boolean isAssured() {
    return assured;
  }
}
