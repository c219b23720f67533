package org.tidewater.harness.generate;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.tidewater.harness.workload.LongSums;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Catalogue;
import org.tidewater.network.holding.Holdings;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;

/** A workload in the making. Trades are drawn first, and holdings follow from what they need. */
final class WorkloadDraft {
  /** What is traded, and for how many cents. */
  record Lot(Asset isin, long quantity, long amount) {}

  /** When each party instructs, and the deadline. */
  record Timing(long sellerAtMillis, long buyerAtMillis, long deadlineMillis) {
    Timing withoutBuyer() {
      return new Timing(sellerAtMillis, Trade.ABSENT, deadlineMillis);
    }
  }

  private final Topology topology;
  private final Catalogue catalogue = new Catalogue();
  private final Holdings holdings = new Holdings(catalogue);
  private final Trades trades = new Trades(catalogue);
  private final BitSet opened = new BitSet();

  /** From a position's key to one more than its index in the holdings. */
  private final LongSums places = new LongSums();

  WorkloadDraft(Topology topology) {
    this.topology = topology;
  }

  /** Adds a trade, and funds neither party. */
  Trade trade(LedgerAccount seller, LedgerAccount buyer, Lot lot, Timing timing) {
    Trade trade =
        new Trade(
            "T" + (trades.size() + 1),
            timing.sellerAtMillis(),
            timing.buyerAtMillis(),
            seller,
            buyer,
            lot.isin(),
            lot.quantity(),
            Instruments.CURRENCY,
            lot.amount(),
            timing.deadlineMillis());
    trades.add(trade);
    return trade;
  }

  /** Adds a trade that can settle whatever the others do. */
  void fundedTrade(LedgerAccount seller, LedgerAccount buyer, Lot lot, Timing timing) {
    Trade trade = trade(seller, buyer, lot, timing);
    fundSeller(trade);
    fundBuyer(trade);
  }

  void fundSeller(Trade trade) {
    hold(trade.sellerShares(), trade.quantity());
  }

  void fundBuyer(Trade trade) {
    hold(trade.buyerCash(), trade.amount());
  }

  void hold(AssetPosition position, long amount) {
    hold(catalogue.key(position.account(), position.asset()), amount);
  }

  private void hold(long key, long amount) {
    int place = (int) places.get(key);
    if (place > 0) {
      holdings.increase(place - 1, amount);
    } else {
      holdings.add(key, amount);
      places.add(key, holdings.size());
      opened.set(Catalogue.accountNumber(key));
    }
  }

  boolean isOpen(LedgerAccount account) {
    int number = catalogue.find(account);
    return number >= 0 && opened.get(number);
  }

  Workload build() {
    boolean sorted = true;
    for (int index = 0; index < trades.size(); index++) {
      open(trades.sellerShares(index));
      open(trades.buyerCash(index));
      sorted &= index == 0 || trades.sellerAtMillis(index - 1) <= trades.sellerAtMillis(index);
    }
    return new Workload(topology, holdings, sorted ? trades : bySellersTime());
  }

  private void open(long key) {
    if (!opened.get(Catalogue.accountNumber(key))) {
      hold(key, 0);
    }
  }

  private Trades bySellersTime() {
    Trades sorted = new Trades(catalogue);
    for (int index : Trades.inOrder(IntStream.range(0, trades.size()), trades::sellerAtMillis)) {
      sorted.add(trades.get(index));
    }
    return sorted;
  }
}
