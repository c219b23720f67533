package org.tidewater.replica.cover;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.port.Sealer;
import org.tidewater.replica.wire.LinkFrame;

/** A leader's dealings with one parent about its bookmark. One question is open at a time. */
final class BookmarkLine {
  private static final int RETRY_MILLIS = 100;
  private static final int SLOW_RETRY_MILLIS = 300;

  /** How long clients wait for a parent that says nothing. */
  private static final int PATIENCE_MILLIS = 500;

  /** So often, a parent that holds no bookmarks is asked whether it has been upgraded. */
  private static final int RECALL_MILLIS = 5_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final LinkEnd end;
  private final RandomGenerator nonces;
  private final Sealer sealer;
  private final Protection protection;
  private LinkFrame.@Nullable Place question;
  private long askedMillis = NEVER;
  private long callMillis = NEVER;
  private int speaker;
  private long answeredMillis = Long.MIN_VALUE;
  private boolean holdsNone;
  private boolean read;
  private Bookmark held = Bookmark.NONE;
  private @Nullable Reached reached;

  BookmarkLine(LinkEnd end, RandomGenerator nonces, Sealer sealer, Protection protection) {
    this.protection = protection;
    this.end = end;
    this.nonces = nonces;
    this.sealer = sealer;
  }

  LedgerName parent() {
    return end.link().neighbour();
  }

  /** With nothing to place, it only asks what is held. It does nothing while it is asking. */
  void ask(@Nullable Reached next, long nowMillis) {
    if (question != null) {
      return;
    }
    // With no grant, a bookmark is all that keeps old disks from starting without the keeper.
    boolean logged = protection.interim() != Protection.Interim.NOBODY;
    question =
        new LinkFrame.Place(
            nonces.nextLong() | 1, held, next == null ? held : next.seal(sealer), logged);
    askedMillis = nowMillis;
    callMillis = nowMillis;
    if (answeredMillis > nowMillis - PATIENCE_MILLIS) {
      end.reply(speaker, question);
      callMillis += RETRY_MILLIS;
    }
  }

  /** Returns when more is due. */
  long step(long nowMillis) {
    if (nowMillis >= callMillis) {
      end.broadcast(LinkFrame.Place.CALL);
      callMillis = nowMillis + (isSilent(nowMillis) ? SLOW_RETRY_MILLIS : RETRY_MILLIS);
      if (!holdsNone && nowMillis - askedMillis > RETRY_MILLIS) {
        end.seekLeader(nowMillis); // It is worth a detour.
      }
    }
    return question == null || isSilent(nowMillis)
        ? callMillis
        : Math.min(callMillis, askedMillis + PATIENCE_MILLIS);
  }

  /** Returns whether it answers the question with another bookmark than was offered. */
  boolean receive(int replica, LinkFrame.Placed answer, long nowMillis) {
    LinkFrame.Place asked = question;
    if (asked != null && answer.nonce() == LinkFrame.Place.CALL.nonce()) {
      end.reply(replica, asked);
    } else if (asked != null && answer.nonce() == asked.nonce()) {
      question = null;
      askedMillis = NEVER;
      callMillis = NEVER;
      speaker = replica;
      answeredMillis = nowMillis;
      holdsNone = false;
      read = true;
      held = answer.held();
      reached = Reached.open(held, sealer);
      return !held.equals(asked.next());
    }
    return false;
  }

  /** It has answered the call as a release does that holds no bookmarks. */
  void hearOfEarlierRelease(long nowMillis) {
    if (question != null) {
      holdsNone = true;
      read = true;
      callMillis = nowMillis + RECALL_MILLIS;
    }
  }

  boolean holdsNone() {
    return holdsNone;
  }

  boolean isAsking() {
    return question != null;
  }

  /** When messages last left for that parent. */
  long sentMillis() {
    return end.sentMillis();
  }

  /** Whether this leader has heard what the parent holds. */
  boolean isRead() {
    return read;
  }

  @Nullable Reached reached() {
    return reached;
  }

  boolean isOverdue(long nowMillis) {
    return holdsNone || askedMillis <= nowMillis - RETRY_MILLIS;
  }

  boolean isSilent(long nowMillis) {
    return holdsNone || askedMillis <= nowMillis - PATIENCE_MILLIS;
  }
}
