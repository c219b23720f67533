package org.tidewater.replica.member;

import java.util.function.Consumer;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.kept.Books;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.PeerSender;

/** A replica's books, for its feed to the keeper. */
record KeptBooks(
    AppliedLog log,
    Confirmation confirmation,
    ReplicaStore store,
    PeerSender peers,
    long baseGapBytes,
    Runnable waker)
    implements Books {
  @Override
  public RaftGroup raft() {
    return log.raft();
  }

  @Override
  public Position applied() {
    return log.applied();
  }

  @Override
  public long confirmedIndex() {
    return confirmation.index();
  }

  @Override
  public void confirm(long deadlineMillis, Consumer<Boolean> done) {
    confirmation.await(deadlineMillis, done);
  }

  @Override
  public LedgerImage freeze() {
    return log.freeze();
  }

  @Override
  public void wake() {
    waker.run();
  }
}
