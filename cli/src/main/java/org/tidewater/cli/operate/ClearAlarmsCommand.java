package org.tidewater.cli.operate;

import java.util.Set;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Done;
import org.tidewater.cli.client.LedgerCommand;
import picocli.CommandLine.Command;

@Command(
    name = "clear-alarms",
    description = {
      "Clears a ledger's alarms, which also ends a freeze.",
      "Needs an operator's credential."
    })
public final class ClearAlarmsCommand extends LedgerCommand {
  @Override
  protected boolean run(LedgerClient client) {
    Set<String> raised = client.operator().clearAlarms().join();
    print(
        new Done(true),
        raised.isEmpty() ? "no alarm was raised" : "cleared " + String.join(", ", raised));
    return true;
  }
}
