package org.tidewater.network.topology;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;

/** Ledgers that do not form a network. */
public final class TopologyException extends IllegalArgumentException {
  private final transient @Nullable LedgerName ledger;
  private final String field;

  TopologyException(@Nullable LedgerName ledger, String field, String message) {
    super(message);
    this.ledger = ledger;
    this.field = field;
  }

  /** The ledger at fault, if one is. */
  public @Nullable LedgerName ledger() {
    return ledger;
  }

  /** The column of ledgers.csv at fault. */
  public String field() {
    return field;
  }
}
