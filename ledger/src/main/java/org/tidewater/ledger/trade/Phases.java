package org.tidewater.ledger.trade;

import static org.tidewater.protocol.value.Direction.OUT;

import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.liquidity.Claim;
import org.tidewater.ledger.liquidity.Patience;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.trade.PartyRow.Getting;

/** What a party does in each {@link Phase}. */
record Phases(Party party, Parties parties, Context context, PartyRow row) {
  /** Goes from phase to phase until it has to wait. */
  void advance() {
    parties.revocations().placeHolds(row);

    parties.allocator().runTimer(row, row.phase() == Phase.ASKING);
    if (parties.rescaling().isAwaitedBy(row) && row.isOpen() && !row.hasLock()) {
      parties.rescaling().advance(row);
    }
    if (row.isGuessing() && row.isOpen() && !row.hasLock()) {
      parties.naming().reviewGuess(row);
    }
    if (row.pairing() == NamedRow.Pairing.PAIRED && row.isOpen() && imposed() == Phase.ENDING) {
      parties.naming().awaitAnswer(row);
    }
    Phase next = imposed();
    do {
      enter(next);
      next = step();
    } while (next != row.phase());
  }

  void resume() {
    if (row.isLooking()) {
      row.setBackoff(row.failures(), context.nowMillis());
    }
    enter(Phase.DUE);
    advance();
  }

  /** The phase that a lock, its client or the clock puts it in, or else the one that it is in. */
  private Phase imposed() {
    if (row.hasLock()) {
      return Phase.LOCKED;
    } else if (row.day() != 0 && row.isOpen() && !parties.days().review(row).isOf(row)) {
      return Phase.CHANGING_DAY;
    } else if (!row.isOpen() || context.nowMillis() >= expiryMillis()) {
      return Phase.ENDING;
    } else if (row.awaitsMatch()) {
      return Phase.UNMATCHED;
    } else if (row.isHeld()) {
      return Phase.HELD;
    }
    return isEarly() ? Phase.SCHEDULED : row.phase();
  }

  private boolean isEarly() {
    return context.nowMillis() < row.notBeforeMillis();
  }

  /** The only way out of a phase, so a party is never left in the queue of an earlier one. */
  private void enter(Phase next) {
    if (next != row.phase()) {
      parties.gate().leave(row);
      row.become(next);
    }
  }

  /** Each phase's function returns the next phase, or its own once it has set the timer. */
  private Phase step() {
    return switch (row.phase()) {
      case DUE -> due();
      case UNMATCHED -> row.awaitsMatch() ? unmatched() : Phase.DUE;
      case HELD -> row.isHeld() ? standBy(Timers.NEVER) : Phase.DUE;
      case SCHEDULED -> isEarly() ? standBy(row.notBeforeMillis()) : Phase.DUE;
      case SHORT -> waitWhile(row.claim() == Claim.WAITING);
      case PAUSED -> waitWhile(row.claim() == Claim.PAUSED);
      case STALLED, NO_ROOM, IN_CROWD, IN_LINE -> waitWhile(true);
      case RESTING -> resting();
      case ASKING -> asking();
      case LOCKED -> row.hasLock() ? locked() : Phase.DUE;
      case ENDING -> ending();
      case CHANGING_DAY -> changeDay();
    };
  }

  /** Funds come first, and then the network. */
  private Phase due() {
    parties.allocator().returnToLine(row);
    if (row.claim() == Claim.WAITING) {
      return becomeShort();
    } else if (row.claim() == Claim.PAUSED) {
      row.noteFunded(context.nowMillis());
      return row.isGuessing() ? pauseAsAGuess() : Phase.PAUSED;
    } else if (row.getting() == Getting.EXPECTING) {
      return Phase.ASKING;
    }
    boolean isAbsent = parties.readiness().isAbsent(row);
    if (row.has(OUT) && parties.allocator().waitIfShort(row, row.failures() > 0, isAbsent)) {
      return becomeShort();
    }
    row.noteFunded(context.nowMillis());
    Phase barred = parties.gate().barrier(row);
    if (barred != null) {
      parties.allocator().setAside(row);
      return waitAtGate(barred);

    } else if (context.nowMillis() < row.restsUntilMillis() || makesWay(isAbsent)) {
      // Waiting never shortens a back-off: only that stops two parties failing in turn for ever.
      return Phase.RESTING;
    }
    Phase queue = parties.gate().queue(row);
    return queue != null ? waitAtGate(queue) : party.begin();
  }

