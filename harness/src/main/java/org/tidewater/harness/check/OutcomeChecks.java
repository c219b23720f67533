package org.tidewater.harness.check;

import java.util.Objects;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.harness.history.HistoryEntry.Queried;

/** Both parties get one outcome, and it stands. */
record OutcomeChecks(IndexedHistory facts, Verdict verdict) {
  void run() {
    for (Operation operation : facts.operations()) {
      Operation.Sighting outcome = operation.outcome();
      if (outcome != null) {
        stands(operation, outcome);
        if (operation.instruction() != null) {
          bothOrNeither(operation, outcome.status());
          lookUpsKeepUp(operation);
        }
      }
    }
  }

  private void bothOrNeither(Operation party, InstructionStatus status) {
    Operation other = party.counterparty();
    boolean otherSettled = other != null && other.isSettled();
    boolean refunded = status == InstructionStatus.EXPIRED || status == InstructionStatus.CANCELLED;
    verdict.check(
        Rule.BOTH_OR_NEITHER,
        otherSettled ? party.isSettled() : refunded,
        "%s, but the other party is %s",
        party,
        other == null ? "absent" : other);
  }

  /** A cancel is answered from the ledger's own books, so only look-ups count. */
  private void lookUpsKeepUp(Operation party) {
    Operation other = party.counterparty();
    if (other == null || !other.isSettled()) {
      return;
    }
    for (Queried query : party.queries) {
      InstructionState state = query.state();
      if (!query.cancel() && state != null && query.call().sent() > other.told()) {
        verdict.check(
            Rule.FRESH_STATUS, state.status().isFinal(), "%s, and later %s", other, query);
      }
    }
  }

  private void stands(Operation operation, Operation.Sighting outcome) {
    for (Queried query : operation.queries) {
      InstructionState state = query.state();
      if (state != null && state.isDecided() && state.status().isFinal()) {
        verdict.check(
            Rule.OUTCOME_STANDS,
            state.status() == outcome.status(),
            "%s, after %s",
            operation,
            query);
      }
    }
    for (Operation.Sighting sighting : operation.sightings) {
      if (sighting.status().isFinal()) {
        verdict.check(
            Rule.OUTCOME_STANDS,
            sighting.status() == outcome.status()
                && Objects.equals(sighting.event(), outcome.event()),
            "%s as event %s, and later %s",
            operation,
            outcome.event(),
            sighting);
      }
      if (sighting.asked() != null && sighting.asked() > outcome.at()) {
        verdict.check(
            Rule.FRESH_STATUS,
            sighting.status().isFinal(),
            "%s, and later %s",
            operation,
            sighting);
      }
    }
  }
}
