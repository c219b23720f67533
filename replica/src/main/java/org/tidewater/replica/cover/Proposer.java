package org.tidewater.replica.cover;

import org.tidewater.ledger.command.Command;

/** Logs one command in an entry of its own, which lets no time pass. */
public interface Proposer {
  /** Returns the entry's index. */
  long propose(Command command);
}
