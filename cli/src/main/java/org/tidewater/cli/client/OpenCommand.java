package org.tidewater.cli.client;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.ledger.command.AccountPath;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "open", description = "Opens leaf accounts. Opening one again changes nothing.")
public final class OpenCommand extends AnyEpochCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "ACCOUNT",
      description = "One to five segments, such as growth-fund/emea-desk.")
  private List<String> accounts = new ArrayList<>();

  /** A batch refuses its items one by one, which would not be told from a ledger that is full. */
  @Override
  protected void checkOptions() {
    for (String account : accounts) {
      try {
        var _ = new AccountPath(account);
      } catch (IllegalArgumentException e) {
        throw misuse(account + ": " + e.getMessage());
      }
    }
  }

  @Override
  protected boolean run(LedgerClient client) {
    List<ItemResult<OpenAccount>> results = client.open(accounts).join();
    for (int i = 0; i < results.size(); i++) {
      ApiError error = results.get(i).error();
      print(
          results.get(i),
          accounts.get(i)
              + "  "
              + (error == null ? "open" : DocumentText.verdict(error) + ": " + error));
    }
    return results.stream().allMatch(result -> result.error() == null);
  }
}
