package org.tidewater.ledger.liquidity;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Desks;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RecordDates;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Gives funds to those who wait. A change only marks its line. Once a step's errands have all run,
 * one review serves the marked lines by priority, and only then does anybody hear of it.
 */
final class Review {
  final Lines lines;
  final Funds funds;
  final Turns turns;
  final RightOfWay way;
  final Pauses pauses;
  final Patience patience;

  private final Context context;
  private final Book book;
  private final Claimants claimants;
  private final PausedBlocks blocks = new PausedBlocks();
  private final TidyingPace fundingPace = TidyingPace.forStarts();
  private final TidyingPace tendingPace = TidyingPace.forStarts();
  private final TidyingPace checkingPace = new TidyingPace();

  /** One credit may fund 200,000 waiters, and to reach them all at once would hold the loop. */
  private final NavigableMap<Backlog, Line> backlogs = new TreeMap<>();

  private long lastTicket;

  // Within one step.
  private final Queue<Line> marked = new ArrayDeque<>();
  private final SequencedSet<Line> reviewed = new LinkedHashSet<>();
  private final Runnable review = this::review;
  private boolean isDue;

  Review(Context context, Book book, Claimants claimants, Desks desks) {
    this.context = context;
    this.book = book;
    this.claimants = claimants;
    this.lines = new Lines(context, book, this::mark);
    this.funds = new Funds(lines);
    this.turns = new Turns(context, book, claimants, lines);
    this.way = new RightOfWay(context, lines);
    this.pauses = new Pauses(context, book, desks);
    this.patience = new Patience(context);
  }

  private void mark(Line line) {
    if (!line.isMarked) {
      line.isMarked = true;
      marked.add(line);
    }
    reviewLater();
  }

  private void reviewLater() {
    if (!isDue) {
      isDue = true;
      context.later(review);
    }
  }

  private void review() {
    // The owner of a refund hears of it in an errand, and must first say that it keeps the funds.
    if (context.hasErrands()) {
      context.later(review);
      return;
    }
    checkBlocks();
    do {
      for (Line line = marked.poll(); line != null; line = marked.poll()) {
        line.isMarked = false;
        reviewed.add(line);
        queue(line);
      }
    } while (serveFirst());
    isDue = false;
    while (!reviewed.isEmpty()) {
      finish(reviewed.removeFirst());
    }
  }

  private @Nullable Entry nextToFund(Line line) {
    return line.hasWaiters() ? funds.nextToFund(line, line.available()) : null;
  }

  private void queue(Line line) {
    Entry uncovered = line.uncovered();
    Entry next = nextToFund(line);
    int priority =
        Math.max(
            uncovered == null ? -1 : Line.priorityOfHolder(uncovered),
            next == null ? -1 : Line.priorityOfWaiter(next));
    if (line.backlog != null && priority != line.backlog.priority()) {
      backlogs.remove(line.backlog);
      line.backlog = null;
    }
    if (line.backlog == null && priority >= 0) {
      line.backlog = new Backlog(priority, ++lastTicket);
      backlogs.put(line.backlog, line);
    }
  }

  private boolean serveFirst() {
    if (backlogs.isEmpty() || !fundingPace.allowsStep(context.nowMillis())) {
      return false;
    }
    var first = backlogs.pollFirstEntry();
    Line line = first.getValue();
    line.backlog = null;
    mark(line);
    Entry uncovered = line.uncovered();
    Entry next = uncovered != null ? uncovered : nextToFund(line);
    if (next == null
        || (uncovered == null && Line.priorityOfWaiter(next) < first.getKey().priority())) {
      return true;
    }
    fundingPace.step(context.nowMillis(), claimants.workOf(next.slot));
    if (uncovered != null) {
      unfund(claimants.at(next.slot));
    } else {
      fund(claimants.at(next.slot));
    }
    return true;
  }

