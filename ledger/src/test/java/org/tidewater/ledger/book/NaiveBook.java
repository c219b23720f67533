package org.tidewater.ledger.book;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.view.AssetBand;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;

/** What a book means, with no thought for its cost. */
final class NaiveBook {
  final NavigableMap<AccountPath, Map<Asset, Balances.Holding>> accounts = new TreeMap<>();

  Refusal open(AccountPath path) {
    if (accounts.keySet().stream().anyMatch(other -> !other.equals(path) && path.contains(other))) {
      return Refusal.NOT_A_LEAF;
    }
    if (accounts.keySet().stream().anyMatch(other -> !other.equals(path) && other.contains(path))) {
      return Refusal.UNDER_A_LEAF;
    }
    accounts.putIfAbsent(path, new TreeMap<>());
    return null;
  }

  Balances.Holding holding(AccountPath path, Asset asset) {
    return accounts.get(path).getOrDefault(asset, nothing(asset));
  }

  void change(AccountPath path, Asset asset, long balance, long locked, long in, long out) {
    Balances.Holding old = holding(path, asset);
    Balances.Holding now =
        new Balances.Holding(
            asset,
            new Amount(old.balance().units() + balance),
            new Amount(old.locked().units() + locked),
            old.expected().add(BigInteger.valueOf(in)),
            old.promised().add(BigInteger.valueOf(out)),
            0);
    accounts.get(path).compute(asset, (_, _) -> now.equals(nothing(asset)) ? null : now);
  }

  Balances.Page read(BalanceQuery query) {
    Map<Asset, Balances.Holding> totals = new TreeMap<>();
    Map<AccountPath, Map<Asset, Balances.Holding>> sums = new TreeMap<>();
    AccountPath top = query.account();
    int topDepth = top == null ? 0 : top.depth();
    accounts.forEach((leaf, held) -> {
      if (top == null || top.contains(leaf)) {
        add(totals, held, query);
        for (AccountPath path = leaf; path != null; path = path.parent()) {
          if (path.depth() > topDepth && path.depth() <= topDepth + query.levels()) {
            add(sums.computeIfAbsent(path, _ -> new TreeMap<>()), held, query);
          }
        }
      }
    });
    List<Balances.Row> rows = new ArrayList<>();
    sums.forEach((path, sum) ->
        rows.add(new Balances.Row(path, accounts.containsKey(path), List.copyOf(sum.values()), 0)));
    return new Balances.Page(List.copyOf(totals.values()), rows, Map.of(), null, AssetBand.ALL);
  }

  private static void add(
      Map<Asset, Balances.Holding> sum, Map<Asset, Balances.Holding> held, BalanceQuery query) {
    held.values().stream()
        .filter(holding -> query.covers(holding.asset()))
        .forEach(holding -> sum.merge(holding.asset(), holding, NaiveBook::plus));
  }

  private static Balances.Holding plus(Balances.Holding one, Balances.Holding other) {
    return new Balances.Holding(
        one.asset(),
        one.balance().plus(other.balance()),
        one.locked().plus(other.locked()),
        one.expected().add(other.expected()),
        one.promised().add(other.promised()),
        0);
  }

  private static Balances.Holding nothing(Asset asset) {
    return new Balances.Holding(asset, Amount.ZERO, Amount.ZERO, 0);
  }
}
