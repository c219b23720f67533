package org.tidewater.replica.rejoin;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.Peers;

/** Fetches one copy from one peer, a part at a time. */
public final class CopyFetch {
  private static final int RETRY_MILLIS = 300;
  private static final int GIVE_UP_MILLIS = 2_000;

  private final Peers peers;
  private final int peer;
  private final long id;
  private final Position applied;
  private final List<byte[]> parts = new ArrayList<>();
  private long edition;
  private long retryMillis;
  private long giveUpMillis;

  public CopyFetch(Peers peers, int peer, long id, Position applied, long nowMillis) {
    this.peers = peers;
    this.peer = peer;
    this.id = id;
    this.applied = applied;
    this.giveUpMillis = nowMillis + GIVE_UP_MILLIS;
  }

  /** Returns the copy when this was its last part. */
  public @Nullable Copy receive(PeerMessage.CopyPart part, long nowMillis) {
    if (part.id() != id
        || part.part() != parts.size()
        || (!parts.isEmpty() && part.edition() != edition)) {
      return null;
    }
    edition = part.edition();
    parts.add(part.bytes());
    retryMillis = nowMillis;
    giveUpMillis = nowMillis + GIVE_UP_MILLIS;
    return parts.size() == part.parts() ? Copy.fromParts(parts) : null;
  }

  public boolean hasFailed(long nowMillis) {
    return nowMillis >= giveUpMillis;
  }

  /** Asks for the next part if that is due, and returns when it will be again. */
  public long step(long nowMillis) {
    if (nowMillis >= retryMillis) {
      retryMillis = nowMillis + RETRY_MILLIS;
      peers.send(peer, new PeerMessage.CopyRequest(id, applied, parts.size()));
    }
    return retryMillis;
  }
}
