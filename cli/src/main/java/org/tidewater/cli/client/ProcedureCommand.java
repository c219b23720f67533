package org.tidewater.cli.client;

import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Condition;

/**
 * A command that an operator may have to repeat in the steps after a loss. A profile from before
 * the loss works only until those have ended, so that an old script cannot undo later decisions.
 */
public abstract class ProcedureCommand extends LedgerCommand {
  /** Whether the runbook may ask for it now, with these options. */
  protected boolean isStepAfterLoss(Condition now) {
    return now.mendsLoss();
  }

  @Override
  protected final long epochFor(LedgerClient client, long ofProfile) {
    long ofBooks = epochOfBooks(client);
    if (ofBooks == ofProfile || isStepAfterLoss(client.operator().freshCondition().join())) {
      return ofBooks;
    }
    note(
        "this profile is from before a loss, so this command can only read. To change anything, write another with 'tidewater new-profile'");
    return ofProfile;
  }
}
