package org.tidewater.ledger.oversight;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;

/** The books, as {@link Oversight} needs them. */
public interface Clerk {
  /** {@code signer} is null for a credential from the server's own file. */
  Result carryOut(Command.Request request, @Nullable Grant signer);

  /** What an instruction would be told, or DONE if it would be new. */
  Result rehearse(Command.Request request, long nowMillis);

  @Nullable Instruction lookUpBriefly(ClientId client, Reference reference);
}
