package org.tidewater.replica.log;

import org.tidewater.ledger.Snapshot;

/**
 * A ledger frozen at one position, and the log that follows it.
 *
 * @param state the ledger's snapshot at {@code tail.previous()}
 */
public record LedgerImage(Snapshot state, Lineage lineage, EntryRun tail) {
  public Position position() {
    return tail.previous();
  }

  /** Whether the state is known to include the entry that some log has at this position. */
  public boolean includes(Position entry) {
    return lineage.includes(position(), entry);
  }
}
