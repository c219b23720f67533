package org.tidewater.cli.client;

/**
 * A command that sets a ledger up or mends it, and instructs nothing. It acts on the books as they
 * are when it starts, so it works with a profile from before a loss.
 */
public abstract class ProcedureCommand extends LedgerCommand {
  @Override
  protected final boolean worksInAnyEpoch() {
    return true;
  }
}
