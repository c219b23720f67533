package org.tidewater.simulator.oracle;

import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;

/** A message that a ledger has committed to the outbox of one of its links. */
public record Sent(LedgerName from, LedgerName to, long position, Message message, long micros) {
  @Override
  public String toString() {
    return from + " -> " + to + " #" + position + " " + message;
  }
}
