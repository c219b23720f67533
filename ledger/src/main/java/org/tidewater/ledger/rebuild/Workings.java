package org.tidewater.ledger.rebuild;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;

/** What a rebuild needs of the rest of the ledger. */
public interface Workings {
  Collection<Relay> relays();

  /** At a root: whether a trade is matched here and has no outcome. */
  boolean awaitsDecision();

  /** At the depository: whether the cash root holds a trade of this child, or with null of any. */
  boolean holdsMatchOf(@Nullable LedgerName child);

  /** Those that were matched here, and have settled or failed ahead of their cut-offs. */
  Stream<Attempt> endedAttempts();

  /** All that was on its way over this link has been dropped. */
  void cut(Link link);

  /** No more testimony is taken until the books serve. Some settlements may be booked already. */
  void hasHeardEnough();

  /** The corporate actions that it can show a neighbour. */
  List<Testimony.Item> noticesFor(Link asker, boolean rootIsLost);

  /** A neighbour has shown one. It must be known before the settlements that follow it. */
  void hear(LedgerName from, Message.Notice notice);

  /** It carries work again. */
  void reopened(Link link);

  /** Begins a new epoch, drops every record, and goes on to this time. */
  void startAfresh(long lostFromMillis, long timeMillis);

  /** The legs of this ledger's open instructions that a parent is to settle. */
  Stream<Testimony.Awaited> awaitedLegs();

  /** Lets the instruction with this hash take its legs out of suspense, once all are there. */
  void offer(HashLock hash);

  /** The same for every instruction. */
  void offerToAll();

  /** Lets the instructions in the old books take their own legs out of suspense. */
  void restateInstructions();
}
