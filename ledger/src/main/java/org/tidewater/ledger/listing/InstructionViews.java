package org.tidewater.ledger.listing;

import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.attempt.AttemptRow.Getting;
import org.tidewater.ledger.attempt.AttemptRow.Giving;
import org.tidewater.ledger.attempt.Parents;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.calendar.Days;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.BriefOrder;
import org.tidewater.ledger.instruction.HoldState;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.Phase;
import org.tidewater.ledger.instruction.Summaries;
import org.tidewater.ledger.liquidity.Claim;
import org.tidewater.ledger.matching.NearMisses;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.naming.Revocations;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Tree;

/** A party that has no outcome yet, as its client sees it. */
public final class InstructionViews {
  /** What a view needs besides the row. */
  record Wait(Status status, Standing.Cause cause, long pausedUntilMillis, int holdsOwed) {
    Wait(Status status, Standing.Cause cause) {
      this(status, cause, 0, 0);
    }

    /** As it will be once it has taken so many holds from {@link Revocations}. */
    Wait owing(int holds, InstructionRow row) {
      if (holds == 0) {
        return this;
      }
      return status == Status.LOCKED || row.phase() == Phase.ENDING
          ? new Wait(status, cause, 0, holds)
          : new Wait(Status.HELD, row.hold().heldBy(Subtree.WHOLE).cause(), 0, holds);
    }

    /** A release would be refused, so its desk must not be asked for one. */
    Wait ifRevoked(Predicate<InstructionRow> isRevoked, InstructionRow row) {
      return cause == Standing.Cause.HOLD && isRevoked.test(row)
          ? new Wait(status, Standing.Cause.NO_CARD, 0, holdsOwed)
          : this;
    }
  }

  private static final Wait LOCKED = new Wait(Status.LOCKED, Standing.Cause.NETWORK);

  private static final Wait SCHEDULED = new Wait(Status.SCHEDULED, Standing.Cause.SETTLEMENT_DATE);
  private static final Wait NO_CASH = new Wait(Status.SHORT, Standing.Cause.OWN_CASH);
  private static final Wait NO_SHARES = new Wait(Status.SHORT, Standing.Cause.OWN_SECURITIES);
  private static final Wait STRANDED = new Wait(Status.PENDING, Standing.Cause.NETWORK);
  private static final Wait SOUGHT = new Wait(Status.PENDING, Standing.Cause.REBUILD);
  private static final Wait UNCLAIMED = new Wait(Status.PENDING, Standing.Cause.UNCLAIMED);
  private static final Wait READY = new Wait(Status.PENDING, Standing.Cause.OTHER_SIDE);

  private final Context context;
  private final Book book;
  private final Parents parents;
  private final Days days;
  private final Naming naming;
  private final Revocations revocations;

  public InstructionViews(
      Context context,
      Book book,
      Parents parents,
      Days days,
      Naming naming,
      Revocations revocations) {
    this.context = context;
    this.book = book;
    this.parents = parents;
    this.days = days;
    this.naming = naming;
    this.revocations = revocations;
  }

  public Wait waitOf(InstructionRow row) {
    return afterRevocations(
        waitOf(row, context.nowMillis(), payer -> payer.stake(book).isCovered()), row);
  }

  private Wait afterRevocations(Wait wait, InstructionRow row) {
    Wait owing = wait.owing(revocations.holdsOwedBy(row), row);
    // The method reference is an allocation, which the plain trade must not pay for.
    return owing.cause() == Standing.Cause.HOLD ? owing.ifRevoked(naming::isRevoked, row) : owing;
  }

  /**
   * One that waits for its counterparty is not told when its account is emptied, since to withdraw
   * would show which trades share an account. Only its client sees that it is short.
   */
  static Wait waitOf(InstructionRow row, long nowMillis, Predicate<InstructionRow> isCovered) {
    Wait wait = waitOf(row, nowMillis);
    return isAsking(row) && !isCovered.test(row) ? shortOf(row) : wait;
  }

  /** Whether its status goes by its account's balance, with nothing to wake it as that changes. */
  public static boolean isAsking(InstructionRow row) {
    return switch (row.phase()) {
      case ASKING, RESTING -> row.has(OUT) && row.giving() == Giving.OPEN && row.isOpen();
      default -> false;
    };
  }

  /** A date opens for a crowd at a pace, so the clock can be ahead of the phase. */
  private static Wait waitOf(InstructionRow row, long nowMillis) {
    if (isPaidAhead(row)) {
      return LOCKED;
    } else if (row.predatesLoss() && !row.hasLock()) {
      return row.awaitsClaim() ? UNCLAIMED : SOUGHT;
    }
    return switch (row.phase()) {
      case LOCKED -> LOCKED;
      case HELD, SCHEDULED, UNMATCHED -> standingBy(row, nowMillis);
      case SHORT -> shortOf(row);
      case RESTING -> isKeptOut(row) ? shortOf(row) : READY;
      case PAUSED -> new Wait(Status.PENDING, Standing.Cause.PAUSE, row.pauseEndMillis(), 0);
      case CHANGING_DAY, STALLED, NO_ROOM, IN_CROWD, IN_LINE -> STRANDED;
      case ENDING -> row.getting() == Getting.EXPECTING ? READY : SOUGHT;
      case DUE, ASKING -> READY;
    };
  }

