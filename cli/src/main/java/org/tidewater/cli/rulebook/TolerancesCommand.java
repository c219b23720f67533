package org.tidewater.cli.rulebook;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.CashTolerance;
import org.tidewater.cli.client.DocumentText;
import org.tidewater.cli.client.ProcedureCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "tolerances",
    description = {
      "Shows by how much two sides' amounts may differ, and still match.",
      "At the depository, an operator sets that for every ledger."
    })
public final class TolerancesCommand extends ProcedureCommand {
  @Option(
      names = "--set",
      paramLabel = "CURRENCY=SMALL[,LARGE,ABOVE]",
      description = "Such as JPY=300,4000,15000000. Other currencies stay as they are.")
  private Map<String, String> changes = new TreeMap<>();

  @Override
  protected boolean run(LedgerClient client) {
    CashTolerance.Current current = client.rulebook().tolerances().join();
    if (!changes.isEmpty()) {
      Map<String, CashTolerance> all = new TreeMap<>();
      current.tolerances().forEach(one -> all.put(one.currency(), one));
      changes.forEach((currency, figures) -> all.put(currency, parse(currency, figures)));
      client.rulebook().publishTolerances(List.copyOf(all.values()), current.edition()).join();
      current = client.rulebook().tolerances().join();
    }
    List<List<String>> rows = new ArrayList<>();
    current
        .tolerances()
        .forEach(
            one -> rows.add(List.of(one.currency(), one.small(), one.large(), one.largeAbove())));
    rows.add(List.of(rows.isEmpty() ? "any" : "any other", "2", "25", "100000"));
    print(current, DocumentText.table(List.of("CURRENCY", "SMALL", "LARGE", "ABOVE"), rows, 1));
    return true;
  }

  private CashTolerance parse(String currency, String text) {
    String[] figures = text.split(",", -1);
    require(
        figures.length == 1 || figures.length == 3,
        "--set takes one figure or three, with no commas within them");
    return figures.length == 1
        ? new CashTolerance(currency, text, text, "0")
        : new CashTolerance(currency, figures[0], figures[1], figures[2]);
  }
}
