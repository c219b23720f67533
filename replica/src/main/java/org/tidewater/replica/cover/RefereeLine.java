package org.tidewater.replica.cover;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.wire.LinkFrame;

/** A leader's one question to its referee, which it repeats until that is answered or replaced. */
final class RefereeLine {
  private static final int RETRY_MILLIS = 100;
  private static final int SLOW_RETRY_MILLIS = 300;
  private static final int SILENT_MILLIS = 1_000;
  private static final int STALE_MILLIS = 5_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final LinkEnd end;
  private final RandomGenerator nonces;
  private LinkFrame.@Nullable Swap question;
  private long askedMillis;
  private long dueMillis = NEVER;
  private long answeredMillis = Long.MIN_VALUE;

  RefereeLine(LinkEnd end, RandomGenerator nonces) {
    this.end = end;
    this.nonces = nonces;
  }

  /** With two equal tags, it only asks which the referee holds. */
  void ask(CoverTag previous, CoverTag next, long nowMillis) {
    question = new LinkFrame.Swap(nonces.nextLong(), previous, next);
    askedMillis = nowMillis;
    dueMillis = nowMillis + RETRY_MILLIS;
    end.broadcast(question);
  }

  /** Returns the question, if this answers it. */
  LinkFrame.@Nullable Swap receive(LinkFrame.Swapped answer, long nowMillis) {
    LinkFrame.Swap asked = question;
    if (asked == null || asked.nonce() != answer.nonce()) {
      return null;
    }
    drop();
    answeredMillis = nowMillis;
    return asked;
  }

  void drop() {
    question = null;
    dueMillis = NEVER;
  }

  /** Returns when more is due. */
  long step(long nowMillis) {
    if (question != null && nowMillis >= dueMillis) {
      dueMillis = nowMillis + (isSilent(nowMillis) ? SLOW_RETRY_MILLIS : RETRY_MILLIS);
      end.broadcast(question);
      if (nowMillis - askedMillis > RETRY_MILLIS) {
        end.seekLeader(nowMillis); // It is worth a detour.
      }
    }
    return dueMillis;
  }

  boolean isAsking() {
    return question != null;
  }

  boolean isSilent(long nowMillis) {
    return question != null && nowMillis - askedMillis >= SILENT_MILLIS;
  }

  boolean isStale(long nowMillis) {
    return answeredMillis <= nowMillis - STALE_MILLIS;
  }

  boolean hasJustAnswered(long nowMillis) {
    return answeredMillis > nowMillis - SILENT_MILLIS;
  }
}
