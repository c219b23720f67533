package org.tidewater.cli.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.files.iso.Aliases;

/** Gives the account of an alias. It lists a ledger's accounts only once it is asked. */
final class AliasBook implements UnaryOperator<String> {
  /** Asks no parent, since no settlement opens an account. */
  static final BalanceRequest EVERY_ACCOUNT = BalanceRequest.TOTALS.withLevels(5).asItStands();

  private final LedgerClient client;
  private @Nullable Map<String, String> accounts;

  AliasBook(LedgerClient client) {
    this.client = client;
  }

  @Override
  public String apply(String alias) {
    if (accounts == null) {
      accounts = list();
    }
    String account = accounts.get(alias);
    if (account == null) {
      throw new IllegalArgumentException("no open account has this alias; give its path");
    }
    return account;
  }

  private Map<String, String> list() {
    Map<String, String> all = new HashMap<>();
    try {
      for (var one : client.snapshots().balances(EVERY_ACCOUNT).accounts()) {
        all.put(Aliases.of(one.account()), one.account());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return all;
  }
}
