package org.tidewater.ledger.trade;

import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Tree;

/** A party that has no outcome yet, as its client sees it. */
final class PartyViews {
  /** What a view needs besides the row. */
  record Wait(Status status, Standing.Cause cause) {}

  private static final Wait LOCKED = new Wait(Status.LOCKED, Standing.Cause.NETWORK);
  private static final Wait HELD = new Wait(Status.HELD, Standing.Cause.HOLD);
  private static final Wait SCHEDULED = new Wait(Status.SCHEDULED, Standing.Cause.SETTLEMENT_DATE);
  private static final Wait NO_CASH = new Wait(Status.SHORT, Standing.Cause.OWN_CASH);
  private static final Wait NO_SHARES = new Wait(Status.SHORT, Standing.Cause.OWN_SECURITIES);
  private static final Wait STRANDED = new Wait(Status.PENDING, Standing.Cause.NETWORK);
  private static final Wait PAUSED = new Wait(Status.PENDING, Standing.Cause.PAUSE);
  private static final Wait READY = new Wait(Status.PENDING, Standing.Cause.OTHER_SIDE);

  private final Parties parties;
  private final Context context;

  PartyViews(Parties parties, Context context) {
    this.parties = parties;
    this.context = context;
  }

  Wait waitOf(PartyRow row) {
    if (row.hasLock()) {
      return LOCKED;
    } else if (row.isHeld()) {
      return HELD;
    } else if (context.nowMillis() < row.notBeforeMillis()) {
      return SCHEDULED;
    } else if (parties.room().isShort(row.number())) {
      return row.tree(OUT) == Tree.CASH ? NO_CASH : NO_SHARES;
    } else if (parties.room().isPaused(row.number())) {
      return PAUSED;
    }
    return parties.isStranded(row.number()) ? STRANDED : READY;
  }

  Instruction of(PartyRow row) {
    return of(row, row.reference(), row.order(), waitOf(row));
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
            legToCome(row));
    return new Instruction(
        reference,
        order,
        row.hash(),
        wait.status(),
        row.course() == PartyRow.Course.CANCELLING,
        dueMillis(row),
        0,
        0,
        row.timeline(context.ladder()),
        standing);
  }

  long dueMillis(PartyRow row) {
    return parties.rungMillis(row, row.lockOf(OUT), row.lockOf(IN));
  }

  /** Each leg comes down its own tree, so one may be booked long before the other. */
  private static @Nullable Tree legToCome(PartyRow row) {
    Direction open = row.isBooked(OUT) ? IN : OUT;
    return row.isBooked(OUT) != row.isBooked(IN) && row.has(open) ? row.tree(open) : null;
  }
}
