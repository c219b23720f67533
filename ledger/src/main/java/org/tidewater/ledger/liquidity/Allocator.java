package org.tidewater.ledger.liquidity;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.tidewater.ledger.access.Desks;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Asset;

/**
 * Decides who gets an account's funds. An account that can pay everybody holds nobody back, so
 * instructions that are all funded behave the same under any internal split.
 *
 * <p>It never judges a counterparty. The caller says whether one is absent, and whether an
 * instruction is to {@link #keep} its funds.
 */
public final class Allocator {
  /** When an instruction that is not short may make its attempt. */
  public enum Start {
    NOW,
    /** It is to look again in a hop's margin. To be woken would show whose lock was in its way. */
    SOON,
    /** It misses this retry. */
    NOT_THIS_TIME
  }

  /**
   * A reservation that finds no counterparty makes way for this many, so absentees are soon
   * crossed.
   */
  private static final int WIDENING = 4;

  /** One that is used takes back one part in this many of that slack. */
  private static final int NARROWING = 16;

  private final Context context;
  private final Book book;
  private final Review review;
  private final Lines lines;
  private final Funds funds;
  private final RightOfWay way;

  public Allocator(Context context, Book book, Claimants claimants, Desks desks) {
    this.context = context;
    this.book = book;
    this.review = new Review(context, book, claimants, desks);
    this.lines = review.lines;
    this.funds = review.funds;
    this.way = review.way;
  }

  /** The heap that a claim on so many accounts takes. */
  public static int claimBytes(int accounts) {
    return 300 + 150 * accounts;
  }

  /** Puts an instruction in line unless it is funded. An absent one never joins for locks. */
  public boolean waitIfShort(Claimant one, boolean hasFailed, boolean isAbsent) {
    ResolvedLeg stake = one.stake(book);
    if (isAbsent) {
      return joinAt(one, stake, funds.firstToStopForLong(one, stake));
    }
    int share = funds.firstToStop(one, stake, hasFailed);
    return share != Funds.NONE && !mayWaitForLocks(one, stake, share) && joinAt(one, stake, share);
  }

  /**
   * Whether one whose counterparty is there may lock. If it is short it joins the line at once, or
   * a parent could time the attempt's end to skip the pause.
   */
  public boolean mayLock(Claimant one, boolean isAbsent) {
    returnToLine(one);
    ResolvedLeg stake = one.stake(book);
    if (one.claim() == Claim.WAITING || one.claim() == Claim.PAUSED) {
      return false;
    } else if (isAbsent) {
      return !waitIfShort(one, true, true) && funds.firstToStopRetry(one, stake) == Funds.NONE;
    }
    return !joinAt(one, stake, funds.firstToStopLock(one, stake));
  }

  private boolean joinAt(Claimant one, ResolvedLeg stake, int share) {
    if (share != Funds.NONE) {
      way.release(one, stake);
      lines.join(one, stake, share);
    }
    return share != Funds.NONE;
  }

  /** To go back in line would cost it another pause, or the try that it has long waited for. */
  private boolean mayWaitForLocks(Claimant one, ResolvedLeg stake, int share) {
    Line line = one.claim() == Claim.RESERVED ? lines.find(stake, share) : null;
    LineRow row = lines.rowIfAny(line);
    return line != null
        && row != null
        && one.looks() < RightOfWay.MOST_LOOKS
        && (one.pauseEndMillis() != 0 || review.patience.isSpent(row.doubtMillis()))
        && way.mayTakeFunded(one, row)
        && stake.units(share) <= line.balance() - line.reservedAbove(one.priority());
  }

  /** For one that {@link #waitIfShort} has just let by. */
  public Start start(Claimant one, boolean isAbsent) {
    if (!isAbsent && one.claim() != Claim.RESERVED && !way.isOnAnywhere()) {
      return Start.NOW;
    }
    ResolvedLeg stake = one.stake(book);
    Start start = isAbsent ? retry(one, stake) : firstTry(one, stake);
    one.setLooks(start == Start.SOON ? one.looks() + 1 : one.looks());
    if (start == Start.NOT_THIS_TIME) {
      one.setLooks(0);
      way.release(one, stake);
    } else if (start == Start.SOON && one.claim() == Claim.RESERVED) {
      one.reserveUntil(context.nowMillis() + marginMillis() + answerMillis());
    }
    return start;
  }

  /** A lock that this ledger decides is over within its command, so it is in nobody's way. */
  private Start firstTry(Claimant one, ResolvedLeg stake) {
    int share = one.claim() == Claim.RESERVED ? funds.firstToStop(one, stake, true) : Funds.NONE;
    if (share != Funds.NONE) {
      way.take(
          one, requireNonNull(lines.find(stake, share)), stake.units(share), 2 * marginMillis());
      return Start.SOON;
    }
    return one.approach() == Approach.LOCKS
            && one.scope().stepsUp() != 0
            && one.looks() < RightOfWay.MOST_LOOKS
            && way.stops(one, stake, one.priority())
        ? Start.SOON
        : Start.NOW;
  }

