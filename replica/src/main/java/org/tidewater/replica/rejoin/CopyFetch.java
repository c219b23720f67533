package org.tidewater.replica.rejoin;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/**
 * Fetches one copy from one peer, a part at a time, and then the pages of history that it names.
 */
public final class CopyFetch {
  private static final int RETRY_MILLIS = 300;
  private static final int GIVE_UP_MILLIS = 2_000;

  /** The more that would have to be fetched again, the longer a pause is sat out. */
  private static final int PATIENCE_MILLIS_A_PART = 100;

  private static final int MOST_PATIENCE_MILLIS = 10_000;

  private final PeerSender peers;
  private final PageExchange pages;
  private final int peer;
  private final long id;
  private final Position applied;
  private final List<byte[]> parts = new ArrayList<>();
  private @Nullable Copy copy;
  private long edition;
  private int expectedParts;
  private long retryMillis;
  private long giveUpMillis;

  public CopyFetch(
      PeerSender peers, PageExchange pages, int peer, long id, Position applied, long nowMillis) {
    this.peers = peers;
    this.pages = pages;
    this.peer = peer;
    this.id = id;
    this.applied = applied;
    this.giveUpMillis = nowMillis + GIVE_UP_MILLIS;
  }

  /** Returns the copy if this completes it. */
  public @Nullable Copy receive(PeerMessage.CopyPart part, long nowMillis) {
    if (part.id() == id && part.parts() == 0) {
      giveUpMillis = nowMillis + GIVE_UP_MILLIS;
      return null;
    }
    if (part.id() != id
        || part.part() != parts.size()
        || (!parts.isEmpty() && part.edition() != edition)) {
      return null;
    }
    edition = part.edition();
    expectedParts = part.parts();
    parts.add(part.bytes());
    if (parts.size() == part.parts()) {
      copy = Copy.fromParts(parts);
    }
    return progressed(nowMillis);
  }

  /** Notes that something has arrived, and returns the copy if nothing more is needed. */
  public @Nullable Copy progressed(long nowMillis) {
    retryMillis = nowMillis;
    giveUpMillis = nowMillis + patienceMillis(expectedParts);
    return missingPages() == null ? copy : null;
  }

  private @Nullable Extent missingPages() {
    return copy == null ? null : pages.firstMissing(copy.image().state().extents());
  }

  static int patienceMillis(int parts) {
    return Math.clamp((long) PATIENCE_MILLIS_A_PART * parts, GIVE_UP_MILLIS, MOST_PATIENCE_MILLIS);
  }

  public boolean hasFailed(long nowMillis) {
    return nowMillis >= giveUpMillis;
  }

  /** Asks for what comes next if that is due, and returns when it will be again. */
  public long step(long nowMillis) {
    if (nowMillis >= retryMillis) {
      retryMillis = nowMillis + RETRY_MILLIS;
      Extent missing = missingPages();
      peers.send(
          peer,
          missing != null
              ? new PeerMessage.PageRequest(missing)
              : new PeerMessage.CopyRequest(id, applied, parts.size()));
    }
    return retryMillis;
  }
}
