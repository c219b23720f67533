package org.tidewater.ledger.match;

import java.util.List;
import java.util.stream.Stream;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.relay.FrozenRecords;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.wire.ByteReader;

/** The top of one tree: a root, or an institution for the trades inside it. */
public sealed interface Venue permits SecuritiesVenue, CashVenue {
  /** A message that this ledger's relay has checked and recorded. */
  void fromRelay(MessageView message, OpenRecord record);

  /** A message from the top of the other tree. */
  void fromOtherVenue(Message.Across message);

  VenueLookahead lookahead(HoldingLookahead holdings, int mostMessages);

  /** Whether a trade is matched here, or about to be, and has no outcome. */
  boolean awaitsDecision();

  /** Rule 10: at least those whose cut-offs have not passed. */
  Stream<Attempt> usedAttempts();

  /** The other root is being rebuilt, and has forgotten every EXPECT. */
  void otherRootWentBack();

  void runTimers();

  long nextTimerMillis();

  int openRecords();

  /** What it holds besides its relay's records. */
  long heapBytes();

  /** {@code records} are its relay's, frozen at the same moment. */
  Frozen freeze(FrozenRecords records);

  /** After its relay. */
  void restore(ByteReader in);

  /** What it stores apart, which is restored after the rest. */
  List<Section> marks();
}
