package org.tidewater.ledger.context;

import org.tidewater.ledger.command.Revision;

/**
 * Whether a file of instructions must state its totals. The ledger sees no file, and keeps this so
 * that all its replicas read files alike.
 */
public record TotalsRule(boolean required, Revision revision) {
  static final TotalsRule NEVER_SET = new TotalsRule(false, Revision.FIRST);
}
