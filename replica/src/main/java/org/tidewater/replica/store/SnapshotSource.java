package org.tidewater.replica.store;

import java.util.function.Consumer;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Position;

/** The running books, of which a store takes snapshots. */
public interface SnapshotSource {
  /** What a replica's peers have said of its books. */
  enum Opinion {
    CONFIRMED,
    /** They are there, but too far ahead to compare. */
    PENDING,
    NONE
  }

  LedgerImage freeze();

  long digest();

  /** Says, now or within seconds, what became of asking about the books as they stand. */
  void askPeers(Consumer<Opinion> done);

  /** Its own log makes other books by that entry. */
  void contradictedAt(Position entry);
}
