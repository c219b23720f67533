package org.tidewater.ledger.lifecycle;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.attempt.AttemptRow.Getting;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.funding.Readiness;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.Dues;
import org.tidewater.ledger.instruction.Footprint;
import org.tidewater.ledger.instruction.HoldState;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionRow.Course;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.naming.Revocations;

/** What a cancel, a hold, a release, a new priority or new accounts do to an open instruction. */
public record Changes(
    Context context,
    Book book,
    InstructionTimers timers,
    Footprint footprint,
    Dues dues,
    Allocator allocator,
    Readiness readiness,
    Naming naming,
    Revocations revocations,
    Driver driver) {
  /** One that its client saw unmatched may be matched yet, so it is held too, and cannot settle. */
  public void cancel(InstructionRow row, Subtree sender) {
    if (naming.isRevoked(row)) {
      // Its counterparty can no longer be asked.
      cancelAlone(row);
    } else if (row.hasListing()) {
      row.askToCancel();
      driver.changed(row);
      naming.matching().cancel(row.slot());
      if (!row.isMatched() && row.isOpen() && !row.hold().outlastsAnApproval()) {
        setHold(row, row.hold().heldBy(sender));
      }
    } else {
      cancelAlone(row);
    }
  }

  /** No control ends an attempt: only the parent's outcome does. */
  private void cancelAlone(InstructionRow row) {
    row.become(Course.CANCELLING);
    driver.advance(row);
  }

  public Result prioritise(InstructionRow row, Control.Prioritise change) {
    if (!footprint.hasRoomFor(row, change.priority())) {
      return new Result.Refused(Refusal.MEMORY_FULL, Field.NONE);
    }
    return row.priorityRevision()
        .guard(
            change.revision(),
            change.priority() == row.priority(),
            Field.PRIORITY_REVISION,
            () -> setPriority(row, change.priority()));
  }

  private void setPriority(InstructionRow row, int next) {
    row.setPriorityRevision(row.priorityRevision().next());
    if (next != row.priority()) {
      allocator.leave(row);
      footprint.recount(row, () -> row.setPriority(next));
      timers.file(row);
      if (row.isWilling()) {
        allocator.returnToLine(row);
      }
      if (row.getting() == Getting.EXPECTING) {
        readiness.restart(row);
        readiness.begins(row);
      }
    }
    driver.advance(row);
  }

  /**
   * For one with no lock. It keeps its claim on funds if the same accounts pay.
   *
   * @param unapproved its sender's sub-tree, if it must wait for a second person
   */
  public void reallocate(InstructionRow row, Order.Settle next, @Nullable Subtree unapproved) {
    revocations.placeHolds(row);
    boolean othersPay = !Objects.equals(row.order().gives(), next.gives());
    if (othersPay) {
      allocator.leave(row);
    }
    dues.restate(row, () -> row.restate(next, book));
    if (othersPay) {
      allocator.restaked(row);
    }
    if (unapproved != null) {
      row.setHold(row.hold().awaitingApproval(unapproved));
    } else if (row.isWilling()) {
      allocator.returnToLine(row);
    }
    driver.advance(row);
  }

  public Result changeHold(InstructionRow row, Control.Hold change, Subtree sender) {
    if (revocations.placeHolds(row)) {
      timers.set(row, context.nowMillis());
    }
    return !change.held() && naming.isRevoked(row)
        ? new Result.Refused(Refusal.COUNTERPARTY_REVOKED, Field.NONE)
        : row.hold().change(change, sender, next -> setHold(row, next));
  }

  public void setHold(InstructionRow row, HoldState next) {
    row.setHold(next);
    driver.advance(row);
  }
}
