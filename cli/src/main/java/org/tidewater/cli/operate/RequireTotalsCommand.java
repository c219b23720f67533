package org.tidewater.cli.operate;

import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Condition;
import org.tidewater.cli.client.ProcedureCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "require-totals",
    description = {
      "Has a ledger refuse any file of instructions that has no control total.",
      "Needs an operator's credential."
    })
public final class RequireTotalsCommand extends ProcedureCommand {
  @Option(names = "--off", description = "Takes such files again.")
  private boolean off;

  @Override
  protected boolean isStepAfterLoss(Condition now) {
    return !off && now.mendsLoss();
  }

  @Override
  protected boolean run(LedgerClient client) {
    print(
        client.operator().requireTotals(!off).join(),
        off ? "a file needs no control total" : "every file needs a control total");
    return true;
  }
}
