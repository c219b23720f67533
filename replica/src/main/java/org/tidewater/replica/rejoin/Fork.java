package org.tidewater.replica.rejoin;

import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;

/**
 * Tells that the group has gone on without an entry that one replica has applied. Raft rules that
 * out, so it takes a vouch for an old disk, or the loss of a majority's disks.
 */
public final class Fork {
  /** What the replica that holds the entry says as it stops. */
  public static final String REASON =
      "it has applied an entry that its group has lost, as after a vouch for an old disk";

  private Fork() {}

  /** The run must be from a leader of the replica's term or a later one. */
  public static boolean isShownBy(EntryRun leaders, Position applied) {
    for (Entry entry : leaders.entries()) {
      if (clash(entry.position(), applied)) {
        return true;
      }
    }
    return clash(leaders.previous(), applied);
  }

  /** Judges by what another replica has applied, and where its terms ended. */
  public static boolean isShownBy(Position other, Lineage lineage, Position applied) {
    return clash(other, applied)
        || lineage.termEnds().stream()
            .anyMatch(end ->
                clash(end, applied)
                    || (end.term() == applied.term() && end.index() < applied.index()));
  }

  /** No log holds both, since terms never fall along a log. */
  private static boolean clash(Position one, Position other) {
    return one.term() > other.term()
        ? one.index() <= other.index()
        : one.term() < other.term() && one.index() >= other.index();
  }
}
