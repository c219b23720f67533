package org.tidewater.ledger.liquidity;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.ResolvedLeg;

/** The arithmetic of who may have how much of an account. It changes nothing. */
final class Funds {
  static final int NONE = -1;

  private final Lines lines;

  Funds(Lines lines) {
    this.lines = lines;
  }

  /**
   * The first share of a stake that stops it from starting, or {@link #NONE}. Slack is there to get
   * past absentees, so one that has failed has no use of it.
   */
  int firstToStop(Claimant one, ResolvedLeg stake, boolean hasFailed) {
    return firstBlocked(one, stake, one.approach(), !one.claim().isReservation(), !hasFailed);
  }

  /** The same once its counterparty is there, which puts it ahead of an equal's reservation. */
  int firstToStopLock(Claimant one, ResolvedLeg stake) {
    return firstBlocked(one, stake, Approach.LOCKS, false, false);
  }

  /**
   * The first share of a block, besides the one that its line has funds for, that must wait too. It
   * ignores equals there, or blocks could chase each other round.
   */
  int otherToWaitFor(Claimant one, ResolvedLeg stake) {
    int priority = one.priority();
    for (int share = 0; share < stake.shares(); share++) {
      if (share != one.share()) {
        Line line = lines.find(stake, share);
        long funds = stake.account(share).available(stake.asset());
        if (line != null) {
          LineRow row = lines.rowIfAny(line);
          funds =
              leftFor(line, row, priority, one.approach(), funds) - savedAbove(line, row, priority);
        }
        if (stake.units(share) > funds) {
          return share;
        }
      }
    }
    return NONE;
  }

  private int firstBlocked(
      Claimant one, ResolvedLeg stake, Approach approach, boolean heedsEquals, boolean hasSlack) {
    int priority = one.priority();
    boolean isFunded = one.claim().isReservation();
    for (int share = 0; share < stake.shares(); share++) {
      long need = stake.units(share);
      long funds = stake.account(share).available(stake.asset());
      Line line = need > funds ? null : lines.find(stake, share);
      if (need > funds) {
        return share;
      } else if (line == null) {
        continue;
      }
      LineRow row = lines.rowIfAny(line);
      long left = leftFor(line, row, priority, approach, funds);
      long saved = isFunded ? savedAbove(line, row, priority) : savedFrom(line, row, priority);
      if (need > left - saved
          || (!isFunded && need > left - withFundedTurn(row, priority))
          || (heedsEquals
              && need > besideEquals(line, hasSlack ? row : null, priority, approach, left - saved))
          || (!isFunded && isBehind(line, heedsEquals ? priority : priority + 1))) {
        return share;
      }
    }
    return NONE;
  }

  /** Whether a waiter of at least this priority is about to be funded. */
  private boolean isBehind(Line line, int priority) {
    Entry next = line.isMarked || line.backlog != null ? nextToFund(line, line.available()) : null;
    return next != null && Line.priorityOfWaiter(next) >= priority;
  }

  /** The first in line that so much can fund: by priority, then by the least need, then by age. */
  @Nullable Entry nextToFund(Line line, long funds) {
    LineRow row = lines.rowIfAny(line);
    Entry best = null;
    for (Entry head = line.firstHead(); head != null; head = line.headAfter(head)) {
      if (best != null && Line.priorityOfWaiter(head) < Line.priorityOfWaiter(best)) {
        break;
      } else if (head.need <= funds && isBefore(head, best) && canFund(line, row, head, funds)) {
        best = head;
      }
    }
    Turn turn = row == null ? null : row.turn();
    Entry holder = turn == null ? null : line.waiterWith(turn);
    return holder != null
            && gapOf(line, holder, funds) <= 0
            && (best == null || Line.priorityOfWaiter(holder) >= Line.priorityOfWaiter(best))
        ? holder
        : best;
  }

  private static boolean isBefore(Entry waiter, @Nullable Entry other) {
    return other == null
        || waiter.need < other.need
        || (waiter.need == other.need && waiter.number < other.number);
  }

  private static boolean canFund(Line line, @Nullable LineRow row, Entry waiter, long funds) {
    int priority = Line.priorityOfWaiter(waiter);
    Approach approach = Line.approachOf(waiter);
    long left = leftFor(line, row, priority, approach, funds) - savedFrom(line, row, priority);
    return waiter.need <= left && waiter.need <= besideEquals(line, row, priority, approach, left);
  }

