package org.tidewater.cli.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.BalancePage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "balances", description = "Reads fresh balances, rolled up at every level.")
public final class BalancesCommand extends BookCommand {
  private static final List<String> HEADINGS =
      List.of("ACCOUNT", "ASSET", "BALANCE", "LOCKED", "AVAILABLE", "EXPECTED", "PROMISED");
  private static final int TEXT_COLUMNS = 2;

  @Option(
      names = "--levels",
      paramLabel = "0-5",
      description = "How many levels below it to list (default: ${DEFAULT-VALUE}).")
  private int levels = 5;

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    BalancePage all = client.snapshots().balances(request().withLevels(levels));
    print(all, table(all));
    return true;
  }

  private String table(BalancePage page) {
    List<List<String>> rows = new ArrayList<>();
    page.accounts()
        .forEach(row -> addRows(rows, row.account() + (row.leaf() ? "" : "/"), row.holdings()));
    addRows(rows, account == null ? "(total)" : "(total of " + account + ")", page.totals());
    return DocumentText.table(HEADINGS, rows, TEXT_COLUMNS)
        + caveat()
        + (page.inDoubt() == null
            ? ""
            : "\nThese figures may lack a settlement that is held or in suspense.");
  }

  private static void addRows(
      List<List<String>> rows, String name, List<BalancePage.Holding> holdings) {
    if (holdings.isEmpty()) {
      rows.add(List.of(name, "-", "", "", "", "", ""));
    }
    holdings.forEach(held ->
        rows.add(
            List.of(
                name,
                held.asset(),
                held.balance(),
                held.locked(),
                held.available(),
                held.expected(),
                held.promised())));
  }
}
