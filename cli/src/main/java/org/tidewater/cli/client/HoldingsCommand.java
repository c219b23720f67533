package org.tidewater.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "holdings", description = "Prints fresh holdings in ISO 20022, as a semt.002.")
public final class HoldingsCommand extends LedgerCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "ACCOUNT",
      description = "An account, a group or @child (default: all that the credential may see).")
  private @Nullable String account;

  @Override
  protected void checkOptions() {
    refuseIdle("on a semt.002; 'balances' prints JSON", "--json");
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    try (InputStream statement = client.snapshots().holdings(account).join()) {
      new InputStreamReader(statement, StandardCharsets.UTF_8).transferTo(out());
    }
    return true;
  }
}
