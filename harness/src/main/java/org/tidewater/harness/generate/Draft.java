package org.tidewater.harness.generate;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tidewater.harness.topology.Topology;
import org.tidewater.harness.workload.Account;
import org.tidewater.harness.workload.Holding;
import org.tidewater.harness.workload.Position;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.Asset;

/** A workload in the making. Trades are drawn first, and holdings follow from what they need. */
final class Draft {
  /** What is traded, and for how many cents. */
  record Lot(Asset isin, long quantity, long amount) {}

  /** When each party instructs, and the deadline. */
  record Timing(long sellerAtMillis, long buyerAtMillis, long deadlineMillis) {
    Timing withoutBuyer() {
      return new Timing(sellerAtMillis, Trade.ABSENT, deadlineMillis);
    }
  }

  private final Topology topology;
  private final Map<Position, Long> holdings = new LinkedHashMap<>();
  private final Set<Account> opened = new HashSet<>();
  private final List<Trade> trades = new ArrayList<>();

  Draft(Topology topology) {
    this.topology = topology;
  }

  /** Adds a trade, and funds neither party. */
  Trade trade(Account seller, Account buyer, Lot lot, Timing timing) {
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
  void fundedTrade(Account seller, Account buyer, Lot lot, Timing timing) {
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

  void hold(Position position, long amount) {
    holdings.merge(position, amount, Math::addExact);
    opened.add(position.account());
  }

  boolean isOpen(Account account) {
    return opened.contains(account);
  }

  Workload build() {
    for (Trade trade : trades) {
      for (Position position : List.of(trade.sellerShares(), trade.buyerCash())) {
        if (!isOpen(position.account())) {
          hold(position, 0);
        }
      }
    }
    trades.sort(comparingLong(Trade::sellerAtMillis));
    return new Workload(topology, Holding.listOf(holdings), trades);
  }
}
