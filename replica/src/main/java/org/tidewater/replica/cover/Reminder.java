package org.tidewater.replica.cover;

import org.jspecify.annotations.Nullable;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.wire.LinkFrame;

/** Repeats one question to a neighbour, until it is dropped or replaced. */
final class Reminder {
  static final int SILENT_MILLIS = 1_000;
  private static final int RETRY_MILLIS = 100;
  private static final int SLOW_RETRY_MILLIS = 300;
  private static final long NEVER = Long.MAX_VALUE;

  private final LinkEnd end;
  private @Nullable LinkFrame question;
  private long askedMillis;
  private long dueMillis = NEVER;

  Reminder(LinkEnd end) {
    this.end = end;
  }

  void ask(LinkFrame frame, long nowMillis) {
    question = frame;
    askedMillis = nowMillis;
    dueMillis = nowMillis + RETRY_MILLIS;
    end.broadcast(frame);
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

  @Nullable LinkFrame question() {
    return question;
  }

  long askedMillis() {
    return askedMillis;
  }

  boolean isSilent(long nowMillis) {
    return question != null && nowMillis - askedMillis >= SILENT_MILLIS;
  }
}