  /** It may have no counterparty, so it sits out a long pause with no claim. */
  private Phase pauseAsAGuess() {
    if (row.pauseEndMillis() <= context.nowMillis() + parties.allocator().answerMillis()) {
      return Phase.PAUSED;
    }
    parties.allocator().leave(row);
    row.setBackoff(row.failures(), row.pauseEndMillis());
    return Phase.RESTING;
  }

  private Phase unmatched() {
    if (row.pairing() == NamedRow.Pairing.WAITING
        && row.getting() == Getting.OPEN
        && parties.pacer().takeTurn(row)) {
      parties.allocator().leave(row);
      parties.naming().list(row);
    }
    return standBy(Timers.NEVER);
  }

  /** An EXPECT bears the deadline, so that changes only with none open. */
  private Phase changeDay() {
    Days.Window next = parties.days().review(row);
    parties.allocator().leave(row);
    parties.readiness().forget(row);
    parties.setTimer(row, Timers.NEVER);
    long untilMillis = context.headroom().expiryMillis(row.scope(), next.deadline());
    party.withdrawUnlessItLapses();
    if (row.getting() == Getting.EXPECTING && context.nowMillis() < untilMillis) {
      parties.setTimer(row, untilMillis);
      return Phase.CHANGING_DAY;
    }
    parties.gate().answered(row);
    next.giveTo(row);
    row.setBackoff(0, 0);
    if (row.isGuessing() && isEarly()) {
      parties.naming().stopGuessing(row);
    }
    Phase imposed = imposed();
    return imposed == Phase.CHANGING_DAY ? Phase.DUE : imposed;
  }

  private Phase becomeShort() {
    if (row.refunds() > 0 && !row.stake(parties.book()).isCovered()) {
      parties.readiness().forget(row);
    }
    parties.readiness().restart(row);
    return Phase.SHORT;
  }

  private Phase waitAtGate(Phase phase) {
    parties.readiness().restart(row);
    return phase;
  }

  private boolean makesWay(boolean isAbsent) {
    Allocator.Start start =
        row.has(OUT) ? parties.allocator().start(row, isAbsent) : Allocator.Start.NOW;
    switch (start) {
      case NOW -> {}
      case SOON -> Backoff.rest(row, context.ladder().hopMillis(), context);
      case NOT_THIS_TIME -> Backoff.failed(row, context);
    }
    return start != Allocator.Start.NOW;
  }

  private boolean isWithoutFunds() {
    return row.claim() == Claim.WAITING || row.claim() == Claim.PAUSED;
  }

  /** Unmatched, on hold or before its date, it has no claim and no EXPECT. */
  private Phase standBy(long untilMillis) {
    parties.setTimer(row, Math.min(untilMillis, lastMillis()));
    party.withdraw();
    parties.allocator().leave(row);
    parties.readiness().forget(row);
    return row.phase();
  }

  private Phase waitWhile(boolean waits) {
    if (!waits) {
      return Phase.DUE;
    }
    parties.setTimer(row, Math.min(reviewClaim(), lastMillis()));
    return row.phase();
  }

  private Phase asking() {
    if (row.isDecoy() && !row.isShadowed()) {
      party.withdraw();
    }
    return waitWhile(row.getting() == Getting.EXPECTING && !isWithoutFunds());
  }

  private Phase resting() {
    long claimMillis = reviewClaim();
    if (context.nowMillis() >= row.restsUntilMillis()) {
      return Phase.DUE;
    }
    parties.setTimer(row, Math.min(Math.min(claimMillis, row.restsUntilMillis()), lastMillis()));
    return Phase.RESTING;
  }

  /** Only its parent ends a lock, so it does not expire here. */
  private Phase locked() {
    parties.setTimer(row, reviewClaim());
    return Phase.LOCKED;
  }

  private Phase ending() {
    parties.setTimer(row, Timers.NEVER);
    parties.allocator().leave(row);
    parties.gate().answered(row);
    party.end();
    return Phase.ENDING;
  }

  /** Returns when its claim on funds next changes by the clock. */
  private long reviewClaim() {
    return Math.min(parties.readiness().review(row), parties.allocator().nextTimerMillis(row));
  }

  /** When any wait of its ends. */
  private long lastMillis() {
    return Math.min(
        Math.min(row.guessEndMillis(), expiryMillis()), parties.days().closesMillis(row));
  }

  /** Its counterparty may be matched already, so it gives the last answer time to say so. */
  private long expiryMillis() {
    boolean awaitsAnswer = row.pairing() == NamedRow.Pairing.UNANSWERED;
    return context.headroom().expiryMillis(row.scope(), row.deadline())
        + (awaitsAnswer ? Patience.millis(context.ladder()) : 0);
  }
}
