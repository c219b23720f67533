package org.tidewater.cli.oversight;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.tidewater.ledger.command.ApprovalRule.OTHER;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.FourEyes;
import org.tidewater.cli.client.ProcedureCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "four-eyes",
    description = {
      "Shows or sets what needs a second person's approval.",
      "The options give the whole new rule. While one is on, new credentials, new cards and a change to it need a second operator."
    })
public final class FourEyesCommand extends ProcedureCommand {
  @Option(names = "--payments", description = "Transfers out, of cash or of securities.")
  private boolean payments;

  @Option(
      names = "--moves",
      description = "Moves, issues, redemptions, and internal instructions that give something.")
  private boolean moves;

  @Option(
      names = "--trades-above",
      paramLabel = "CURRENCY=AMOUNT",
      description = "Give it once for each currency. Every trade in any other then needs approval.")
  private Map<String, String> limits = new TreeMap<>();

  @Option(
      names = "--sales-above",
      paramLabel = "ISIN=QUANTITY",
      description =
          "Give it once for each ISIN, and as other=QUANTITY for the rest. An ISIN that it leaves out always needs approval. Without it, --trades-above holds a sale that fetches under half a unit of currency a share.")
  private Map<String, String> quantities = new TreeMap<>();

  @Option(names = "--on", description = "Only what every rule covers.")
  private boolean on;

  @Option(names = "--off", description = "Nothing.")
  private boolean off;

  @Override
  protected boolean isStepAfterLoss(Condition now) {
    return !off && now.mendsLoss();
  }

  @Override
  protected boolean run(LedgerClient client) {
    boolean wanted = on || payments || moves || !limits.isEmpty() || !quantities.isEmpty();
    require(!(wanted && off), "--off goes with no other choice");
    if (wanted || off) {
      client.approvals().setRule(new FourEyes(wanted, payments, moves, limits, quantities)).join();
    }
    FourEyes.Current current = client.approvals().rule().join();
    print(current, text(current.rule()));
    return true;
  }

  private static String text(FourEyes rule) {
    if (!rule.on()) {
      return "Nothing needs a second person.";
    }
    StringBuilder text = new StringBuilder("A second person must approve ");
    text.append(requireNonNull(rule.payments()) ? "payments, " : "");
    text.append(requireNonNull(rule.moves()) ? "moves, " : "");
    requireNonNull(rule.tradesAbove())
        .forEach(
            (currency, amount) -> text.append("trades above %s %s, ".formatted(amount, currency)));
    Map<String, String> sales = requireNonNullElse(rule.salesAbove(), Map.of());
    sales.forEach((isin, most) ->
        text.append(
            "sales above %s of %s, "
                .formatted(most, isin.equals(OTHER) ? "any other ISIN" : isin)));
    if (!sales.containsKey(OTHER) && !(sales.isEmpty() && rule.tradesAbove().isEmpty())) {
      text.append(
          sales.isEmpty()
              ? "sales for under half a unit of currency a share, "
              : "every sale of any other ISIN, ");
    }
    return text + "new credentials, new cards and changes to this rule.";
  }
}
