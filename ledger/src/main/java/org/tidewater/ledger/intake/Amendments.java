package org.tidewater.ledger.intake;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.calendar.Days;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.EarlierVersions;
import org.tidewater.ledger.instruction.HoldState;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.lifecycle.Arrivals;
import org.tidewater.ledger.lifecycle.Departures;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.naming.Revocations;
import org.tidewater.ledger.partial.Partials;
import org.tidewater.protocol.value.Kind;

/**
 * An amendment is a whole instruction under the reference of an unmatched one. Its number orders it
 * among the copies that may still be on their way, so none of those undoes it.
 */
public record Amendments(
    InstructionTable table,
    Days days,
    Naming naming,
    Revocations revocations,
    Arrivals arrivals,
    Departures departures,
    Driver driver,
    PastRefusals refusals,
    Partials partials) {
  /** Whether a request is for another version of an instruction than the one that is here. */
  static boolean concern(@Nullable Instruction current, Order order) {
    return order.amendment() != (current == null ? 0 : current.order().amendment());
  }

  /** The answer to such a request, or null if it may go on to replace the open row. */
  @Nullable Result answer(
      @Nullable Instruction current, @Nullable InstructionRow open, Order order) {
    Match match = current == null ? null : current.match();
    if (current == null || match == null) {
      return refuse(Refusal.NOTHING_TO_AMEND);
    } else if (order.amendment() < current.order().amendment()) {
      if (order.amendment() > 0) {
        return refuse(Refusal.REVISION_CONFLICT);
      }
      // One that claimed its legs after a rebuild has not seen its first version.
      return OrderCodec.contentOf(order) == match.original() || match.original() == 0
          ? new Result.Accepted(current, false)
          : new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE);
    } else if (match.isMatched()) {
      return refuse(Refusal.ALREADY_MATCHED);
    } else if (open == null) {
      return refuse(Refusal.NOTHING_TO_AMEND);
    } else if (open.predatesLoss()) {
      return refuse(Refusal.PREDATES_LOSS);
    } else if (order instanceof Order.Settle next
        && Reallocation.wouldBeUndone(current.order(), next)) {
      return new Result.Refused(Refusal.REVISION_CONFLICT, Field.REALLOCATION);
    }
    Refusal lost = order instanceof Order.Settle next ? naming.whyNotAmend(open, next) : null;
    if (lost != null) {
      return new Result.Refused(lost, Field.COUNTERPARTY);
    }
    return open.hasLock() || isBound(open) ? refuse(Refusal.ATTEMPT_UNDER_WAY) : null;
  }

  private boolean isBound(InstructionRow row) {
    return row.hasListing() && naming.matching().isBound(row.slot());
  }

  private static Result refuse(Refusal reason) {
    return new Result.Refused(reason, Field.AMENDMENT);
  }

  /**
   * The old party ends with no outcome, and the new one has all of it but its terms. An amendment
   * can place a hold, but only a release lifts one.
   */
  InstructionRow replace(Command.Instruct request, Subtree sender, boolean needsApproval) {
    Order.Settle order = (Order.Settle) request.order();
    InstructionRow old = requireNonNull(table.find(request.client(), request.reference()));
    revocations.placeHolds(old);
    Order.Settle before = old.order();
    int original = before.amendment() == 0 ? Reallocation.firstContentOf(before) : old.original();
    HoldState hold = order.held() ? old.hold().heldBy(sender) : old.hold();
    Revision seen = order.remarks().priorityRevision();
    boolean setsPriority = seen.equals(Revision.ANY) || seen.equals(old.priorityRevision());
    Inheritance inheritance =
        new Inheritance(
            old.firstInstructedMillis(),
            setsPriority ? order.priority() : old.priority(),
            old.priorityRevision().next(),
            days.handOver(old));

    refusals.noteAmendment(request, before);
    // It may have said NPAR to a release that kept nothing of that.
    Order.Settle inherited =
        partials.predatesParts(old) && before.kind() == Kind.TRADE
            ? before.remarked(before.remarks().splitting(new PartRule(null, true)))
            : before;
    long age = old.hasListing() ? naming.bequeath(old, request) : Matching.NEW;
    departures.retire(old, false);
    driver.advance(old);
    return arrivals.startByName(
        request.with(order.amending(inherited)),
        needsApproval ? hold.awaitingApproval(sender) : hold,
        original,
        age,
        inheritance::giveTo);
  }

  private record Inheritance(
      long instructedMillis, int priority, Revision priorityRevision, EarlierVersions earlier) {
    void giveTo(InstructionRow row) {
      row.noteInstructed(instructedMillis);
      row.setPriority(priority);
      row.setPriorityRevision(priorityRevision);
      row.follow(earlier);
    }
  }
}
