package org.tidewater.replica.kept;

import java.util.function.Consumer;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.PeerSender;

/** A replica's books, as a {@link Feed} or a {@link Porter} needs them. */
public interface Books {
  RaftGroup raft();

  Position applied();

  /** The last entry whose books a majority has confirmed. */
  long confirmedIndex();

  /** Tells {@code done} whether a majority had the books as they now stand, by that time. */
  void confirm(long deadlineMillis, Consumer<Boolean> done);

  LedgerImage freeze();

  PeerSender peers();

  ReplicaStore store();

  /** How many bytes of entries are worth a new base, however small the ledger is. */
  long baseGapBytes();

  /** Asks for a turn of the loop. */
  void wake();
}
