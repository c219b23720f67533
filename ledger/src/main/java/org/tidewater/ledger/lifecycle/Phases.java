package org.tidewater.ledger.lifecycle;

import static org.tidewater.protocol.value.Direction.OUT;

import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.admission.StartGate;
import org.tidewater.ledger.agreement.AgreementRow.Pairing;
import org.tidewater.ledger.attempt.AttemptRow.Getting;
import org.tidewater.ledger.attempt.Attempts;
import org.tidewater.ledger.attempt.Backoff;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.calendar.Days;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.funding.Readiness;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.instruction.Phase;
import org.tidewater.ledger.instrument.Rescaling;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.liquidity.Claim;
import org.tidewater.ledger.liquidity.Patience;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.naming.Revocations;
import org.tidewater.ledger.partial.Partials;
import org.tidewater.ledger.table.Timers;

/** What an instruction does in each {@link Phase}. */
public record Phases(
    Context context,
    Book book,
    InstructionTimers timers,
    Attempts<InstructionRow> attempts,
    Allocator allocator,
    Readiness readiness,
    StartGate gate,
    Pacer pacer,
    Days days,
    Rescaling rescaling,
    Naming naming,
    Revocations revocations,
    Partials partials,
    Departures departures) {
  /** Goes from phase to phase until it has to wait. */
  public void advance(InstructionRow row) {
    revocations.placeHolds(row);
    if (row.awaitsNextPart()) {
      enter(row, Phase.DUE);
      partials.goOn(row);
    }

    allocator.runTimer(row, row.phase() == Phase.ASKING);
    if (row.isOpen() && !row.hasLock()) {
      reviewTerms(row);
    }
    Phase next = imposed(row);
    // Only now are its blockers the same on a replica that has restored them.
    if (row.isOpen() && !row.hasLock() && partials.review(row)) {
      enter(row, Phase.DUE);
      partials.begin(row);
      next = imposed(row);
    }
    do {
      enter(row, next);
      next = step(row);
    } while (next != row.phase());
  }

  /** Its scale, its guess and its pairing. An attempt that has a lock keeps them all. */
  private void reviewTerms(InstructionRow row) {
    if (rescaling.reviewBlocker(row)) {
      rescaling.advance(row);
    }
    if (row.isGuessing()) {
      naming.reviewGuess(row);
    }
    if (row.pairing() == Pairing.PAIRED && imposed(row) == Phase.ENDING) {
      naming.awaitAnswer(row);
    }
  }

  public void resume(InstructionRow row) {
    if (row.isLooking()) {
      row.setBackoff(row.failures(), context.nowMillis());
    }
    enter(row, Phase.DUE);
    advance(row);
  }

  /** The phase that a lock, a blocker or its end puts it in, or else the one that it is in. */
  private Phase imposed(InstructionRow row) {
    days.reviewBlockers(row);
    if (row.hasLock()) {
      return Phase.LOCKED;
    }
    Phase blocked = row.blockedPhase();
    // New hours may bring a later deadline.
    if (blocked != Phase.CHANGING_DAY
        && (!row.isOpen() || context.nowMillis() >= expiryMillis(row))) {
      return Phase.ENDING;
    }
    return blocked != null ? blocked : row.phase();
  }

  /** The only way out of a phase, so a party is never left in the queue of an earlier one. */
  private void enter(InstructionRow row, Phase next) {
    if (next != row.phase()) {
      gate.leave(row);
      row.become(next);
    }
  }

  /** Each phase's function returns the next phase, or its own once it has set the timer. */
  private Phase step(InstructionRow row) {
    return switch (row.phase()) {
      case DUE -> due(row);
      case UNMATCHED -> row.awaitsMatch() ? unmatched(row) : Phase.DUE;
      case HELD -> row.isHeld() ? standBy(row, Timers.NEVER) : Phase.DUE;
      case SCHEDULED -> days.isEarly(row) ? standBy(row, row.notBeforeMillis()) : Phase.DUE;
      case SHORT -> waitWhile(row, row.claim() == Claim.WAITING);
      case PAUSED -> waitWhile(row, row.claim() == Claim.PAUSED);
      case STALLED, NO_ROOM, IN_CROWD, IN_LINE -> waitWhile(row, true);
      case RESTING -> resting(row);
      case ASKING -> asking(row);
      case LOCKED -> row.hasLock() ? locked(row) : Phase.DUE;
      case ENDING -> ending(row);
      case CHANGING_DAY -> changeDay(row);
    };
  }

  /** Funds come first, and then the network. */
  private Phase due(InstructionRow row) {
    allocator.returnToLine(row);
    if (row.claim() == Claim.WAITING) {
      return becomeShort(row);
    } else if (row.claim() == Claim.PAUSED) {
      row.noteFunded(context.nowMillis());
      return row.isGuessing() ? pauseAsAGuess(row) : Phase.PAUSED;
    } else if (row.getting() == Getting.EXPECTING) {
      return Phase.ASKING;
    }
    boolean isAbsent = readiness.isAbsent(row);
    if (row.has(OUT) && allocator.waitIfShort(row, row.failures() > 0, isAbsent)) {
      return becomeShort(row);
    }
    row.noteFunded(context.nowMillis());
    Phase barred = gate.barrier(row);
    if (barred != null) {
      allocator.setAside(row);
      return waitAtGate(row, barred);

    } else if (context.nowMillis() < row.restsUntilMillis() || makesWay(row, isAbsent)) {
      // Waiting never shortens a back-off: only that stops two parties failing in turn for ever.
      return Phase.RESTING;
    }
    Phase queue = gate.queue(row);
    return queue != null ? waitAtGate(row, queue) : begin(row);
  }

  private Phase begin(InstructionRow row) {
    if (row.isBlocked()) {
      throw new IllegalStateException("a blocked instruction starts no attempt");
    }
    return attempts.begin(row) ? Phase.LOCKED : Phase.ASKING;
  }

  /** It may have no counterparty, so it sits out a long pause with no claim. */
  private Phase pauseAsAGuess(InstructionRow row) {
    if (row.pauseEndMillis() <= context.nowMillis() + allocator.answerMillis()) {
      return Phase.PAUSED;
    }
    allocator.leave(row);
    row.setBackoff(row.failures(), row.pauseEndMillis());
    return Phase.RESTING;
  }

  private Phase unmatched(InstructionRow row) {
    if (row.pairing() == Pairing.WAITING && row.getting() == Getting.OPEN && pacer.takeTurn(row)) {
      allocator.leave(row);
      naming.list(row);
    }
    return standBy(row, Timers.NEVER);
  }

  /** An EXPECT bears the deadline, so that changes only with none open. */
  private Phase changeDay(InstructionRow row) {
    Days.Window next = days.review(row);
    allocator.leave(row);
    readiness.forget(row);
    timers.set(row, Timers.NEVER);
    long untilMillis = context.headroom().expiryMillis(row.scope(), next.deadline());
    attempts.withdrawUnlessItLapses(row);
    if (row.getting() == Getting.EXPECTING && context.nowMillis() < untilMillis) {
      timers.set(row, untilMillis);
      days.awaitNewHours(row);
      return Phase.CHANGING_DAY;
    }
    gate.answered(row);
    next.giveTo(row);
    row.setBackoff(0, 0);
    if (row.isGuessing() && days.isEarly(row)) {
      naming.stopGuessing(row);
    }
    Phase imposed = imposed(row);
    return imposed == Phase.CHANGING_DAY ? Phase.DUE : imposed;
  }

  private Phase becomeShort(InstructionRow row) {
    if (row.refunds() > 0 && !row.stake(book).isCovered()) {
      readiness.forget(row);
    }
    readiness.restart(row);
    return Phase.SHORT;
  }

  private Phase waitAtGate(InstructionRow row, Phase phase) {
    readiness.restart(row);
    return phase;
  }

  private boolean makesWay(InstructionRow row, boolean isAbsent) {
    Allocator.Start start = row.has(OUT) ? allocator.start(row, isAbsent) : Allocator.Start.NOW;
    switch (start) {
      case NOW -> {}
      case SOON -> Backoff.rest(row, context.ladder().hopMillis(), context);
      case NOT_THIS_TIME -> Backoff.failed(row, context);
    }
    return start != Allocator.Start.NOW;
  }

  private boolean isWithoutFunds(InstructionRow row) {
    return row.claim() == Claim.WAITING || row.claim() == Claim.PAUSED;
  }

  /** Unmatched, on hold or before its date, it has no claim and no EXPECT. */
  private Phase standBy(InstructionRow row, long untilMillis) {
    timers.set(row, Math.min(untilMillis, lastMillis(row)));
    attempts.withdraw(row);
    allocator.leave(row);
    readiness.forget(row);
    return row.phase();
  }

  private Phase waitWhile(InstructionRow row, boolean waits) {
    if (!waits) {
      return Phase.DUE;
    }
    timers.set(
        row, Math.min(Math.min(reviewClaim(row), partials.nextLookMillis(row)), lastMillis(row)));
    return row.phase();
  }

  private Phase asking(InstructionRow row) {
    if (row.isDecoy() && !row.isShadowed()) {
      attempts.withdraw(row);
    }
    return waitWhile(row, row.getting() == Getting.EXPECTING && !isWithoutFunds(row));
  }

  private Phase resting(InstructionRow row) {
    long claimMillis = reviewClaim(row);
    if (context.nowMillis() >= row.restsUntilMillis()) {
      return Phase.DUE;
    }
    timers.set(row, Math.min(Math.min(claimMillis, row.restsUntilMillis()), lastMillis(row)));
    return Phase.RESTING;
  }

  /** Only its parent ends a lock, so it does not expire here. */
  private Phase locked(InstructionRow row) {
    timers.set(row, reviewClaim(row));
    return Phase.LOCKED;
  }

  private Phase ending(InstructionRow row) {
    timers.set(row, Timers.NEVER);
    allocator.leave(row);
    gate.answered(row);
    attempts.letGo(row);
    departures.end(row);
    return Phase.ENDING;
  }

  /** Returns when its claim on funds next changes by the clock. */
  private long reviewClaim(InstructionRow row) {
    return Math.min(readiness.review(row), allocator.nextTimerMillis(row));
  }

  /** When any wait of its ends. */
  private long lastMillis(InstructionRow row) {
    return Math.min(Math.min(row.guessEndMillis(), expiryMillis(row)), days.closesMillis(row));
  }

  /** Its counterparty may be matched already, so it gives the last answer time to say so. */
  private long expiryMillis(InstructionRow row) {
    boolean awaitsAnswer = row.pairing() == Pairing.UNANSWERED;
    return context.headroom().expiryMillis(row.scope(), row.deadline())
        + (awaitsAnswer ? Patience.millis(context.ladder()) : 0);
  }
}
