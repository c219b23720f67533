package org.tidewater.network.holding;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.protocol.value.Asset;

/** An opening balance in whole shares or cents. An amount of 0 just opens the account. */
public record Holding(LedgerAccount account, Asset asset, long amount) {
  public static List<Holding> listOf(Map<AssetPosition, Long> balances) {
    return balances.entrySet().stream()
        .map(entry ->
            new Holding(entry.getKey().account(), entry.getKey().asset(), entry.getValue()))
        .toList();
  }

  /** A new table of balances. Rows for one position add up. */
  public static Map<AssetPosition, Long> tableOf(List<Holding> holdings) {
    Map<AssetPosition, Long> balances = HashMap.newHashMap(holdings.size());
    holdings.forEach(holding -> balances.merge(holding.position(), holding.amount(), Long::sum));
    return balances;
  }

  public AssetPosition position() {
    return new AssetPosition(account, asset);
  }
}
