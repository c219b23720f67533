package org.tidewater.ledger.trade;

import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.liquidity.WaitReasons;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Tree;

/** A party that has no outcome yet, as its client sees it. */
final class PartyViews {
  /** What a view needs besides the row. */
  record Wait(Status status, Standing.Cause cause, long pausedUntilMillis) {
    Wait(Status status, Standing.Cause cause) {
      this(status, cause, 0);
    }
  }

  private static final Wait LOCKED = new Wait(Status.LOCKED, Standing.Cause.NETWORK);
  private static final Wait HELD = new Wait(Status.HELD, Standing.Cause.HOLD);
  private static final Wait SCHEDULED = new Wait(Status.SCHEDULED, Standing.Cause.SETTLEMENT_DATE);
  private static final Wait NO_CASH = new Wait(Status.SHORT, Standing.Cause.OWN_CASH);
  private static final Wait NO_SHARES = new Wait(Status.SHORT, Standing.Cause.OWN_SECURITIES);
  private static final Wait STRANDED = new Wait(Status.PENDING, Standing.Cause.NETWORK);
  private static final Wait READY = new Wait(Status.PENDING, Standing.Cause.OTHER_SIDE);

  private final Parties parties;
  private final Context context;
  private final LongPredicate isStranded;

  PartyViews(Parties parties, Context context) {
    this.parties = parties;
    this.context = context;
    this.isStranded = parties.waits()::isStranded;
  }

  Wait waitOf(PartyRow row) {
    return waitOf(row, context.nowMillis(), parties.room(), isStranded);
  }

  /** What each frozen row waits for now. Any one thread may take the answer. */
  Supplier<Function<PartyRow, Wait>> freezeWaits() {
    long nowMillis = context.nowMillis();
    Supplier<WaitReasons> frozenRoom = parties.room().freezeWaiting();
    long[] stranded = parties.waits().strandedNumbers();
    return () -> {
      WaitReasons room = frozenRoom.get();
      Arrays.sort(stranded);
      return row ->
          waitOf(row, nowMillis, room, number -> Arrays.binarySearch(stranded, number) >= 0);
    };
  }

  private static Wait waitOf(
      PartyRow row, long nowMillis, WaitReasons room, LongPredicate isStranded) {
    if (row.hasLock() || isPaidAhead(row)) {
      return LOCKED;
    } else if (row.isHeld()) {
      return HELD;
    } else if (nowMillis < row.notBeforeMillis()) {
      return SCHEDULED;
    } else if (!row.mayBeWaiting()) {
      return READY;
    } else if (room.isShort(row.number())) {
      return row.tree(OUT) == Tree.CASH ? NO_CASH : NO_SHARES;
    } else if (room.pauseEndMillis(row.number()) != 0) {
      return new Wait(Status.PENDING, Standing.Cause.PAUSE, room.pauseEndMillis(row.number()));
    }
    return isStranded.test(row.number()) ? STRANDED : READY;
  }

  Instruction of(PartyRow row, Abridgement abridgement) {
    return of(row, row.reference(), row.order(abridgement), waitOf(row));
  }

  /** For a frozen row, any thread may call it, and {@link #dueMillis}. */
  Instruction of(PartyRow row, Reference reference, Order order, Wait wait) {
    Standing standing =
        new Standing(
            wait.cause(),
            row.isHeld(),
            row.hold().revision(),
            row.priority(),
            row.priorityRevision(),
            legToCome(row),
            wait.pausedUntilMillis());
    return new Instruction(
        reference,
        order,
        row.hash(),
        wait.status(),
        row.course() == PartyRow.Course.CANCELLING,
        dueMillis(row),
        0,
        0,
        row.timeline(context.headroom().expiryMillis(row.scope(), row.deadline())),
        standing);
  }

  long dueMillis(PartyRow row) {
    Cutoff receiving = isPaidAhead(row) ? row.lastCutoff() : row.lockOf(IN);
    long rungMillis = parties.rungMillis(row, row.lockOf(OUT), receiving);
    return legToCome(row) == null || row.decidedMillis() == 0
        ? rungMillis
        : Math.min(rungMillis, row.decidedMillis() + Instruction.OTHER_LEG_MILLIS);
  }

  /** A bid may be paid before its LOCKED has come down the other tree. */
  private static boolean isPaidAhead(PartyRow row) {
    return row.isBooked(OUT) && row.getting() == PartyRow.Getting.EXPECTING;
  }

  /** Each leg comes down its own tree, so one may be booked long before the other. */
  private static @Nullable Tree legToCome(PartyRow row) {
    Direction open = row.isBooked(OUT) ? IN : OUT;
    return row.isBooked(OUT) != row.isBooked(IN) && row.has(open) ? row.tree(open) : null;
  }
}
