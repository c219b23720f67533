package org.tidewater.cli.client;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "pending",
    description = "Prints the open instructions for securities in ISO 20022, as a semt.018.")
public final class PendingCommand extends LedgerCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "ACCOUNT",
      description = "An account or a group (default: all that the credential may see).")
  private @Nullable String account;

  @Mixin private Freshness freshness = new Freshness();

  @Override
  protected void checkOptions() {
    refuseIdle("on a semt.018; 'instructions' prints JSON", "--json");
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    download(() -> client.snapshots().pending(account, freshness.consistency()), null);
    if (freshness.asItStands) {
      note(freshness.caveat().strip());
    }
    return true;
  }
}
