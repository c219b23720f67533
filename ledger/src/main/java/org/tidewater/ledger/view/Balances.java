package org.tidewater.ledger.view;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;

/** The answer to a {@link BalanceQuery}. */
public sealed interface Balances {
  /**
   * One snapshot of the ledger.
   *
   * @param totals the sum over all that was asked for; for the whole ledger, its omnibus
   * @param parentPositions for each tree with a parent, how many of its messages are applied
   * @param next the cursor of the next page, or null on the last of its band
   */
  record Page(
      List<Holding> totals,
      List<Row> accounts,
      Map<Tree, Long> parentPositions,
      @Nullable AccountPath next,
      AssetBand band)
      implements Balances {}

  /** A page that may lack a settlement which is held or in suspense. */
  record InDoubt(Page page) implements Balances {}

  /** The account is unknown, or the ledger is frozen. */
  record Refused(Refusal reason) implements Balances {}

  /**
   * One account, rolled up if it is a group.
   *
   * @param linkPosition for a child's omnibus, how many messages that child has been sent; else 0
   */
  record Row(AccountPath account, boolean leaf, List<Holding> holdings, long linkPosition) {}

  /**
   * One asset's figures.
   *
   * @param balance settled, including what is locked
   * @param expected what open instructions are still to receive, in units. It can pass 63 bits.
   * @param promised what they are still to pay, locked or not, likewise
   * @param since in a child's omnibus, the link position of the last SETTLED that changed it; else
   *     0
   */
  record Holding(
      Asset asset,
      Amount balance,
      Amount locked,
      BigInteger expected,
      BigInteger promised,
      long since) {
    /** With no open instruction. */
    public Holding(Asset asset, Amount balance, Amount locked, long since) {
      this(asset, balance, locked, BigInteger.ZERO, BigInteger.ZERO, since);
    }
  }
}
