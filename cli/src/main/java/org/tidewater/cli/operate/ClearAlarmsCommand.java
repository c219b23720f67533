package org.tidewater.cli.operate;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Done;
import org.tidewater.api.text.Remedies;
import org.tidewater.cli.client.ProcedureCommand;
import picocli.CommandLine.Command;

@Command(
    name = "clear-alarms",
    description = {
      "Clears a ledger's alarms, which also ends a freeze.",
      "Needs an operator's credential."
    })
public final class ClearAlarmsCommand extends ProcedureCommand {
  @Override
  protected boolean run(LedgerClient client) {
    Set<String> raised = new TreeSet<>(client.operator().clearAlarms().join());
    List<String> standing =
        raised.stream().filter(alarm -> !Remedies.explain(alarm).equals(alarm)).toList();
    standing.forEach(raised::remove);
    standing.forEach(
        alarm -> note("this alarm ends only with its cause: " + Remedies.explain(alarm)));
    print(
        new Done(true),
        raised.isEmpty()
            ? (standing.isEmpty() ? "no alarm was raised" : "no other was raised")
            : "cleared " + String.join(", ", raised));
    return true;
  }
}
