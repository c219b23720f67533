package org.tidewater.replica.cover;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.wire.LinkFrame;

/** A leader's one question to its referee about its tag. */
final class RefereeLine {
  private static final int STALE_MILLIS = 5_000;

  private final LinkEnd end;
  private final Reminder reminder;
  private final RandomGenerator nonces;
  private long answeredMillis = Long.MIN_VALUE;
  private @Nullable CoverTag held;

  RefereeLine(LinkEnd end, RandomGenerator nonces) {
    this.end = end;
    this.reminder = new Reminder(end);
    this.nonces = nonces;
  }

  /** With two equal tags, it only asks which the referee holds. */
  void ask(CoverTag previous, CoverTag next, long nowMillis) {
    reminder.ask(new LinkFrame.Swap(nonces.nextLong(), previous, next), nowMillis);
  }

  /** Returns whether this answers the question. */
  boolean receive(LinkEnd from, LinkFrame.Swapped answer, long nowMillis) {
    if (from.equals(end)
        && reminder.question() instanceof LinkFrame.Swap asked
        && asked.nonce() == answer.nonce()) {
      drop();
      answeredMillis = nowMillis;
      held = answer.held();
      return true;
    }
    return false;
  }

  LedgerName neighbour() {
    return end.link().neighbour();
  }

  void drop() {
    reminder.drop();
  }

  /** Returns when more is due. */
  long step(long nowMillis) {
    return reminder.step(nowMillis);
  }

  boolean isAsking() {
    return reminder.question() != null;
  }

  boolean isSilent(long nowMillis) {
    return reminder.isSilent(nowMillis);
  }

  boolean isStale(long nowMillis) {
    return nowMillis >= staleMillis();
  }

  long staleMillis() {
    return answeredMillis + STALE_MILLIS;
  }

  /** Whether its last answer was this tag. */
  boolean wasHolding(CoverTag tag) {
    return tag.equals(held);
  }

  boolean hasJustAnswered(long nowMillis) {
    return answeredMillis > nowMillis - Reminder.SILENT_MILLIS;
  }
}
