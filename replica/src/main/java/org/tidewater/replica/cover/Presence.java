package org.tidewater.replica.cover;

import java.util.random.RandomGenerator;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A leader's check that its referee, or at the cash root the depository, still speaks to it. It
 * does not speak to machines that a card has shut out. The question is the time, since that answer
 * passes no gate: the neighbour's may be waiting for the same keeper, or for this very ledger.
 */
final class Presence {
  private final LinkEnd end;
  private final Reminder reminder;
  private final RandomGenerator nonces;
  private long heardMillis = Long.MIN_VALUE;

  Presence(LinkEnd end, RandomGenerator nonces) {
    this.end = end;
    this.reminder = new Reminder(end);
    this.nonces = nonces;
  }

  /** Whether it has answered a question that was put no earlier. If not, this asks. */
  boolean isHeardSince(long sinceMillis, long nowMillis) {
    if (heardMillis < sinceMillis && reminder.question() == null) {
      reminder.ask(new LinkFrame.TimeQuery(nonces.nextLong()), nowMillis);
    }
    return heardMillis >= sinceMillis;
  }

  void receive(LinkEnd from, LinkFrame.Time answer) {
    if (from.equals(end) && new LinkFrame.TimeQuery(answer.nonce()).equals(reminder.question())) {
      heardMillis = reminder.askedMillis();
      reminder.drop();
    }
  }

  /** When the last question that it answered was first put. */
  long heardMillis() {
    return heardMillis;
  }

  /** Returns when more is due. */
  long step(long nowMillis) {
    return reminder.step(nowMillis);
  }

  boolean isSilent(long nowMillis) {
    return reminder.isSilent(nowMillis);
  }
}
