package org.tidewater.api.json;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.Decimals;

/**
 * One snapshot of one ledger.
 *
 * @param totals the sum over all that was asked for; for the whole ledger, its omnibus
 * @param parentPositions for each tree with a parent, how many of that parent's messages are booked
 * @param next the cursor of the next page, absent on the last
 * @param inDoubt only in a read as it stands, after a rebuild: a settlement that is held or in
 *     suspense may belong to these accounts. Their sum may then differ from the omnibus, so the
 *     parents' positions are left out
 */
public record BalancePage(
    Consistency consistency,
    List<Holding> totals,
    List<Account> accounts,
    Positions parentPositions,
    @Nullable String next,
    @Nullable Boolean inDoubt) {

  public BalancePage(
      Consistency consistency,
      List<Holding> totals,
      List<Account> accounts,
      Positions parentPositions,
      @Nullable String next) {
    this(consistency, totals, accounts, parentPositions, next, null);
  }

  public BalancePage markedInDoubt() {
    return new BalancePage(consistency, totals, accounts, new Positions(null, null), next, true);
  }

  /**
   * One account, rolled up if it is not a leaf. A child's omnibus is {@code @child}.
   *
   * @param linkPosition for a child's omnibus, how many messages that child has been sent
   */
  public record Account(
      String account, boolean leaf, List<Holding> holdings, @Nullable Long linkPosition) {}

  /**
   * One asset's figures.
   *
   * @param balance settled, including what is locked
   * @param expected what this ledger's open instructions are still to receive
   * @param promised what they are still to pay, locked or not
   * @param since in a child's omnibus, the link position of the last settlement that changed it
   */
  public record Holding(
      String asset,
      String balance,
      String locked,
      String available,
      String expected,
      String promised,
      @Nullable Long since) {
    public long balanceUnits() {
      return Decimals.parse(Decimals.assetAsWritten(asset, balance), balance).units();
    }

    public long lockedUnits() {
      return Decimals.parse(Decimals.assetAsWritten(asset, locked), locked).units();
    }
  }

  /** A link position in each tree. */
  public record Positions(@Nullable Long securities, @Nullable Long cash) {}
}