  /** What a waiter lacks, with no help from slack. */
  static long gapOf(Line line, Entry waiter, long funds) {
    int priority = Line.priorityOfWaiter(waiter);
    long left = leftFor(line, null, priority, Approach.LOCKS, funds);
    return waiter.need - Math.max(0, left - line.reservedAt(priority));
  }

  /** What higher priorities leave. Once an absentee has been seen, some may ask for all of it. */
  private static long leftFor(
      Line line, @Nullable LineRow row, int priority, Approach approach, long funds) {
    if (!line.hasClaims()) {
      return funds;
    } else if (approach == Approach.ASKS_AHEAD) {
      return row != null && row.slack() > 0
          ? funds
          : Math.max(0, funds - line.reservedAbove(priority));
    }
    long claimed = Entry.plus(line.reservedAbove(priority), line.above(Claim.KEPT, priority));
    return Math.max(0, funds - claimed);
  }

  /** Payers gain from slack only by pausing together, since their locks cannot overlap. */
  private static long besideEquals(
      Line line, @Nullable LineRow row, int priority, Approach approach, long left) {
    boolean hasSlack =
        row != null
            && row.slack() > 0
            && (approach != Approach.LOCKS || line.at(Claim.RESERVED, priority) == 0);
    long slack = row != null && hasSlack ? row.slack() : 0;
    return Entry.plus(Math.max(0, left), slack) - line.reservedAt(priority);
  }

  /** What a turn is saving up, which holds back no higher priority. */
  static long savedFrom(Line line, @Nullable LineRow row, int priority) {
    Turn turn = row == null ? null : row.turn();
    return turn != null && priority <= turn.priority() && line.waiterWith(turn) != null
        ? turn.need()
        : 0;
  }

  private static long savedAbove(Line line, @Nullable LineRow row, int priority) {
    return savedFrom(line, row, priority + 1);
  }

  /** No equal takes what a turn has saved, even with its counterparty there. */
  private static long withFundedTurn(@Nullable LineRow row, int priority) {
    Turn turn = row == null ? null : row.turn();
    return turn != null && priority == turn.priority() ? turn.need() : 0;
  }

  /**
   * The first share that stops a retry by one whose counterparty is absent. That has no place in
   * line, and goes only if nobody is about to use the funds.
   */
  int firstToStopRetry(Claimant one, ResolvedLeg stake) {
    for (int share = 0; share < stake.shares(); share++) {
      long funds = stake.account(share).available(stake.asset());
      Line line = lines.find(stake, share);
      long claimed =
          line == null
              ? 0
              : Entry.plus(reservedFromRetry(line, one), line.above(Claim.KEPT, one.priority()));
      if (stake.units(share) > funds - claimed) {
        return share;
      }
    }
    return NONE;
  }

  /** Whether a lock that lasted until then would be in the way of one that has had its pause. */
  boolean wouldMeetAPausesEnd(ResolvedLeg stake, long untilMillis) {
    for (int share = 0; share < stake.shares(); share++) {
      Line line = lines.find(stake, share);
      if (line != null
          && stake.units(share) > line.available() - line.needOfPauseEndingBy(untilMillis)) {
        return true;
      }
    }
    return false;
  }

  long reservedFromRetry(Line line, Claimant one) {
    return Entry.plus(line.above(Claim.RESERVED, -1), heldForLong(line, one));
  }

  /** The first share for which even such a one must wait in line. */
  int firstToStopForLong(Claimant one, ResolvedLeg stake) {
    for (int share = 0; share < stake.shares(); share++) {
      Line line = lines.find(stake, share);
      long held = line == null ? 0 : heldForLong(line, one);
      if (stake.units(share) > stake.account(share).balance(stake.asset()) - held) {
        return share;
      }
    }
    return NONE;
  }

  private long heldForLong(Line line, Claimant one) {
    long saved = savedFrom(line, lines.rowIfAny(line), one.priority());
    return Entry.plus(line.above(Claim.PAUSED, one.priority()), saved);
  }

  /** The first share that would be short even if every lock came back. */
  static int firstUncovered(ResolvedLeg stake) {
    for (int share = 0; share < stake.shares(); share++) {
      if (stake.account(share).balance(stake.asset()) < stake.units(share)) {
        return share;
      }
    }
    return NONE;
  }
}
