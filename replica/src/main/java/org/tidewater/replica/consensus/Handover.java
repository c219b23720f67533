package org.tidewater.replica.consensus;

import org.tidewater.replica.log.Vote;

/**
 * A leader's attempt to have a follower take its place. It proposes nothing until that follower
 * holds its whole log, and then invites it to stand. If that fails, it soon carries on.
 */
public final class Handover {
  private static final int LONGEST_MILLIS = 300;

  /** An attempt takes up to three turns, and an ailing leader's may each take longer than that. */
  private static final int LONGEST_AILING_MILLIS = 1_500;

  private final RaftGroup raft;
  private int successor = Vote.NOBODY;
  private boolean byOperator;
  private boolean invited;
  private long endsMillis;

  public Handover(RaftGroup raft) {
    this.raft = raft;
  }

  /** Does nothing during an attempt or just after, so repeated calls cannot stop the log. */
  public void request(int follower, long nowMillis) {
    begin(new Successors.Move(follower, "it was asked to"), true, nowMillis);
  }

  private void begin(Successors.Move move, boolean forOperator, long nowMillis) {
    if (endsMillis == 0 || nowMillis >= endsMillis + LONGEST_MILLIS) {
      successor = move.follower();
      byOperator = forOperator;
      invited = false;
      raft.successors().tried(move, nowMillis);
      endsMillis =
          nowMillis + (raft.successors().isAiling() ? LONGEST_AILING_MILLIS : LONGEST_MILLIS);
    }
  }

  public boolean isFit(int follower, long nowMillis) {
    return raft.successors().isFit(follower, nowMillis);
  }

  public boolean isUnderWay() {
    return successor != Vote.NOBODY;
  }

  /** The same, for a caller that comes before this turn's {@link #step}. */
  public boolean isUnderWayAt(long nowMillis) {
    return isUnderWay() && nowMillis < endsMillis;
  }

  /** Begins one unasked if a follower would do better. Returns when it is next due. */
  public long step(long nowMillis) {
    Successors.Move move = raft.successors().choose(nowMillis);
    if (move != null) {
      begin(move, false, nowMillis);
    }
    if (!isUnderWay() || nowMillis >= endsMillis) {
      successor = Vote.NOBODY;
      return Long.MAX_VALUE;
    }
    invited = invited || raft.invite(successor, byOperator);
    return endsMillis;
  }
}
