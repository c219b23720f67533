package org.tidewater.replica.wire;

import org.tidewater.replica.log.Position;

/**
 * How far a replica has got.
 *
 * @param leader the leader that it knows of, or {@link Vote#NOBODY}
 * @param voting false while it has not made up for a disk that may be old
 * @param mark the last request that its process has applied, whatever its disk now holds
 */
public record ReplicaStanding(
    int term, Position last, int leader, boolean voting, Position mark, Books books) {
  /** What is known of its books beyond where their log ends. */
  public enum Books {
    ORDINARY,
    /** From a backup, and an operator has given up all that came later. */
    RESTORED,
    /** They went on without the entry of its mark, so they are from another history. */
    FORKED
  }
}
