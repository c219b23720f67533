package org.tidewater.harness.replay;

import org.tidewater.harness.workload.Trade;
import org.tidewater.network.holding.Account;

/** One side of a trade. A replay numbers its instructions by trade and party. */
public enum Party {
  SELLER,
  BUYER;

  public Account account(Trade trade) {
    return this == SELLER ? trade.seller() : trade.buyer();
  }

  public boolean instructs(Trade trade) {
    return this == SELLER || trade.hasBuyer();
  }

  public long atMillis(Trade trade) {
    return this == SELLER ? trade.sellerAtMillis() : trade.buyerAtMillis();
  }

  public Party other() {
    return this == SELLER ? BUYER : SELLER;
  }

  int instruction(int trade) {
    return 2 * trade + (this == SELLER ? 0 : 1);
  }

  static Party of(int instruction) {
    return instruction % 2 == 0 ? SELLER : BUYER;
  }

  static int tradeOf(int instruction) {
    return instruction / 2;
  }
}
