package org.tidewater.cli.client;

import org.tidewater.api.client.LedgerClient;

/**
 * A command that an operator may have to repeat in the steps after a loss. A profile from before
 * the loss works only until those have ended, so that an old script cannot undo later decisions.
 */
public abstract class ProcedureCommand extends LedgerCommand {
  /** False with options that lift a safeguard, which no step asks for. */
  protected boolean isStepAfterLoss() {
    return true;
  }

  @Override
  protected final long epochFor(LedgerClient client, long ofProfile) {
    long ofBooks = epochOfBooks(client);
    if (ofBooks == ofProfile || (isStepAfterLoss() && isMendingLoss(client))) {
      return ofBooks;
    }
    note(
        "this profile is from before a loss, so this command can only read. To change anything, write another with 'tidewater new-profile'");
    return ofProfile;
  }

  static boolean isMendingLoss(LedgerClient client) {
    return client.operator().freshCondition().join().mendsLoss();
  }
}