  private Start retry(Claimant one, ResolvedLeg stake) {
    if (way.stops(one, stake, 0)) {
      return Start.NOT_THIS_TIME;
    }
    int share = funds.firstToStopRetry(one, stake);
    if (share == Funds.NONE) {
      return one.looks() == 0
              && funds.wouldMeetAPausesEnd(stake, context.nowMillis() + answerMillis())
          ? Start.SOON
          : Start.NOW;
    }
    Line line = lines.open(stake.account(share), stake.asset());
    LineRow row = lines.row(line);
    lines.mark(line);
    if (one.looks() >= Patience.MARGINS + RightOfWay.MOST_LOOKS
        || stake.units(share) > line.balance() - funds.reservedFromRetry(line, one)
        || !way.mayTakeToRetry(one, row)) {
      return Start.NOT_THIS_TIME;
    }
    way.take(one, line, stake.units(share), 2 * marginMillis());
    row.setDoubt(row.doubtMillis() == 0 ? context.nowMillis() : row.doubtMillis());
    return Start.SOON;
  }

  /** Questions can overlap where bids cannot, and so a run of absentees is crossed sooner. */
  private boolean followsAbsentees(Claimant one) {
    Line home = one.claim() == Claim.RESERVED ? lines.find(one.stake(book), one.share()) : null;
    return home != null
        && home.reservations > 1
        && one.priority() > 0
        && lines.row(home).slack() > 0;
  }

  /** Otherwise the buyer asks first, and locks once its seller has. */
  public boolean mayBid(Claimant one) {
    if (lines.isEmpty()) {
      return true;
    }
    ResolvedLeg stake = one.stake(book);
    return !way.stops(one, stake, 0)
        && !followsAbsentees(one)
        && (one.approach() != Approach.ASKS_AHEAD
            || funds.firstToStopLock(one, stake) == Funds.NONE);
  }

  /**
   * An instruction asks for its counterparty, and any reservation lasts until the answer is due.
   */
  public void asks(Claimant one) {
    one.setLooks(0);
    if (one.claim() == Claim.RESERVED) {
      one.reserveUntil(context.nowMillis() + answerMillis());
      ResolvedLeg stake = one.stake(book);
      Line home = requireNonNull(lines.find(stake, one.share()));
      if (way.mayTakeFunded(one, lines.row(home))) {
        way.take(one, home, stake.units(one.share()), answerMillis());
      }
    }
  }

  /** An instruction has locked its stake, which needs no claim. */
  public void locked(Claimant one) {
    if (one.claim() == Claim.RESERVED) {
      LineRow home = homeOf(one);
      home.setSlack(home.slack() - Math.ceilDiv(home.slack(), NARROWING));
    }
    leave(one);
  }

  /**
   * Ends a pause or a reservation whose time is up. A pause may first have to fit a new cut-off.
   */
  public void runTimer(Claimant one, boolean isUnanswered) {
    if (one.claim() == Claim.PAUSED && !pauses().endsInTime(one)) {
      review.shortenPause(one, pauses().mostMillisAheadOf(one));
    }
    if (context.nowMillis() < nextTimerMillis(one)) {
      return;
    }
    ResolvedLeg stake = one.stake(book);
    if (one.claim() == Claim.PAUSED) {
      review.endPause(one, stake);
      return;
    }
    if (isUnanswered) {
      widen(homeOf(one), stake.units(one.share()));
    }
    review.change(one, stake, one.priority() > 0 ? Claim.KEPT : Claim.NONE);
  }

  public long nextTimerMillis(Claimant one) {
    return switch (one.claim()) {
      case PAUSED -> one.pauseEndMillis();
      case RESERVED -> one.reservedUntilMillis();
      case NONE, WAITING, KEPT -> Timers.NEVER;
    };
  }

  /** Starts or stops keeping a stake from lower priorities. It does not affect other claims. */
  public void keep(Claimant one, boolean keeps) {
    if (one.claim() == Claim.KEPT && !keeps) {
      review.change(one, one.stake(book), Claim.NONE);
    } else if (one.claim() == Claim.NONE && keeps && one.stake(book).isCovered()) {
      review.change(one, one.stake(book), Claim.KEPT);
    }
  }

  /**
   * Until when it can keep its stake and let no affordable one of a lower priority expire. It does
   * not take back what such a one has been given.
   */
  public long givesWayMillis(Claimant one) {
    long millis = Timers.NEVER;
    ResolvedLeg stake = one.stake(book);
    for (int share = 0; share < stake.shares(); share++) {
      Line line = lines.find(stake, share);
      if (line == null) {
        continue;
      }
      long reserved = line.reservedAbove(-1);
      if (one.claim() == Claim.NONE
          && reserved > line.reservedAbove(one.priority() - 1)
          && stake.units(share) > line.available() - reserved) {
        return 0;
      }
      millis = Math.min(millis, review.turns.urgentMillis(line, one.number(), one.priority() - 1));
    }
    return millis;
  }

