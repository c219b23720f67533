package org.tidewater.harness.check;

/** One thing that is promised, in a form that a history can contradict. */
public enum Rule {
  BOTH_OR_NEITHER("never one leg", "both parties settle, or neither does"),
  BOOKS_MATCH_OUTCOMES("never one leg", "final balances are exactly what settled"),
  OUTCOME_STANDS("never one leg", "an outcome never changes"),
  TOLD_BY_DEADLINE(
      "deadline", "told by the deadline, or within a descent of an outage of over 3 s"),
  FUNDED_SETTLES("deadline", "a funded trade with time to spare settles"),
  ENDS_FOR_CAUSE("deadline", "expired only near the deadline, cancelled only on request"),
  NOTHING_LEFT("deadline", "after healing nothing is locked or open, and no alarm is up"),
  ACKNOWLEDGED_SURVIVES("saved", "what was acknowledged is still there, unchanged"),
  CATCHES_UP_FIRST("saved", "a restarted replica catches up before it answers"),
  RECOVERS("saved", "every group recovers, and no process ends by itself"),
  ONE_LEADER("saved", "one leader in each term"),
  SAME_HASH("saved", "replicas at one log index hash the same"),
  CONSERVED("conservation", "each asset's total is what was issued less redeemed"),
  NEVER_NEGATIVE("conservation", "no balance is below zero or below its locks"),
  ROWS_ADD_UP("conservation", "each total and group equals the rows under it"),
  PARENT_AGREES("conservation", "each omnibus equals the parent's at the stated position"),
  FRESH_BALANCE("fresh reads", "a balance is within what settlements allow"),
  FRESH_JUST_AFTER("fresh reads", "exact, within a second of either party being told"),
  FRESH_STATUS("fresh reads", "look-ups, resends and event lists are never behind"),
  MARKERS_STAY_HOME("privacy", "account names and references stay in their ledger's files"),
  ONLY_NEIGHBOURS_NAMED("privacy", "no file, log or metric names a non-neighbour"),
  INTERNAL_STAYS_INSIDE("privacy", "an internal trade's hash stays in the institution"),
  OTHER_CLIENTS_REFUSED("privacy", "a client of one ledger is refused by every other"),
  STRANGERS_REFUSED("privacy", "a ledger is admitted only by neighbours, and as itself"),
  TOKENS_NOT_KEPT("privacy", "no file, log or metric holds an issued token"),
  HOLD_STOPS("control", "what is held with no lock does not settle before its release"),
  WAITS_FOR_DATE("control", "nothing settles before its settlement date"),
  SUBTREE_ONLY("control", "an issued token works inside its sub-tree, and only there"),
  REVOKED_REFUSED("control", "a revoked token is refused at every replica"),
  IDEMPOTENT("clients", "a resend creates nothing and gets the same ticket"),
  CONFLICT_REFUSED("clients", "other content under a used reference is refused"),
  REFUSAL_CHANGES_NOTHING("clients", "a refused write leaves no trace"),
  ERRORS_HAVE_CAUSE("clients", "every error is one that the request or a fault explains"),
  EVENTS_GAPLESS("clients", "events run from 1 with no gap or repeat"),
  EVENTS_AGREE("clients", "every replica gives the same events");

  private final String promise;
  private final String statement;

  Rule(String promise, String statement) {
    this.promise = promise;
    this.statement = statement;
  }

  public String promise() {
    return promise;
  }

  public String statement() {
    return statement;
  }
}