  /** A block looks at its other accounts before its pause, lest it hold this one in vain. */
  private void fund(Claimant one) {
    ResolvedLeg stake = one.stake(book);
    int other = funds.otherToWaitFor(one, stake);
    if (other != Funds.NONE) {
      lines.join(one, stake, other);
      return;
    }
    long nowMillis = context.nowMillis();
    // Only one that a control has just sent back to the line has had the same funds before.
    one.setPauseEnd(
        pauses.endMillis(
            one,
            stake,
            one.joinedMillis() == nowMillis,
            mostMillisBeforeProceeds(one),
            payoutThatFunded(one, stake)));
    if (one.pauseEndMillis() > nowMillis) {
      lines.change(one, stake, Claim.PAUSED);
      watchIfBlock(one, stake);
    } else {
      one.setPauseEnd(0);
      endPause(one, stake);
    }
    claimants.wake(one.slot());
  }

  /** When the cash came of a payout without which it would still be short, or 0. */
  private long payoutThatFunded(Claimant one, ResolvedLeg stake) {
    RecordDates payouts = context.recordDates();
    long cashMillis = 0;
    for (int share = 0; payouts.hasPaidLately() && share < stake.shares(); share++) {
      Account account = stake.account(share);
      Line line = lines.find(stake, share);
      long claimed =
          line == null
              ? 0
              : Entry.plus(line.reservedAbove(one.priority()), line.reservedAt(one.priority()));
      long spare = Math.max(0, account.available(stake.asset()) - claimed) - stake.units(share);
      cashMillis =
          Math.max(
              cashMillis,
              payouts.payoutThatFunded(account.path(), stake.asset(), one.joinedMillis(), spare));
    }
    return cashMillis;
  }

  private long mostMillisBeforeProceeds(Claimant one) {
    ResolvedLeg proceeds = one.proceeds(book);
    Line line = proceeds == null ? null : lines.find(proceeds, 0);
    Entry urgent = line == null ? null : line.mostUrgent();
    return proceeds == null || line == null || urgent == null
        ? Timers.NEVER
        : pauses.mostMillisInChain(
            one, claimants.at(urgent.slot), line.needOfWaiters() / proceeds.units(0));
  }

  void endPause(Claimant one, ResolvedLeg stake) {
    change(one, stake, Claim.RESERVED);
    one.reserveUntil(context.nowMillis() + patience.answerMillis());
  }

  /** One that was paused will draw a new pause, since the old end would point to the credit. */
  private void unfund(Claimant one) {
    ResolvedLeg stake = one.stake(book);
    boolean wasPaused = one.claim() == Claim.PAUSED;
    change(one, stake, Claim.NONE);
    one.setPauseEnd(0);
    if (wasPaused) {
      lines.join(one, stake, Funds.firstUncovered(stake));
    }
    claimants.interrupt(one.slot());
  }

  void change(Claimant one, ResolvedLeg stake, Claim claim) {
    if (one.claim() == Claim.PAUSED) {
      blocks.remove(stake.asset(), one.number());
    }
    lines.change(one, stake, claim);
  }

  void watchIfBlock(Claimant one, ResolvedLeg stake) {
    if (one.claim() == Claim.PAUSED && one.priority() == 0 && stake.shares() > 1) {
      blocks.add(stake.asset(), one.number(), one.slot());
    }
  }

  void debited(Asset asset) {
    blocks.debited(asset);
    if (blocks.hasSuspect()) {
      reviewLater();
    }
  }

  private void checkBlocks() {
    while (blocks.hasSuspect() && checkingPace.allowsStep(context.nowMillis())) {
      Claimant block = claimants.at(blocks.takeSuspect());
      checkingPace.step(context.nowMillis(), claimants.workOf(block.slot()));
      if (!block.stake(book).isCovered()) {
        unfund(block);
      }
    }
  }

  private void finish(Line line) {
    LineRow row = lines.rowIfAny(line);
    long timerMillis = Timers.NEVER;
    if (row != null) {
      if (line.backlog == null && line.reservations == 0) {
        // With nobody funded, what the last absentees taught is out of date.
        row.setSlack(0);
      }
      patience.review(line, row, way.isOn(row));
      if (line.hasRefund && way.isOn(row)) {
        wakeIfClear(line, row);
      } else if (line.hasRefund && patience.isSpent(row.doubtMillis()) && way.isFree(row)) {
        clearTheWay(line);
      }
      timerMillis =
          hurry(line, row)
              ? Math.min(turns.nextTimerMillis(line, row), way.nextTimerMillis(row))
              : context.nowMillis() + 1;
    }
    line.hasRefund = false;
    // One that has been marked again is stored by the next review.
    if (!line.isMarked) {
      lines.store(line, timerMillis);
    }
  }

