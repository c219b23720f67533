package org.tidewater.harness.check;

import org.tidewater.harness.history.History;

/** Applies every {@link Rule} to a history. */
public final class Checker {
  private Checker() {}

  public static Verdict judge(History history) {
    IndexedHistory facts = new IndexedHistory(history);
    Verdict verdict = new Verdict(new Activity(facts));
    new OutcomeChecks(facts, verdict).run();
    new DeadlineChecks(facts, verdict).run();
    new RequestChecks(facts, verdict).run();
    new EventChecks(facts, verdict).run();
    new SnapshotChecks(facts, verdict).run();
    new BalanceChecks(facts, verdict).run();
    new ReplicaChecks(facts, verdict).run();
    new PrivacyChecks(facts, verdict).run();
    new ControlChecks(facts, verdict).run();
    return verdict;
  }
}
