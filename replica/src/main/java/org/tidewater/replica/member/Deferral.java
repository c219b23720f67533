package org.tidewater.replica.member;

import org.tidewater.replica.consensus.RaftGroup;

/**
 * When a follower applies what has committed. After a sleep the ledger's code and tables are out of
 * the processor's caches, so a dozen small entries cost little more than one. A follower that has
 * no client therefore saves them up, but never more than a new leader applies in about ten
 * milliseconds.
 */
final class Deferral {
  private static final int PERIOD_MILLIS = 500;

  /** A busy follower is woken by an append within this time, and needs no waking of its own. */
  private static final int SLACK_MILLIS = 100;

  private static final int MOST_ENTRIES = 96;
  private static final int MOST_BYTES = 256 << 10;

  private long nextMillis = Long.MIN_VALUE;

  boolean isDue(RaftGroup raft, long nowMillis) {
    return raft.log().hasCommitted()
        && (nowMillis >= nextMillis
            || raft.hasClient()
            || raft.log().unpolled() >= MOST_ENTRIES
            || raft.log().unpolledBytes() >= MOST_BYTES);
  }

  /** When to look again, if nothing else brings a turn. */
  long dueMillis(RaftGroup raft, long nowMillis) {
    return raft.log().hasCommitted() && !isDue(raft, nowMillis)
        ? nextMillis + SLACK_MILLIS
        : Long.MAX_VALUE;
  }

  void drained(long nowMillis) {
    nextMillis = nowMillis + PERIOD_MILLIS;
  }
}
