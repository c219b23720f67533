package org.tidewater.ledger.corporate;

import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.HashLock;

/** The trades and transfers that a ledger instructs by itself. */
public interface OwnInstructions {
  ClientId CLIENT = new ClientId("corporate-actions");

  /** False, with nothing changed, while the ledger takes no new work. */
  boolean start(Command.Instruct request, HashLock hash);

  /** Whether one of them plays that part under this hash, and has no outcome yet. */
  boolean isOpen(HashLock hash, boolean holdsSecret);
}
