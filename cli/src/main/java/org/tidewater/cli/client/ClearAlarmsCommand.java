package org.tidewater.cli.client;

import java.util.Set;
import org.tidewater.api.client.LedgerClient;
import picocli.CommandLine.Command;

@Command(
    name = "clear-alarms",
    description = "As an operator: clears a ledger's alarms, which also ends a freeze.")
public final class ClearAlarmsCommand extends LedgerCommand {
  @Override
  boolean run(LedgerClient client) {
    Set<String> raised = client.status(false).join().alarms().keySet();
    print(
        client.clearAlarms().join(),
        raised.isEmpty() ? "no alarm was raised" : "cleared " + String.join(", ", raised));
    return true;
  }
}
