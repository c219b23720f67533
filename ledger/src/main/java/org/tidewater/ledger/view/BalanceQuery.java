package org.tidewater.ledger.view;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;

/**
 * Asks for one page of balances.
 *
 * @param account the account or group to read, or null for the whole ledger
 * @param tree only this tree's assets, or null for both; an {@code asset} implies its tree
 * @param asset only this asset, or null for all
 * @param levels how many levels below {@code account} to list, from 0 to 5
 * @param after the previous page's {@link Balances.Page#next}
 * @param limit a page ends with the account that brings it to this many accounts and holdings
 * @param pagesAtOnce how many pages are read together. They share a bound on the accounts summed,
 *     and one that reaches its share ends early.
 * @param evenInDoubt whether it is answered though a settlement in suspense may belong to it
 */
public record BalanceQuery(
    @Nullable AccountPath account,
    @Nullable Tree tree,
    @Nullable Asset asset,
    int levels,
    @Nullable AccountPath after,
    int limit,
    int pagesAtOnce,
    AssetBand band,
    boolean evenInDoubt) {
  public BalanceQuery(
      @Nullable AccountPath account,
      @Nullable Tree tree,
      @Nullable Asset asset,
      int levels,
      @Nullable AccountPath after,
      int limit) {
    this(account, tree, asset, levels, after, limit, 1, AssetBand.ALL, false);
  }

  public BalanceQuery within(AssetBand other) {
    return new BalanceQuery(
        account, tree, asset, levels, after, limit, pagesAtOnce, other, evenInDoubt);
  }

  public BalanceQuery asItStands() {
    return new BalanceQuery(account, tree, asset, levels, after, limit, pagesAtOnce, band, true);
  }

  /** Whether a fresh answer depends on settlements in this tree. */
  public boolean touches(Tree candidate) {
    return (tree == null || tree == candidate) && (asset == null || asset.tree() == candidate);
  }

  public boolean covers(Asset candidate) {
    return touches(candidate.tree())
        && (asset == null || asset.equals(candidate))
        && band.covers(candidate);
  }
}
