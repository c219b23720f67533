package org.tidewater.replica.cover;

import java.util.random.RandomGenerator;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.wire.LinkFrame;

/**
 * The cash root's check that the depository still speaks to it. It has no referee, and to machines
 * that a card has shut out, the keeper seems merely silent. It asks the time, since that answer
 * passes no gate: the depository's may be waiting for this very turn.
 */
final class OtherRoot {
  private static final int RETRY_MILLIS = 100;
  private static final int SILENT_MILLIS = 1_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final LinkEnd end;
  private final RandomGenerator nonces;
  private long nonce;
  private long askedMillis = NEVER;
  private long dueMillis = NEVER;
  private boolean answered;

  OtherRoot(LinkEnd end, RandomGenerator nonces) {
    this.end = end;
    this.nonces = nonces;
  }

  /** Whether it has answered since this was first called. Until then, each call may ask again. */
  boolean hasAnswered(long nowMillis) {
    if (askedMillis == NEVER) {
      askedMillis = nowMillis;
      dueMillis = nowMillis;
      nonce = nonces.nextLong();
    }
    if (!answered && nowMillis >= dueMillis) {
      dueMillis = nowMillis + RETRY_MILLIS;
      end.broadcast(new LinkFrame.TimeQuery(nonce));
      if (nowMillis > askedMillis) {
        end.seekLeader(nowMillis);
      }
    }
    return answered;
  }

  void receive(LinkEnd from, LinkFrame.Time answer) {
    answered |= isAwaited() && from.equals(end) && answer.nonce() == nonce;
  }

  /** An operator's word stands in for it. */
  void waive() {
    answered |= isAwaited();
  }

  void reset() {
    askedMillis = NEVER;
    dueMillis = NEVER;
    answered = false;
  }

  boolean isAwaited() {
    return askedMillis != NEVER && !answered;
  }

  boolean isSilent(long nowMillis) {
    return isAwaited() && nowMillis - askedMillis >= SILENT_MILLIS;
  }

  long dueMillis() {
    return dueMillis;
  }
}
