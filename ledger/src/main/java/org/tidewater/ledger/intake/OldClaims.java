package org.tidewater.ledger.intake;

import java.util.Optional;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;

/** Recovery, as the requests that it may concern see it. */
public interface OldClaims {
  /** Answers a request from before a loss. */
  Result claim(Command.Claim claim);

  /** A new instruction must not repeat a settlement that nobody has claimed. */
  Optional<Result.Refused> checkNew(Command.Instruct request);

  /** The request as the ledger takes it, so that a rebuild would know its legs. */
  Command.Instruct marked(Command.Instruct request);
}
