package org.tidewater.replica.cover;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.wire.LinkFrame;

/**
 * Keeps old books from forgetting a fund, whose payments move no link but its own. Each of an
 * institution's tags bears the number of funds that have joined, under a mask that only its key
 * lifts. No fund is heard before the referee holds a tag that counts it, so restored books can
 * learn from the referee that one is missing. Bookmarks bear the number too.
 */
final class RollCall {
  /** The bits of a tag that hold the count. The rest are random, and choose the mask. */
  private static final long COUNT = 0x3FFE;

  private static final int UNKNOWN = -1;

  private final LedgerReader ledger;

  /** A view, which grows. */
  private final List<Newcomer> joined;

  private final LongUnaryOperator masks;
  private final Reminder reminder;
  private final RandomGenerator nonces;

  private final List<BookmarkLine> bookmarks;
  private CoverTag lastRead = CoverTag.NONE;
  private int lastCount;

  /** How many funds the referee's tag counts, while the ledger does not serve. */
  private int owed = UNKNOWN;

  private boolean waived;

  RollCall(
      LedgerReader ledger,
      LongUnaryOperator masks,
      LinkEnd referee,
      RandomGenerator nonces,
      List<BookmarkLine> bookmarks) {
    this.bookmarks = bookmarks;
    this.ledger = ledger;
    this.joined = ledger.joined();
    this.masks = masks;
    this.reminder = new Reminder(referee);
    this.nonces = nonces;
  }

  CoverTag stamp(CoverTag random) {
    long rest = random.bits() & ~COUNT;
    return new CoverTag(rest | ((masks.applyAsLong(rest) ^ (2L * joined.size())) & COUNT));
  }

  private int countIn(CoverTag tag) {
    if (tag.equals(CoverTag.NONE) || tag.equals(CoverTag.BLANK)) {
      return 0;
    } else if (!tag.equals(lastRead)) {
      lastRead = tag;
      lastCount = (int) ((masks.applyAsLong(tag.bits() & ~COUNT) ^ tag.bits()) & COUNT) / 2;
    }
    return lastCount;
  }

  /** The funds that have joined since that tag was drawn. */
  List<Newcomer> uncountedBy(CoverTag tag) {

    return joined.isEmpty()
        ? joined
        : joined.subList(Math.min(countIn(tag), joined.size()), joined.size());
  }

  /** A fund that no granted tag counts is not heard, nor a referee by books that may lack one. */
  boolean holdsBack(LedgerName neighbour, LinkFrame frame) {
    return switch (frame) {
      case LinkFrame.Messages _ -> !joined.isEmpty() && isUncounted(neighbour);
      case LinkFrame.Positions _ -> !ledger.recovery().isServing() && !mayConfirm(neighbour);
      case LinkFrame.Testified _ ->
          !ledger.recovery().isServing()
              && !isComplete()
              && neighbour.equals(ledger.recovery().protection().referee());
      default -> false;
    };
  }

  /** Each parent must confirm, and only once its bookmark is read. So none waits for another's. */
  private boolean mayConfirm(LedgerName neighbour) {
    boolean isReferee = neighbour.equals(ledger.recovery().protection().referee());
    return waived
        || (isReferee
            ? owed != UNKNOWN && !isShort()
            : bookmarks.stream()
                .noneMatch(line -> line.parent().equals(neighbour) && countsMore(line)));
  }

  private boolean isUncounted(LedgerName child) {
    Protection protection = ledger.recovery().protection();
    List<Newcomer> uncounted = uncountedBy(protection.granted());
    return !uncounted.isEmpty()
        && protection.hasTurned()
        && !protection.isWaived()
        && uncounted.stream().anyMatch(fund -> fund.name().equals(child));
  }

  /** Asks the referee once in each spell in which the ledger does not serve. */
  long step(long nowMillis) {
    if (ledger.recovery().isServing()) {
      owed = UNKNOWN;
      reminder.drop();
      waived = false;
    } else if (owed == UNKNOWN && reminder.question() == null) {
      reminder.ask(LinkFrame.Swap.glance(nonces.nextLong()), nowMillis);
    }
    return reminder.step(nowMillis);
  }

  /** Returns whether this answers the question. */
  boolean receive(LinkEnd from, LinkFrame.Swapped answer) {
    if (from.link().neighbour().equals(ledger.recovery().protection().referee())
        && reminder.question() instanceof LinkFrame.Swap asked
        && asked.nonce() == answer.nonce()) {
      reminder.drop();
      owed = countIn(answer.held());
      return true;
    }
    return false;
  }

  /** Whether books that do not serve are known to lack no fund. */
  private boolean isComplete() {
    return waived
        || (owed != UNKNOWN && bookmarks.stream().allMatch(BookmarkLine::isRead) && !isShort());
  }

  boolean isShort() {
    return !waived
        && (owed > joined.size()
            || (owed != UNKNOWN && bookmarks.stream().anyMatch(this::countsMore)));
  }

  private boolean countsMore(BookmarkLine line) {
    Reached reached = line.reached();
    return reached != null && reached.joined() > joined.size();
  }

  /** An operator gives up the funds that are missing. */
  void waive() {
    waived = true;
  }
}
