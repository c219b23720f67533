package org.tidewater.cli.client;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.BalancePage;
import org.tidewater.files.iso.Aliases;

/** Gives the account of an alias. It lists a ledger's accounts only once it is asked. */
final class AliasBook implements UnaryOperator<String> {
  private final LedgerClient client;
  private @Nullable Map<String, String> accounts;

  AliasBook(LedgerClient client) {
    this.client = client;
  }

  @Override
  public String apply(String alias) {
    if (accounts == null) {
      accounts =
          accountsOf(client, null).stream()
              .map(BalancePage.Account::account)
              .collect(toMap(Aliases::of, path -> path));
    }
    String account = accounts.get(alias);
    if (account == null) {
      throw new IllegalArgumentException("no open account has this alias; give its path");
    }
    return account;
  }

  /** As they stand, so that no parent is asked. */
  static List<BalancePage.Account> accountsOf(LedgerClient client, @Nullable String asset) {
    try {
      BalanceRequest every = BalanceRequest.TOTALS.withLevels(5).withAsset(asset).asItStands();
      return client.snapshots().balances(every).accounts();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
