package org.tidewater.harness.check;

import java.util.Objects;
import org.tidewater.api.json.InstructionStatus;

/** Both parties get one outcome, and it stands. */
record OutcomeChecks(Facts facts, Verdict verdict) {
  void run() {
    for (Operation operation : facts.operations()) {
      Operation.Sighting outcome = operation.outcome();
      if (outcome != null) {
        stands(operation, outcome);
        if (operation.instruction() != null) {
          bothOrNeither(operation, outcome.status());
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

  private void stands(Operation operation, Operation.Sighting outcome) {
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
