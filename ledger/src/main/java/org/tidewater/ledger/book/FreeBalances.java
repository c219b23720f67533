package org.tidewater.ledger.book;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Asset;

/** What accounts have that is not locked, for one read. Each account is checked for damage once. */
public final class FreeBalances {
  private final Accounts accounts;
  private final Map<AccountPath, long[]> checked = new TreeMap<>();

  FreeBalances(Accounts accounts) {
    this.accounts = accounts;
  }

  public long of(AccountPath leaf, Asset asset) {
    return accounts.figures.available(checked.computeIfAbsent(leaf, this::check), asset);
  }

  /** Whether every account has its share, locked or not. */
  public boolean covers(Split leg) {
    long key = Figure.HELD.of(leg.asset());
    return leg.allocations().stream()
        .allMatch(share ->
            share.amount().units()
                <= accounts.figures.first(
                    checked.computeIfAbsent(share.account(), this::check), key));
  }

  /** By order of path, since frozen accounts have no index of names. */
  private long[] check(AccountPath leaf) {
    long[] table =
        accounts.holdings.held(accounts.order.accountsWithin(leaf).findFirst().orElseThrow());
    Figures.verify(table);
    return table;
  }
}
