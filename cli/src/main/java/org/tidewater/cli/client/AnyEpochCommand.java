package org.tidewater.cli.client;

import org.tidewater.api.client.LedgerClient;

/**
 * A command that restricts or makes room. It may be needed in a hurry, so it works with a profile
 * from before a loss.
 */
public abstract class AnyEpochCommand extends LedgerCommand {
  @Override
  protected final long epochFor(LedgerClient client, long ofProfile) {
    return epochOfBooks(client);
  }
}
