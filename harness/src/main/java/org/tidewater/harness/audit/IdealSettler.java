package org.tidewater.harness.audit;

import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.tidewater.harness.workload.LongSums;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.Catalogue;
import org.tidewater.network.holding.Holdings;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;

/**
 * Takes no time, holds no locks and nets nothing. It retries short trades, smallest need first,
 * whenever their account is credited, and leaves out those that become possible less than ten
 * seconds before their deadline.
 */
public final class IdealSettler {
  private static final long LEAST_MILLIS_LEFT = 10_000;

  private record Need(long amount, int trade) {
    static final Comparator<Need> SMALLEST_FIRST =
        comparingLong(Need::amount).thenComparingInt(Need::trade);
  }

  private final Workload workload;
  private final Trades trades;

  // By the keys of positions.
  private final LongSums balances = new LongSums();
  private final Map<Long, PriorityQueue<Need>> waiting = new HashMap<>();
  private final Queue<Long> credited = new ArrayDeque<>();

  private final BitSet accountsWaiting = new BitSet();
  private final BitSet settled = new BitSet();
  private final BitSet atOnce = new BitSet();
  private long nowMillis;

  private IdealSettler(Workload workload) {
    this.workload = workload;
    trades = workload.trades();
    Holdings holdings = workload.holdings();
    for (int index = 0; index < holdings.size(); index++) {
      balances.add(holdings.key(index), holdings.amount(index));
    }
  }

  public static Ideal settle(Workload workload) {
    return new IdealSettler(workload).run();
  }

  private Ideal run() {
    IntStream matched =
        IntStream.range(0, trades.size()).parallel().filter(index -> isMatched(trades.get(index)));
    for (int index : Trades.inOrder(matched, trades::buyerAtMillis)) {
      nowMillis = trades.buyerAtMillis(index);
      attempt(index);
      retryCredited();
    }
    return new Ideal(settled, atOnce);
  }

  /** Whether both parties instruct something that their ledgers accept. */
  private boolean isMatched(Trade trade) {
    return trade.hasBuyer()
        && trade.quantity() > 0
        && trade.amount() > 0
        && isInBothTrees(trade.seller())
        && isInBothTrees(trade.buyer());
  }

  private boolean isInBothTrees(LedgerAccount account) {
    return workload.topology().member(account.ledger()).kind() == LedgerKind.INSTITUTION;
  }

  private void attempt(int index) {
    if (trades.deadlineMillis(index) - nowMillis < LEAST_MILLIS_LEFT) {
      return;
    }
    long quantity = trades.quantity(index);
    long amount = trades.amount(index);
    if (balances.get(trades.sellerShares(index)) < quantity) {
      await(trades.sellerShares(index), new Need(quantity, index));
    } else if (balances.get(trades.buyerCash(index)) < amount) {
      await(trades.buyerCash(index), new Need(amount, index));
    } else {
      balances.add(trades.sellerShares(index), -quantity);
      balances.add(trades.buyerCash(index), -amount);
      credit(trades.buyerShares(index), quantity);
      credit(trades.sellerCash(index), amount);
      settled.set(index);
      if (nowMillis == trades.buyerAtMillis(index)) {
        atOnce.set(index);
      }
    }
  }

  private void credit(long position, long amount) {
    balances.add(position, amount);
    credited.add(position);
  }

  private void await(long position, Need need) {
    accountsWaiting.set(Catalogue.accountNumber(position));
    waiting.computeIfAbsent(position, _ -> new PriorityQueue<>(Need.SMALLEST_FIRST)).add(need);
  }

  private void retryCredited() {
    while (!credited.isEmpty()) {
      long position = credited.remove();
      PriorityQueue<Need> needs =
          accountsWaiting.get(Catalogue.accountNumber(position)) ? waiting.get(position) : null;
      while (needs != null
          && !needs.isEmpty()
          && needs.element().amount() <= balances.get(position)) {
        attempt(needs.remove().trade());
      }
    }
  }
}
