package org.tidewater.replica.member;

import java.util.function.Consumer;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.store.SnapshotSource;

/** A replica's books, for its snapshots. */
record BooksToSave(
    MemberParts parts, Confirmation confirmation, FitnessMachine fitness, Departure departure)
    implements SnapshotSource {
  /** At a switch clients are waiting, and the peers may have left already. */
  private static final int HURRIED_MILLIS = 300;

  @Override
  public LedgerImage freeze() {
    return parts.log().freeze();
  }

  @Override
  public long digest() {
    return parts.log().ledger().digest();
  }

  @Override
  public void askPeers(Consumer<Opinion> done) {
    if (fitness.isDiverged()) {
      done.accept(Opinion.NONE);
      return;
    }
    int patienceMillis = departure.isUnderWay() ? HURRIED_MILLIS : Confirmation.GONE_MILLIS;
    confirmation.await(
        parts.context().clock().monotonicMillis() + patienceMillis,
        confirmed -> done.accept(confirmed ? Opinion.CONFIRMED : withoutAnswer()));
    parts.wake().run();
  }

  /** A replay would only slow a replica that is catching up. */
  private Opinion withoutAnswer() {
    long lag = parts.log().raft().leaderCommitted() - parts.log().applied().index();
    return lag > 0 && parts.log().raft().leader() != Vote.NOBODY && !departure.isUnderWay()
        ? Opinion.PENDING
        : Opinion.NONE;
  }

  @Override
  public void contradictedAt(Position entry) {
    parts.crossCheck().contradictedByDisk(entry);
  }
}
