package org.tidewater.cli.client;

import org.tidewater.api.client.LedgerClient;

/**
 * A command that restricts, makes room, or mends what a loss has left. It may be needed in a hurry,
 * or long after that loss, so it works with a profile from before it.
 */
public abstract class AnyEpochCommand extends LedgerCommand {
  @Override
  protected final long epochFor(LedgerClient client, long ofProfile) {
    return epochOfBooks(client);
  }
}
