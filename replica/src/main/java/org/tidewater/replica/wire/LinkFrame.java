package org.tidewater.replica.wire;

import java.util.List;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Tree;

/**
 * What a ledger's leader says to a neighbour. It holds the link's own positions and nonces, and
 * nothing that depends on anything else inside the ledger.
 */
public sealed interface LinkFrame extends Frame {
  /**
   * Committed messages, perhaps none.
   *
   * @param acknowledged how many of the receiver's messages the sender has committed
   */
  record Messages(long acknowledged, long firstPosition, List<Message> messages)
      implements LinkFrame {}

  /** "I lead here: send what follows {@code held}", which counts uncommitted messages too. */
  record Resume(long acknowledged, long held, boolean wantsReply) implements LinkFrame {}

  /** Asks how far the link must be applied to reflect all that is decided in a tree. */
  record Sync(Tree tree, long nonce) implements LinkFrame {}

  record Synced(long nonce, long position) implements LinkFrame {}

  /**
   * Asks for the receiver's end of the link, to see whether the sender has gone back in time.
   *
   * @param restored whether it knows that it has, and so needs a surer witness
   */
  record Enquiry(long nonce, boolean restored) implements LinkFrame {}

  /**
   * The answer, from a leader that a majority has just confirmed.
   *
   * @param held how many of the receiver's messages the sender has, committed or not
   * @param acknowledged how many of the sender's messages the receiver has said that it has
   * @param witness whether the sender knows its end to be current. It gives no reason, which could
   *     tell a custodian of a fund
   */
  record Positions(long nonce, long held, long acknowledged, boolean witness)
      implements LinkFrame {}

  /** Asks a parent or the other root for its agreed time. {@code ownMillis} is the sender's. */
  record TimeQuery(long ownMillis) implements LinkFrame {}

  /** The answer to the query that bore {@code askedMillis}. */
  record Time(long askedMillis, long agreedMillis) implements LinkFrame {}

  /** The three steps by which two leaders agree on a path between them. */
  enum Probe implements LinkFrame {
    /** "Answer by the path that this came by." */
    CALL,
    ECHO,
    /** "This path works both ways: use it." */
    CHOSEN
  }
}
