package org.tidewater.harness.check;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.harness.history.HistoryEntry.Call;
import org.tidewater.harness.history.HistoryEntry.Change;
import org.tidewater.harness.history.HistoryEntry.Credentialed;
import org.tidewater.harness.history.HistoryEntry.Presented;

/** Holds, settlement dates and credentials are obeyed. */
record ControlChecks(IndexedHistory facts, Verdict verdict) {
  /** The recorder's monotonic clock may drift this far from the ledgers' wall clock. */
  private static final long DRIFT = IndexedHistory.SECOND / 20;

  void run() {
    for (Operation party : facts.operations()) {
      if (party.instruction() != null && party.acknowledged() != IndexedHistory.NEVER) {
        staysHeld(party);
        if (party.notBefore() > 0) {
          verdict.check(
              Rule.WAITS_FOR_DATE,
              settledAt(party) >= party.notBefore() - DRIFT,
              "%s, and its date starts at %d",
              party,
              party.notBefore());
        }
      }
    }
    Map<String, List<Credentialed>> changes =
        facts.history().all(Credentialed.class).stream()
            .collect(Collectors.groupingBy(each -> each.call().ledger() + " " + each.name()));
    for (Presented use : facts.history().all(Presented.class)) {
      judge(use, changes.getOrDefault(use.call().ledger() + " " + use.name(), List.of()));
    }
  }

  /** The status "held" says that nothing is locked, so no attempt is left that could settle. */
  private void staysHeld(Operation party) {
    long released =
        party.calls(Change.RELEASE).mapToLong(Call::sent).min().orElse(IndexedHistory.NEVER);
    long held =
        party.startsHeld()
            ? 0
            : party.sightings.stream()
                .filter(seen -> seen.status() == InstructionStatus.HELD)
                .mapToLong(Operation.Sighting::at)
                .min()
                .orElse(IndexedHistory.NEVER);
    if (held >= released) {
      return;
    }
    verdict.check(
        Rule.HOLD_STOPS,
        settledAt(party) >= released,
        "%s was held with no lock, and its release was sent at %d",
        party,
        released);
    for (Operation.Sighting seen : party.sightings) {
      if (seen.asked() != null && seen.asked() > held && seen.at() < released) {
        // A LOCKED that crossed the withdrawal shows as a lock until its refusal is answered.
        verdict.check(
            Rule.HOLD_STOPS,
            seen.status() != InstructionStatus.PENDING && seen.status() != InstructionStatus.SHORT,
            "%s was held, and then %s",
            party,
            seen);
      }
    }
  }

  /** When either party first heard that it had settled. */
  private static long settledAt(Operation party) {
    return Stream.concat(Stream.of(party), Stream.ofNullable(party.counterparty()))
        .filter(Operation::isSettled)
        .mapToLong(Operation::told)
        .min()
        .orElse(IndexedHistory.NEVER);
  }

  private void judge(Presented use, List<Credentialed> changes) {
    Call call = use.call();
    ErrorCode code = call.error() == null ? null : call.error().code();
    if (code != null && RequestChecks.FROM_FAULTS.contains(code)) {
      return;
    }
    if (call.sent() > acknowledged(changes, true)) {
      // A replica that is behind may turn away an account outside the sub-tree for that alone.
      verdict.check(
          Rule.REVOKED_REFUSED,
          code == ErrorCode.UNAUTHENTICATED || (code == ErrorCode.FORBIDDEN && !use.inside()),
          "%s, after its revocation, got %s",
          use,
          code);
    } else if (call.sent() > acknowledged(changes, false)) {
      boolean mayBeRevoked =
          changes.stream().anyMatch(each -> each.revoke() && each.call().sent() < call.returned());
      verdict.check(
          Rule.SUBTREE_ONLY,
          code == (use.inside() ? null : ErrorCode.FORBIDDEN)
              || (mayBeRevoked && code == ErrorCode.UNAUTHENTICATED),
          "%s got %s",
          use,
          code);
    }
  }

  private static long acknowledged(List<Credentialed> changes, boolean revoke) {
    return changes.stream()
        .filter(each -> each.revoke() == revoke && each.call().error() == null)
        .mapToLong(each -> each.call().returned())
        .min()
        .orElse(IndexedHistory.NEVER);
  }
}
