package org.tidewater.harness.check;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Receipt;
import org.tidewater.harness.history.HistoryEntry.Change;
import org.tidewater.harness.history.HistoryEntry.Controlled;
import org.tidewater.harness.history.HistoryEntry.Queried;
import org.tidewater.harness.history.HistoryEntry.Request;
import org.tidewater.harness.history.HistoryEntry.Submitted;
import org.tidewater.harness.history.SentOrder;

/** What a client may conclude from each answer to a write or a look-up. */
record RequestChecks(IndexedHistory facts, Verdict verdict) {
  static final Set<ErrorCode> FROM_FAULTS =
      EnumSet.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.NOT_FRESH,
          ErrorCode.OVERLOADED,
          ErrorCode.UNKNOWN_OUTCOME);

  void run() {
    for (Operation operation : facts.operations()) {
      resends(operation);
      refusals(operation);
      if (operation.acknowledged() != IndexedHistory.NEVER) {
        survives(operation);
      }
    }
    for (Request request : facts.history().all(Request.class)) {
      ApiError error = request.call().error();
      if (error != null) {
        verdict.check(
            Rule.ERRORS_HAVE_CAUSE,
            FROM_FAULTS.contains(error.code()) || explains(request, error.code()),
            "%s answered %s",
            request.call(),
            error);
      }
    }
  }

  private void resends(Operation operation) {
    int creations = 0;
    for (Submitted sent : operation.submissions) {
      Receipt receipt = sent.receipt();
      boolean known = sent.call().sent() > operation.acknowledged();
      if (!sent.order().equals(operation.order())) {
        verdict.check(
            Rule.CONFLICT_REFUSED,
            receipt == null && (isError(sent, ErrorCode.REFERENCE_CONFLICT) || metFault(sent)),
            "other content for %s got %s",
            operation,
            receipt == null ? sent.call().error() : receipt);
      } else if (operation.submissions.size() > 1 && (receipt != null || known)) {
        boolean created = receipt != null && receipt.created();
        creations += created ? 1 : 0;
        verdict.check(
            Rule.IDEMPOTENT,
            receipt == null
                ? metFault(sent)
                : !(created && (known || creations > 1)) && operation.issuedTickets().size() <= 1,
            "a resend of %s to %s got %s",
            operation,
            sent.call(),
            receipt == null ? sent.call().error() : receipt);
      }
    }
  }

  private void refusals(Operation operation) {
    if (operation.submissions.stream()
        .allMatch(sent -> sent.receipt() == null && !isError(sent, ErrorCode.UNKNOWN_OUTCOME))) {
      verdict.check(
          Rule.REFUSAL_CHANGES_NOTHING,
          operation.sightings.isEmpty(),
          "%s exists, though it was refused each time",
          operation);
    }
  }

  private void survives(Operation operation) {
    verdict.check(
        Rule.ACKNOWLEDGED_SURVIVES,
        operation.sightings.stream().anyMatch(sighting -> sighting.asked() == null),
        "%s was acknowledged, but no event ends it",
        operation);
    long cancelled =
        operation.queries.stream()
            .filter(query -> query.cancel() && query.state() != null)
            .mapToLong(query -> query.call().returned())
            .min()
            .orElse(IndexedHistory.NEVER);
    for (Queried query : operation.queries) {
      InstructionState state = query.state();
      if (query.call().sent() > operation.acknowledged() && !metFault(query)) {
        verdict.check(
            Rule.ACKNOWLEDGED_SURVIVES,
            state != null
                && Set.copyOf(postings(state)).equals(Set.copyOf(operation.postings()))
                && (query.call().sent() < cancelled
                    || state.cancelRequested()
                    || state.status().isFinal()),
            "%s was acknowledged, and then %s answered %s",
            operation,
            query.call(),
            state == null ? query.call().error() : state);
      }
    }
  }

  private static List<Posting> postings(InstructionState state) {
    if (state.instruction() != null) {
      return Posting.of(new SentOrder.Instruct(state.instruction()));
    } else if (state.move() != null) {
      return Posting.of(new SentOrder.Move(state.move()));
    } else if (state.issue() != null) {
      return Posting.of(new SentOrder.Issue(state.issue()));
    }
    return state.redemption() == null
        ? List.of()
        : Posting.of(new SentOrder.Redeem(state.redemption()));
  }

  /** Whether an unknown reference or a conflict is deserved is for the rules above to say. */
  private boolean explains(Request request, ErrorCode code) {
    if (request instanceof Controlled control) {
      // Only a hold that was given up on can land between a release's look-up and its write.
      return code == ErrorCode.REVISION_CONFLICT
          && control.change() == Change.RELEASE
          && facts.find(control.call().ledger(), control.reference()).stream()
              .flatMap(operation -> operation.calls(Change.HOLD))
              .filter(hold -> hold.sent() < control.call().returned())
              .anyMatch(
                  hold -> hold.error() != null && hold.error().code() == ErrorCode.UNKNOWN_OUTCOME);
    }
    if (!(request instanceof Submitted sent)) {
      return request instanceof Queried && code == ErrorCode.UNKNOWN_REFERENCE;
    }
    Operation operation = facts.find(sent.call().ledger(), sent.order().reference()).orElseThrow();
    if (!sent.order().equals(operation.order())) {
      return code == ErrorCode.REFERENCE_CONFLICT;
    }
    return operation.instruction() == null
        ? code == ErrorCode.INSUFFICIENT_BALANCE
        : code == ErrorCode.DEADLINE_TOO_NEAR
            && DeadlineChecks.isNear(sent.call().returned(), operation.deadline());
  }

  private static boolean metFault(Request request) {
    ApiError error = request.call().error();
    return error != null && FROM_FAULTS.contains(error.code());
  }

  private static boolean isError(Request request, ErrorCode code) {
    ApiError error = request.call().error();
    return error != null && error.code() == code;
  }
}
