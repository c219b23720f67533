package org.tidewater.harness.replay;

import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.network.holding.LedgerAccount;

/** One side of a trade. A replay numbers its instructions by trade and party. */
public enum TradeSide {
  SELLER,
  BUYER;

  public LedgerAccount account(Trade trade) {
    return this == SELLER ? trade.seller() : trade.buyer();
  }

  public boolean instructs(Trade trade) {
    return this == SELLER || trade.hasBuyer();
  }

  public long atMillis(Trade trade) {
    return this == SELLER ? trade.sellerAtMillis() : trade.buyerAtMillis();
  }

  /** {@link Trade#ABSENT} if it never instructs. */
  public long atMillis(Trades trades, int trade) {
    return this == SELLER ? trades.sellerAtMillis(trade) : trades.buyerAtMillis(trade);
  }

  public TradeSide other() {
    return this == SELLER ? BUYER : SELLER;
  }

  int instruction(int trade) {
    return 2 * trade + (this == SELLER ? 0 : 1);
  }

  static TradeSide of(int instruction) {
    return instruction % 2 == 0 ? SELLER : BUYER;
  }

  static int tradeOf(int instruction) {
    return instruction / 2;
  }
}
