package org.tidewater.api.client;

import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Wire;
import org.tidewater.protocol.value.Tree;

/**
 * Asks for one page of balances. Start from {@link #TOTALS}.
 *
 * @param account the account or group to read, or null for the whole ledger
 * @param levels how many levels below it to list, from 0 to 5
 * @param cursor the previous page's {@link BalancePage#next}
 */
public record BalanceRequest(
    @Nullable String account,
    @Nullable String asset,
    @Nullable Tree tree,
    int levels,
    @Nullable String cursor,
    int limit,
    Consistency consistency) {

  /** A fresh read of the whole ledger's totals, listing no account. */
  public static final BalanceRequest TOTALS =
      new BalanceRequest(null, null, null, 0, null, Wire.DEFAULT_PAGE_SIZE, Consistency.FRESH);

  public BalanceRequest withAccount(@Nullable String account) {
    return new BalanceRequest(account, asset, tree, levels, cursor, limit, consistency);
  }

  public BalanceRequest withAsset(@Nullable String asset) {
    return new BalanceRequest(account, asset, tree, levels, cursor, limit, consistency);
  }

  public BalanceRequest withTree(@Nullable Tree tree) {
    return new BalanceRequest(account, asset, tree, levels, cursor, limit, consistency);
  }

  public BalanceRequest withLevels(int levels) {
    return new BalanceRequest(account, asset, tree, levels, cursor, limit, consistency);
  }

  public BalanceRequest withCursor(@Nullable String cursor) {
    return new BalanceRequest(account, asset, tree, levels, cursor, limit, consistency);
  }

  public BalanceRequest withLimit(int limit) {
    return new BalanceRequest(account, asset, tree, levels, cursor, limit, consistency);
  }

  public BalanceRequest asItStands() {
    return new BalanceRequest(
        account, asset, tree, levels, cursor, limit, Consistency.AS_IT_STANDS);
  }

  String path() {
    return query("balances").with("levels", levels).toString();
  }

  Query query(String path) {
    return unpaged(path).with("cursor", cursor).with("limit", limit);
  }

  Query unpaged(String path) {
    return new Query(path)
        .with("account", account)
        .with("asset", asset)
        .with("tree", tree)
        .with("consistency", consistency);
  }

  /** A fresh read may wait for other ledgers, so it keeps off the connection of quick ones. */
  Session.Lane lane() {
    return consistency == Consistency.FRESH ? Session.Lane.BALANCES : Session.Lane.LOOKUPS;
  }
}
