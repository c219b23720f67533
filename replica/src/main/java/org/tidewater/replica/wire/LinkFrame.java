package org.tidewater.replica.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Scope;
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

  /**
   * "I lead here, and hold this many of your messages", which counts uncommitted ones too.
   *
   * @param mark in a question, how far the asker had sent, with all that it sent again added. The
   *     reply repeats it, so that the asker can tell what is lost from what is on its way
   */
  record Resume(long acknowledged, long held, boolean wantsReply, long mark) implements LinkFrame {
    /** The mark of a new leader's first word, and of a report of a gap: "send all that follows". */
    public static final long UNASKED = Long.MAX_VALUE;
  }

  /**
   * Asks how far the link must be applied to reflect all that is decided in a tree.
   *
   * @param scope how much further it may be passed on, as the receiver sees it
   * @param toTheRoot whether it is passed on even with nothing open. That needs level 4
   */
  record Sync(Tree tree, long nonce, Scope scope, boolean toTheRoot) implements LinkFrame {
    public Sync(Tree tree, long nonce, Scope scope) {
      this(tree, nonce, scope, false);
    }
  }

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

  /**
   * Asks the sender's referee to replace its tag, if that is {@code previous}. It passes the
   * sender's gate, which is shut until the answer comes.
   */
  record Swap(long nonce, CoverTag previous, CoverTag next) implements LinkFrame {
    /** Asks which tag the referee holds. Any leader answers at once, so that proves nothing. */
    public static Swap glance(long nonce) {
      return new Swap(nonce, CoverTag.BLANK, CoverTag.BLANK);
    }

    public boolean isGlance() {
      return equals(glance(nonce));
    }
  }

  /** The tag that the referee holds for the receiver. */
  record Swapped(long nonce, CoverTag held) implements LinkFrame {}

  /**
   * Asks a parent to replace the sender's bookmark, if that is {@code previous}.
   *
   * @param logged the parent must log it before it answers
   */
  record Place(long nonce, Bookmark previous, Bookmark next, boolean logged) implements LinkFrame {
    /**
     * Asks who leads. A release that holds bookmarks answers with {@link Placed}, and only then is
     * sent one. An earlier release takes this for a glance.
     */
    public static final Swap CALL = Swap.glance(0);
  }

  /** The bookmark that a parent holds for the receiver. */
  record Placed(long nonce, Bookmark held) implements LinkFrame {}

  /**
   * From a ledger that is being rebuilt: asks for a page of the receiver's testimony.
   *
   * @param edition that of the pages before, if any. A leader that has no such edition begins one
   */
  record Testify(Testimony.Request request, long edition, int page) implements LinkFrame {}

  /** The answer. It has no testimony if the sender's journal does not go back far enough. */
  record Testified(long id, long edition, int page, @Nullable Testimony testimony)
      implements LinkFrame {}

  /** Asks a parent or the other root for its agreed time. */
  record TimeQuery(long nonce) implements LinkFrame {}

  /** The answer to the query that bore {@code nonce}, or with 0, word that the last is outdated. */
  record Time(long nonce, long agreedMillis, @Nullable Descent descent) implements LinkFrame {}

  /**
   * The way from the cash root down to a ledger.
   *
   * @param millis how long an outcome would take if every leader on it failed in turn
   * @param leadMillis how far the fastest clock on it is ahead of that ledger's
   * @param trailMillis how far the slowest is behind
   */
  record Descent(int millis, int leadMillis, int trailMillis) {}

  /** The three steps by which two leaders agree on a path between them. */
  enum Probe implements LinkFrame {
    /** "Answer by the path that this came by." */
    CALL,
    ECHO,
    /** "This path works both ways: use it." */
    CHOSEN
  }
}
