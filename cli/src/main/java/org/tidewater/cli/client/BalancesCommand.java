package org.tidewater.cli.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Wire;
import org.tidewater.protocol.value.Tree;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "balances", description = "Reads fresh balances, rolled up at every level.")
public final class BalancesCommand extends LedgerCommand {
  private static final List<String> HEADINGS =
      List.of("ACCOUNT", "ASSET", "BALANCE", "LOCKED", "AVAILABLE");
  private static final int TEXT_COLUMNS = 2;

  @Parameters(
      arity = "0..1",
      paramLabel = "ACCOUNT",
      description = "An account, a group or @child (default: the whole ledger).")
  private @Nullable String account;

  @Option(names = "--asset", paramLabel = "CODE", description = "Only this ISIN or currency.")
  private @Nullable String asset;

  @Option(
      names = "--tree",
      paramLabel = "securities|cash",
      description = "Only this tree's assets.")
  private @Nullable Tree tree;

  @Option(
      names = "--levels",
      paramLabel = "0-5",
      description = "How many levels below it to list (default: ${DEFAULT-VALUE}).")
  private int levels = 5;

  @Option(
      names = "--as-it-stands",
      description = "Reads one replica's books without proving them fresh.")
  private boolean asItStands;

  @Override
  boolean run(LedgerClient client) {
    BalanceRequest fresh =
        BalanceRequest.TOTALS
            .withAccount(account)
            .withAsset(asset)
            .withTree(tree)
            .withLevels(levels)
            .withLimit(Wire.MAX_PAGE_SIZE);
    BalanceRequest request = asItStands ? fresh.asItStands() : fresh;
    String cursor = null;
    do {
      BalancePage page = client.balances(request.withCursor(cursor)).join();
      print(page, table(page));
      if (cursor != null && page.next() == null) {
        note("Each table is a snapshot of its own, so rows from different tables need not add up.");
      }
      cursor = page.next();
    } while (cursor != null);
    return true;
  }

  private String table(BalancePage page) {
    List<List<String>> rows = new ArrayList<>(List.of(HEADINGS));
    page.accounts()
        .forEach(row -> addRows(rows, row.account() + (row.leaf() ? "" : "/"), row.holdings()));
    if (page.next() == null) {
      addRows(rows, account == null ? "(total)" : "(total of " + account + ")", page.totals());
    }
    return Lines.table(rows, TEXT_COLUMNS)
        + (asItStands ? "\nThese are the books as they stand, and may be behind." : "");
  }

  private static void addRows(
      List<List<String>> rows, String name, List<BalancePage.Holding> holdings) {
    if (holdings.isEmpty()) {
      rows.add(List.of(name, "-", "", "", ""));
    }
    holdings.forEach(held ->
        rows.add(List.of(name, held.asset(), held.balance(), held.locked(), held.available())));
  }
}
