package org.tidewater.ledger;

import java.util.List;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;

/** A ledger as its log sees it. Only the code that applies committed entries holds one. */
public interface StateMachine extends LedgerReader {
  /** How often this replica has looked at an account. */
  long work();

  /** For entries that are yet to be applied here. Taking one changes no result. */
  Preparation preparation();

  /** Runs the timers that are due, then the command. An exception means a broken invariant. */
  Result apply(long timeMillis, Command command);

  /** The same for each in turn, and much faster than one at a time. */
  List<Result> applyAll(long timeMillis, List<Command> commands);
}
