package org.tidewater.replica.kept;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.PeerMessage;

/**
 * Decides when a feed's run gets a new base, and who sends its parts. Freezing, reading and sealing
 * them would hold up a leader's loop and its link, so a follower does that where one can.
 */
final class Bases {
  private static final int GAP_MILLIS = 2_000;
  private static final int QUOTA_MILLIS = 60;
  private static final int RETRY_MILLIS = 300;
  private static final long NEVER = Long.MAX_VALUE;

  private final KeeperLine line;
  private final Books books;
  private final CoverTag run;
  private final int term;

  /** The followers that have been asked for the base that is due. */
  private final BitSet asked = new BitSet();

  private @Nullable BaseContents base;
  private @Nullable BaseSource source;

  /** The base that the keeper was last asked to take, and when to ask again. */
  private @Nullable BaseContents offered;

  private long offerMillis;
  private long sinceBaseBytes;
  private long notBeforeMillis;

  Bases(KeeperLine line, Books books, CoverTag run, int term) {
    this.line = line;
    this.books = books;
    this.run = run;
    this.term = term;
  }

  /** The run has this base, or none. */
  void startFrom(@Nullable BaseContents found) {
    base = found;
    drop();
  }

  boolean hasBase() {
    return base != null;
  }

  /** Hears the size of the entries that a restore would replay. */
  void noteSinceBase(long bytes) {
    sinceBaseBytes = bytes;
  }

  /** Whether a base may be waiting for the keeper to hear of a commit. */
  boolean awaitsCommit() {
    return source instanceof BaseUpload || (source != null && source.stored() != null);
  }

  void receive(KeeperFrame.Stored answer, long nowMillis) {
    if (offered != null && answer.based() && answer.bundle() == offered.state().id()) {
      base = offered;
      line.adopted(null);
      drop();
      sinceBaseBytes = 0;
      notBeforeMillis = nowMillis + GAP_MILLIS;
      asked.clear();
    } else if (source != null) {
      source.receive(answer);
    }
  }

  void receive(PeerMessage.BaseNews news, long nowMillis) {
    if (source instanceof BaseErrand errand) {
      errand.receive(news, nowMillis);
    }
  }

  /**
   * Returns when more is due.
   *
   * @param soundIndex how far a majority has had the same books, and the keeper calls committed
   */
  long step(boolean named, long soundIndex, long nowMillis) {
    if (source != null && source.hasFailed()) {
      notBeforeMillis = source instanceof BaseErrand ? 0 : nowMillis + GAP_MILLIS;
      drop();
    }
    if (source == null && nowMillis >= notBeforeMillis && isDue(named)) {
      if (!line.bases().hasRoom()) {
        return nowMillis + QUOTA_MILLIS;
      }
      source = begin(nowMillis);
    }
    if (source == null) {
      return NEVER;
    }
    long due = source.step(nowMillis);
    BaseSource.Stored stored = source.stored();
    if (stored == null || soundIndex < stored.position().index()) {
      offerMillis = 0;
      return due;
    }
    if (nowMillis >= offerMillis) {
      offerMillis = nowMillis + RETRY_MILLIS;
      offered = stored.contents();
      line.send(new KeeperFrame.Rebase(run, term, line.seal(stored.position(), offered)));
    }
    return offerMillis;
  }

  /** Bases are then at most a third of what is sent, and a restore replays little. */
  private boolean isDue(boolean named) {
    return base == null
        || line.isBaseEarlier()
        || (named && sinceBaseBytes > Math.max(books.baseGapBytes(), 2 * base.stateBytes()));
  }

  /** A ledger is uncovered until its first base is there, and a spare is slower to begin. */
  private BaseSource begin(long nowMillis) {
    boolean isUrgent = base == null && books.raft().carrier(nowMillis) == Vote.NOBODY;
    int follower = isUrgent ? Vote.NOBODY : books.raft().baseCarrier(asked, nowMillis);
    if (follower == Vote.NOBODY) {
      asked.clear();
      return new BaseUpload(line, books, run, term, base);
    }
    asked.set(follower);
    byte[] last = base == null ? new byte[0] : base.toBytes();
    var request =
        new PeerMessage.BaseWanted(line.nonce(), run, term, books.applied().index(), last);
    return new BaseErrand(books.peers(), follower, request, nowMillis);
  }

  void drop() {
    if (source != null) {
      source.end();
    }
    source = null;
    offered = null;
  }
}