  /** Where locks have long been coming back, the first that only they keep out stops new ones. */
  private void clearTheWay(Line line) {
    Entry first = funds.nextToFund(line, line.balance());
    if (first != null) {
      way.take(claimants.at(first.slot), line, first.need, way.longestMillis());
    }
  }

  /** One that needed no pause has nothing to hide, and so need not wait for its next look. */
  private void wakeIfClear(Line line, LineRow row) {
    Entry holder = line.reservation(row.wayPriority(), row.wayNeed(), row.wayNumber());
    if (holder != null && holder.need <= line.available()) {
      Claimant one = claimants.at(holder.slot);
      if (one.isLooking() && one.pauseEndMillis() == 0) {
        claimants.interrupt(holder.slot);
      }
    }
  }

  /**
   * One that is paused may turn out to have no counterparty, and must then leave time for those
   * that it holds back. Returns false if the pace has put some of that off.
   */
  private boolean hurry(Line line, LineRow row) {
    if (line.longestPause(0) == null) {
      return true;
    }
    long funds = row.doubtMillis() == 0 ? line.available() : line.balance();
    for (Entry head = line.firstHead(); head != null; head = line.headAfter(head)) {
      Entry rival = head.need > funds ? null : line.mostUrgent(head, funds);
      if (rival != null && !hurryFor(line, claimants.at(rival.slot))) {
        return false;
      }
    }
    return true;
  }

  private boolean hurryFor(Line line, Claimant rival) {
    long nowMillis = context.nowMillis();
    long mostMillis = pauses.mostMillisAheadOf(rival);
    for (Entry longest = line.longestPause(rival.priority());
        longest != null && -longest.millis > nowMillis + mostMillis;
        longest = line.longestPause(rival.priority())) {
      if (!tendingPace.step(nowMillis, claimants.workOf(longest.slot))) {
        return false;
      }
      Claimant one = claimants.at(longest.slot);
      shortenPause(one, mostMillis);
      claimants.wake(one.slot());
    }
    return true;
  }

  void shortenPause(Claimant one, long mostMillis) {
    long endMillis = mostMillis == 0 ? 0 : context.nowMillis() + pauses.draw(mostMillis);
    lines.refile(one, one.stake(book), () -> one.setPauseEnd(endMillis));
  }

  void runTimers() {
    long nowMillis = context.nowMillis();
    while (lines.isDue() && tendingPace.step(nowMillis)) {
      Line line = lines.pollDue();
      turns.check(line, lines.row(line));
      mark(line);
    }
    if ((!backlogs.isEmpty() && fundingPace.allowsStep(nowMillis))
        || (blocks.hasSuspect() && checkingPace.allowsStep(nowMillis))) {
      reviewLater();
    }
  }

  long nextTimerMillis() {
    long nowMillis = context.nowMillis();
    return Math.min(
        tendingPace.nextMillis(lines.nextTimerMillis(), nowMillis),
        Math.min(
            checkingPace.nextMillis(blocks.hasSuspect() ? nowMillis : Timers.NEVER, nowMillis),
            fundingPace.nextMillis(backlogs.isEmpty() ? Timers.NEVER : nowMillis, nowMillis)));
  }

  /** Every change to a line ends in a review, so between commands the rows are up to date. */
  Frozen freeze() {
    return Frozen.inOrder(
        lines.freeze(),
        Frozen.copyOf(out -> {
          fundingPace.write(out.writeLong(lastTicket));
          tendingPace.write(out);
          checkingPace.write(out);
          patience.write(out);
          way.write(out);
          blocks.write(out);
        }));
  }

  void restore(ByteReader in) {
    lines.restore(
        in,
        line -> {
          if (line.backlog != null) {
            backlogs.put(line.backlog, line);
          }
        });
    lastTicket = in.readLong();
    fundingPace.restore(in);
    tendingPace.restore(in);
    checkingPace.restore(in);
    patience.restore(in);
    way.restore(in);
    blocks.restore(in);
  }
}
