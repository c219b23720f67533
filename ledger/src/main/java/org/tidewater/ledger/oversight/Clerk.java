package org.tidewater.ledger.oversight;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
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

  /** Makes this the answer to every copy of a move, or of a request for a credential or a card. */
  void refuseForGood(Command.Request request, Result.Refused answer);

  /** Whether this reference has been accepted or refused. */
  boolean hasAnswered(ClientId client, Reference reference);

  /** Shows on an open instruction that it is approved, and {@code lifts} its hold. */
  Result markApproved(ClientId client, Reference reference, boolean lifts);

  /** Shows on an open instruction that it was rejected. */
  void markRejected(ClientId client, Reference reference);

  /** For a control that is refused because its pool is not complete. */
  void noteEarly(Control control);

  /** Puts the revisions of a block that has just opened past any that those named. */
  void outrunEarlyControls(ClientId client, Reference reference);

  @Nullable Instruction lookUpBriefly(ClientId client, Reference reference);
}