  /** A reservation gives way to others while its holder cannot start. */
  public void setAside(Claimant one) {
    if (one.claim() == Claim.RESERVED) {
      review.change(one, one.stake(book), one.priority() > 0 ? Claim.KEPT : Claim.NONE);
    }
  }

  /** Gives up any claim. One that was short, or paused, still owes its pause. */
  public void leave(Claimant one) {
    one.setLooks(0);
    if (one.claim() == Claim.WAITING || one.claim() == Claim.PAUSED) {
      one.owePause();
    }
    if (one.claim() != Claim.NONE) {
      review.change(one, one.stake(book), Claim.NONE);
    }
    if (way.isOnAnywhere() && one.pays()) {
      way.release(one, one.stake(book));
    }
  }

  /**
   * One that has {@linkplain #leave left} now has another stake: other accounts, or only a part.
   * That may cover it as a credit would.
   */
  public void restaked(Claimant one) {
    one.forgetPlace(one.owesPause() && pauses().isStillOwed(one, one.stake(book)));
  }

  /** One that left while it owed a pause takes its place again. */
  public void returnToLine(Claimant one) {
    if (one.owesPause()) {
      lines.join(one, one.stake(book), one.share());
    }
  }

  /** Since when absentees have held a covered one back on any of its accounts, if they have. */
  public long doubtMillis(Claimant one) {
    long earliest = Timers.NEVER;
    ResolvedLeg stake = one.stake(book);
    for (int share = 0; !lines.isEmpty() && share < stake.shares(); share++) {
      LineRow row = lines.rowIfAny(lines.find(stake, share));
      if (row != null && row.doubtMillis() != 0) {
        earliest = Math.min(earliest, row.doubtMillis());
      }
    }
    return earliest;
  }

  /** How long a ready counterparty now takes to answer. */
  public long answerMillis() {
    return review.patience.answerMillis();
  }

  /** A lock has been to a root and back in this time. Internal ones say nothing of that. */
  public void settledIn(long millis) {
    review.patience.settledIn(millis);
  }

  /** A payment by one that had to wait shows that the line is moving, and so ends a doubt. */
  public void paid(Claimant one) {
    if (lines.isEmpty()) {
      return;
    }
    ResolvedLeg stake = one.stake(book);
    for (int share = 0; !lines.isEmpty() && share < stake.shares(); share++) {
      Line line = lines.find(stake, share);
      LineRow row = lines.rowIfAny(line);
      if (line != null && row != null) {
        row.setDoubt(one.hasWaited() ? 0 : row.doubtMillis());
        review.turns.paid(line, row, stake.units(share));
        lines.mark(line);
      }
    }
  }

  public void refunded(Claimant one) {
    ResolvedLeg stake = one.stake(book);
    for (int share = 0; !lines.isEmpty() && share < stake.shares(); share++) {
      Line line = lines.find(stake, share);
      LineRow row = lines.rowIfAny(line);
      if (line != null && row != null) {
        row.noteRefund(context.nowMillis());
        line.hasRefund = true;
        if (line.coversAWaiter()) {
          widen(row, stake.units(share));
        }
        lines.mark(line);
      }
    }
  }

  /** So much was set aside, or locked, for a counterparty that did not come. */
  private static void widen(LineRow row, long units) {
    row.setSlack(Entry.plus(row.slack(), WIDENING - 1, units));
  }

  private LineRow homeOf(Claimant one) {
    return lines.row(requireNonNull(lines.find(one.stake(book), one.share())));
  }

  /** An account has more of an asset available, or a smaller balance. */
  public void changed(Account account, Asset asset) {
    Line line = lines.find(account, asset);
    if (line != null) {
      lines.mark(line);
    }
  }

  /** Some account has less of this asset than it had. */
  public void debited(Asset asset) {
    if (!lines.isEmpty()) {
      review.debited(asset);
    }
  }

  /** Only starts the load that asking for this account's line will need. */
  public long touchLine(int account, long packedAsset) {
    return lines.isEmpty() ? 0 : lines.touch(account, packedAsset);
  }

  public Pauses pauses() {
    return review.pauses;
  }

  public void runTimers() {
    if (!lines.isEmpty()) {
      review.runTimers();
    }
  }

  public long nextTimerMillis() {
    return lines.isEmpty() ? Timers.NEVER : review.nextTimerMillis();
  }

  /** Files an instruction that has been read from a snapshot. */
  public void restored(Claimant one) {
    if (one.claim() != Claim.NONE) {
      lines.file(one, one.stake(book), false);
      review.watchIfBlock(one, one.stake(book));
    }
  }

  public List<Section> sections() {
    return List.of(
        new Section("lines", review::freeze, review::restore),
        Section.flat("pause-key", pauses()::write, pauses()::restore),
        pauses().policies().section());
  }

  private long marginMillis() {
    return context.ladder().hopMillis();
  }
}
