package org.tidewater.replica.kept;

import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.ReplicaStore;

/** A leader's books, as a {@link Feed} needs them. */
public interface Books {
  RaftGroup raft();

  Position applied();

  /** The last entry whose books a majority has confirmed. */
  long confirmedIndex();

  LedgerImage freeze();

  ReplicaStore store();

  /** How many bytes of entries are worth a new base, however small the ledger is. */
  long baseGapBytes();

  /** Asks for a turn of the loop. */
  void wake();
}
