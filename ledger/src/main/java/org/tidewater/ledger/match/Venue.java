package org.tidewater.ledger.match;

import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The top of one tree: a root, or an institution for the trades inside it. */
public sealed interface Venue permits SecuritiesVenue, CashVenue {
  /** A message that this ledger's relay has checked and recorded. */
  void fromRelay(Message.Up message);

  /** A message from the top of the other tree. */
  void fromOtherVenue(Message.Across message);

  void runTimers();

  long nextTimerMillis();

  int openRecords();

  void write(ByteWriter out);

  void restore(ByteReader in);
}
