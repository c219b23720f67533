package org.tidewater.api.client;

import io.netty.handler.codec.http.QueryStringEncoder;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Json;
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
    QueryStringEncoder query = new QueryStringEncoder("balances");
    add(query, "account", account);
    add(query, "asset", asset);
    add(query, "tree", tree == null ? null : Json.name(tree));
    add(query, "levels", levels);
    add(query, "cursor", cursor);
    add(query, "limit", limit);
    add(query, "consistency", Json.name(consistency));
    return query.toString();
  }

  private static void add(QueryStringEncoder query, String name, @Nullable Object value) {
    if (value != null) {
      query.addParam(name, value.toString());
    }
  }
}
