package org.tidewater.replica.store;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.SnapshotSource.Opinion;

/**
 * A disk is a witness against wrong books only until a snapshot of them replaces what it holds. So
 * each waits for the peers, or else for a replay, and the disk notes one that neither confirms.
 */
final class SnapshotCheck {
  private final ReplicaStore store;
  private final SnapshotSource books;
  private final Position entry;
  private final long digest;
  private @Nullable Opinion opinion;
  private @Nullable Runnable ended;

  /** The books have just been frozen at that entry. */
  SnapshotCheck(ReplicaStore store, SnapshotSource books, Position entry) {
    this.store = store;
    this.books = books;
    this.entry = entry;
    this.digest = books.digest();
    books.askPeers(heard -> {
      opinion = heard;
      advance();
    });
  }

  /** Once every earlier snapshot has been written. */
  void finish(Runnable then) {
    ended = then;
    advance();
  }

  private void advance() {
    Runnable then = ended;
    if (opinion == null || then == null) {
      return;
    }
    switch (opinion) {
      case CONFIRMED -> then.run();
      case PENDING -> judge(OptionalLong.empty(), then);
      case NONE -> store.replayNow(entry, replayed -> judge(replayed, then));
    }
  }

  private void judge(OptionalLong replayed, Runnable then) {
    if (!replayed.equals(OptionalLong.of(digest))) {
      store.saveUnconfirmed(entry.index());
      replayed.ifPresent(_ -> books.contradictedAt(entry));
    }
    then.run();
  }
}
