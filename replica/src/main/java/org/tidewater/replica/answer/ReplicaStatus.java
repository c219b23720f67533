package org.tidewater.replica.answer;

import java.util.OptionalInt;
import org.tidewater.protocol.value.LedgerName;

/**
 * One replica at one moment.
 *
 * @param replica its place in the list of members, as is {@code leader}
 * @param backlog client requests that were submitted here and have no answer yet
 */
public record ReplicaStatus(
    LedgerName ledger,
    int replica,
    Phase phase,
    OptionalInt leader,
    int term,
    long lastIndex,
    long appliedIndex,
    int backlog) {
  /** A replica counts as failed until it is a follower or the leader. */
  public enum Phase {
    /** Asking its peers how far the log had got, because its own disk may be old. */
    PROBING,
    /** Rejoining, or for some seconds out of touch with any leader or behind its commits. */
    CATCHING_UP,
    FOLLOWER,
    LEADER,
    /** Its books are not the group's, so it has stopped. */
    DIVERGED
  }

  public boolean isLeader() {
    return phase == Phase.LEADER;
  }

  public boolean isCaughtUp() {
    return phase == Phase.FOLLOWER || phase == Phase.LEADER;
  }
}
