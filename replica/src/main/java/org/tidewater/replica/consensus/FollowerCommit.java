package org.tidewater.replica.consensus;

import java.util.Arrays;
import org.tidewater.replica.log.Position;

/**
 * A follower's own count of the disks that hold its leader's entries, so that it need not wait to
 * hear of a commit. It counts as a leader does: only entries of one term, and no word of a disk
 * that may since have been lost.
 */
final class FollowerCommit {
  private final Position[] held;
  private final int majority;

  FollowerCommit(RaftContext context) {
    held = new Position[context.size()];
    majority = context.majority();
    forgetAll();
  }

  /** That replica synced this entry while it was in the entry's term. */
  void note(int replica, Position entry) {
    held[replica] = entry.isAfter(held[replica]) ? entry : held[replica];
  }

  boolean isOnAMajority(Position entry) {
    int holders = 0;
    for (Position last : held) {
      holders += last.term() == entry.term() && last.index() >= entry.index() ? 1 : 0;
    }
    return holders >= majority;
  }

  void forget(int peer) {
    held[peer] = Position.START;
  }

  void forgetAll() {
    Arrays.fill(held, Position.START);
  }
}
