package org.tidewater.ledger.liquidity;

import org.tidewater.ledger.context.Agenda;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The work of one line that the waiting room's pace has put off. One credit may fund 200,000
 * waiters, and to start them all in one command would hold the loop for seconds.
 *
 * @param resumeMillis when to go on with it
 * @param priority the highest that has a sleeper who is funded and has not been reached, or -1
 */
record Backlog(long resumeMillis, int priority) {
  static final Backlog NONE = new Backlog(Agenda.NEVER, -1);

  boolean isEmpty() {
    return resumeMillis == Agenda.NEVER;
  }

  Backlog resumingBy(long millis) {
    return new Backlog(Math.min(resumeMillis, millis), priority);
  }

  Backlog stoppedAt(int unreachedPriority) {
    return new Backlog(resumeMillis, unreachedPriority);
  }

  void write(ByteWriter out) {
    out.writeBoolean(!isEmpty());
    if (!isEmpty()) {
      out.writeLong(resumeMillis).writeInt(priority);
    }
  }

  static Backlog read(ByteReader in) {
    return in.readBoolean() ? new Backlog(in.readLong(), in.readInt()) : NONE;
  }
}