  private static Wait standingBy(InstructionRow row, long nowMillis) {
    if (row.isHeld()) {
      return new Wait(Status.HELD, row.hold().cause());
    }
    return nowMillis < row.notBeforeMillis() ? SCHEDULED : READY;
  }

  /**
   * One whose counterparty is absent looks for funds again and again, in place of joining a line.
   */
  private static boolean isKeptOut(InstructionRow row) {
    return row.isLooking() && row.claim() == Claim.NONE && row.refunds() > 0;
  }

  private static Wait shortOf(InstructionRow row) {
    return row.tree(OUT) == Tree.CASH ? NO_CASH : NO_SHARES;
  }

  long nowMillis() {
    return context.nowMillis();
  }

  public Instruction of(InstructionRow row, Abridgement abridgement) {
    Order.Settle order = BriefOrder.of(row, abridgement);
    // An abridged block's accounts are not visited.
    Wait wait =
        order.weight() < row.weight()
            ? afterRevocations(waitOf(row, context.nowMillis()), row)
            : waitOf(row);
    return of(row, row.reference(), order, wait);
  }

  /** For a frozen row, any thread may call it, and {@link #dueMillis}. */
  public Instruction of(InstructionRow row, Reference reference, Order order, Wait wait) {
    HoldState hold = row.hold();
    for (int left = wait.holdsOwed(); left > 0; left--) {
      hold = hold.heldBy(Subtree.WHOLE);
    }
    Standing standing =
        new Standing(
                wait.cause(),
                hold.isHeld(),
                hold.revision(),
                row.priority(),
                row.priorityRevision(),
                legToCome(row),
                wait.pausedUntilMillis())
            .on(days.scheduleOf(row));
    return new Instruction(
        reference,
        order,
        row.hash(),
        wait.status(),
        row.isCancelRequested(),
        dueMillis(row),
        0,
        0,
        Summaries.timeline(row, context.headroom().expiryMillis(row.scope(), row.deadline())),
        standing,
        Summaries.match(row),
        row.takersDate(),
        null);
  }

  /** An internal one that has settled within this command, as the archive would now give it. */
  public Instruction ofSettled(InstructionRow row, Reference reference, Order order) {
    Milestones timeline =
        Summaries.timeline(row, context.headroom().expiryMillis(row.scope(), row.deadline()));
    return new Instruction(
        reference,
        order,
        row.hash(),
        Status.SETTLED,
        false,
        0,
        row.event(),
        context.nowMillis(),
        timeline,
        null);
  }

  /** With its whole order, and the allegement that it nearly matches. */
  Instruction inFull(InstructionRow row, Wait wait, NearMisses nearMisses, Subtree viewer) {
    return withNearMiss(of(row, row.reference(), row.order(), wait), row, nearMisses, viewer);
  }

  Instruction inFull(InstructionRow row, Subtree viewer) {
    return inFull(row, waitOf(row), nearMisses(), viewer);
  }

  public Instruction withNearMiss(Instruction view, InstructionRow row, Subtree viewer) {
    return withNearMiss(view, row, nearMisses(), viewer);
  }

  private static Instruction withNearMiss(
      Instruction view, InstructionRow row, NearMisses nearMisses, Subtree viewer) {
    return view.isUnmatched()
        ? view.withNearest(
            nearMisses.nearest(row.pair(), MatchTerms.of((Order.Settle) view.order()), viewer))
        : view;
  }

  private NearMisses nearMisses() {
    return naming.matching().allegements().nearMisses();
  }

  long dueMillis(InstructionRow row) {
    Cutoff receiving = isPaidAhead(row) ? row.lastCutoff() : row.lockOf(IN);
    long rungMillis = parents.rungMillis(row, row.lockOf(OUT), receiving);
    return legToCome(row) == null || row.decidedMillis() == 0
        ? rungMillis
        : Math.min(rungMillis, row.decidedMillis() + Instruction.OTHER_LEG_MILLIS);
  }

  /** A bid may be paid before its LOCKED has come down the other tree. */
  private static boolean isPaidAhead(InstructionRow row) {
    return row.isBooked(OUT) && row.getting() == Getting.EXPECTING;
  }

  /** Each leg comes down its own tree, so one may be booked long before the other. */
  private static @Nullable Tree legToCome(InstructionRow row) {
    Direction open = row.isBooked(OUT) ? IN : OUT;
    return row.isBooked(OUT) != row.isBooked(IN) && row.has(open) ? row.tree(open) : null;
  }
}
