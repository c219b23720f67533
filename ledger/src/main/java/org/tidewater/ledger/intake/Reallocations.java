package org.tidewater.ledger.intake;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.lifecycle.Changes;
import org.tidewater.ledger.partial.PartialPolicies;

/**
 * A reallocation is an open instruction sent again with other accounts of its own. The party keeps
 * its row, its match and any EXPECT, so no other ledger hears of it.
 */
public record Reallocations(InstructionTable table, Changes changes, PartialPolicies partials) {
  private static final Result CONFLICT =
      new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE);

  /** Whether a request is a reallocation, or may be a copy of what one has replaced. */
  static boolean concern(@Nullable Instruction current, Order order) {
    return order.reallocation() > 0
        || (current != null
            && current.order().reallocation() > 0
            && current.order().amendment() == order.amendment());
  }

  /** The answer to such a request, or null if it may go on to change the open row. */
  @Nullable Result answer(
      @Nullable Instruction current, @Nullable InstructionRow open, Order order) {
    if (current == null) {
      return refuse(Refusal.NOTHING_TO_REALLOCATE);
    } else if (!Reallocation.sharesTerms(current.order(), order)) {
      return order.reallocation() == 0 ? CONFLICT : refuse(Refusal.ONLY_ACCOUNTS);
    }
    Order.Settle now = (Order.Settle) current.order();
    Order.Settle next = (Order.Settle) order;
    if (next.reallocation() == 0) {
      return Reallocation.isFirst(now, next) ? new Result.Accepted(current, false) : CONFLICT;
    } else if (next.reallocation() <= now.reallocation()) {
      return now.isRepeatedBy(next)
          ? new Result.Accepted(current, false)
          : refuse(Refusal.REVISION_CONFLICT);
    }
    Refusal reason = open == null ? Refusal.NOTHING_TO_REALLOCATE : whyNot(open, now, next);
    return reason == null ? null : refuse(reason);
  }

  private @Nullable Refusal whyNot(InstructionRow row, Order.Settle now, Order.Settle next) {
    if (row.predatesLoss()) {
      return Refusal.PREDATES_LOSS;
    } else if (row.isHeld() && row.hold().cause() == Standing.Cause.REJECTED) {
      return Refusal.NOT_APPROVED;
    } else if (row.isInParts()
        || (row.division().own() != null
            && !(maySplit(next.securities()) && maySplit(next.cash())))) {
      return Refusal.GOES_IN_PARTS;
    }
    // The row takes new decimals only once it has no EXPECT out.
    Split shares = now.securities();
    boolean hasItsScale =
        shares == null || shares.asset().equals(requireNonNull(next.securities()).asset());
    return row.isOpen() && !row.hasLock() && hasItsScale ? null : Refusal.ATTEMPT_UNDER_WAY;
  }

  /** An offer of parts cannot be taken back, and shows the balance of whichever account pays. */
  private boolean maySplit(@Nullable Split leg) {
    List<Allocation> shares = requireNonNull(leg).allocations();
    return shares.size() == 1 && partials.of(shares.getFirst().account());
  }

  private static Result refuse(Refusal reason) {
    return new Result.Refused(reason, Field.REALLOCATION);
  }

  /** An approval was for the accounts that were shown, so the new ones may need their own. */
  void apply(Command.Instruct request, Subtree sender, boolean needsApproval) {
    InstructionRow row = requireNonNull(table.find(request.client(), request.reference()));
    changes.reallocate(
        row,
        Reallocation.applied(row.order(), (Order.Settle) request.order()),
        needsApproval ? sender : null);
  }
}
