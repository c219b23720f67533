package org.tidewater.ledger.relay;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.RecentPeak;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;

/** The way up a relay: it records each EXPECT and LOCK, and passes them on with their answers. */
final class Ascent {
  private final Context context;
  private final Role role;
  private final Tree tree;
  private final Book book;
  private final Gate gate;
  private final Records records;
  private final Holders holders;
  private final Allowances allowances;
  private final BiConsumer<MessageView, OpenRecord> venue;
  private final OwedRefusals owed;
  final TidyingPace withdrawing = new TidyingPace();
  private final RecentPeak claimLateness = new RecentPeak();

  Ascent(
      Context context,
      Tree tree,
      Book book,
      Gate gate,
      Records records,
      Holders holders,
      Allowances allowances,
      OwedRefusals owed,
      BiConsumer<MessageView, OpenRecord> venue) {
    this.context = context;
    this.role = context.config().role();
    this.tree = tree;
    this.book = book;
    this.gate = gate;
    this.records = records;
    this.holders = holders;
    this.allowances = allowances;
    this.owed = owed;
    this.venue = venue;
  }

  void fromChild(Link sender, MessageView message) {
    Child child = holders.childOn(sender);
    if (child == null) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      return;
    }
    OpenRecord record = take(child, message);
    if (record != null && !sendUp(child, message, record)) {
      venue.accept(message, record);
    }
  }

  /** From within this ledger, where the venue may be halfway through a change. */
  void fromBelow(Holder holder, Message.Up sent) {
    MessageView message = MessageView.of(sent);
    OpenRecord record = take(holder, message);
    if (record != null && !sendUp(holder, message, record)) {
      context.later(() -> {
        OpenRecord stillOpen = records.namedBy(message);
        if (stillOpen != null) {
          venue.accept(message, stillOpen);
        }
      });
    }
  }

  /** Returns the record of a message that is to go on up. */
  private @Nullable OpenRecord take(Holder holder, MessageView message) {
    return switch (message.type()) {
      case EXPECT -> expect(holder, message);
      case LOCK -> lock(holder, message);
      default -> answer(holder, message);
    };
  }

  private @Nullable OpenRecord expect(Holder holder, MessageView expect) {
    boolean isAdmitted =
        gate.admitsExpect(holder, expect)
            && (!(holder instanceof Child child) || allowances.admits(child));
    OpenRecord record = isAdmitted ? records.addIfFirst(holder, expect) : null;
    if (record == null) {
      refuse(holder, records.receiver(expect.hash()), new Message.Gone(tree, expect.hash()));
      return null;
    }
    allowances.changed(holder);
    return record;
  }

  private @Nullable OpenRecord lock(Holder holder, MessageView lock) {
    ResolvedLeg stake = holder.stake(lock.leg());
    boolean isAdmitted = gate.admitsLock(holder, lock) && stake.isFunded();
    // The venue takes a child's lock at once, and one of this ledger's own as an errand.
    boolean isTakenAtOnce = holder instanceof Child && !gate.goesToParent(lock.scope());
    OpenRecord record =
        !isAdmitted
            ? null
            : isTakenAtOnce
                ? records.addLooseIfFirst(holder, lock)
                : records.addIfFirst(holder, lock);
    if (record == null) {
      refuse(
          holder, records.namedBy(lock), new Message.Refunded(tree, lock.attempt(), Direction.OUT));
      return null;
    }
    book.lock(stake);
    stopIfFull(holder);
    return record;
  }

  /** A refusal to the holder of the first record would read as the end of that record. */
  private void refuse(Holder holder, @Nullable OpenRecord first, Message.Down refusal) {
    if (first != null && first.isHeldBy(holder)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    } else if (!(holder instanceof Child child && owed.holdsBack(child.link, refusal))) {
      holders.tell(holder, refusal);
    }
  }

  /** Rule 6: only the record's holder counts. One that crossed the record's end finds nothing. */
  private @Nullable OpenRecord answer(Holder holder, MessageView message) {
    OpenRecord record = records.namedBy(message);
    boolean declines = message.type() == MessageView.Type.DECLINE;
    if (record == null
        || !record.isHeldBy(holder)
        || (declines ? record.isDeclined() : record.isAnswered())) {
      return null;
    }
    records.markAnswered(record);
    record.setDeclined(declines);
    if (message.type() == MessageView.Type.CLAIM) {
      claimLateness.note(context.nowMillis() - record.cutoffMillis(), context.nowMillis());
    }
    return record;
  }

  /**
   * False where this ledger decides. The outbox is part of this log entry, so a secret and the duty
   * to pass it on are saved together.
   */
  private boolean sendUp(Holder holder, MessageView message, OpenRecord record) {
    Link parent = gate.parent();
    if (parent == null || !gate.goesToParent(record)) {
      return false;
    }
    if (message.type() == MessageView.Type.LOCK
        || (message.type() == MessageView.Type.EXPECT && hasViaOfExpects())) {
      parent.passUp(message, codeInVia(holder, record));
    } else {
      parent.passUp(message);
    }
    return true;
  }

  Via viaOf(OpenRecord record) {
    return record.isPayment() || hasViaOfExpects()
        ? context
            .seals()
            .via(
                codeInVia(holders.of(record), record),
                record.hash(),
                record.isPayment() ? record.cutoffMillis() : 0)
        : Via.NONE;
  }

  /** An institution gives none, since the retries would show if the holder had changed. */
  private boolean hasViaOfExpects() {
    return role.isHub();
  }

  private int codeInVia(Holder holder, OpenRecord record) {
    return holder instanceof Child || record.isPayment()
        ? HolderCode.forParent(holder.code(), role)
        : HolderCode.OWN;
  }

  void stopIfFull(Holder holder) {
    if (holder instanceof Child child && gate.hasJustFilled(child)) {
      withdrawAll(child);
    }
  }

  void withdrawAll(Child child) {
    records.queueWithdrawals(child);
    runTimers();
  }

  void withdraw(OpenRecord expect) {
    fromBelow(holders.of(expect), new Message.Withdraw(tree, expect.hash()));
  }

  void runTimers() {
    while (records.withdrawals().isDue(context.nowMillis())
        && withdrawing.step(context.nowMillis())) {
      withdraw(records.at(records.withdrawals().poll()));
    }
  }

  long nextTimerMillis() {
    return withdrawing.nextMillis(records.withdrawals().nextMillis());
  }

  long claimMarginMillis(long wallMillis) {
    return -claimLateness.atLeast(-context.ladder().longestAttemptMillis(), wallMillis);
  }
}
