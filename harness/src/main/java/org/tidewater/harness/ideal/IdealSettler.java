package org.tidewater.harness.ideal;

import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.tidewater.harness.topology.LedgerKind;
import org.tidewater.harness.workload.Account;
import org.tidewater.harness.workload.Holding;
import org.tidewater.harness.workload.Position;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;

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
  private final Map<Position, Long> balances;
  private final Map<Position, PriorityQueue<Need>> waiting = new HashMap<>();
  private final Queue<Position> credited = new ArrayDeque<>();
  private final BitSet settled = new BitSet();
  private final BitSet atOnce = new BitSet();
  private long nowMillis;

  private IdealSettler(Workload workload) {
    this.workload = workload;
    balances = Holding.tableOf(workload.holdings());
  }

  public static Ideal settle(Workload workload) {
    return new IdealSettler(workload).run();
  }

  private Ideal run() {
    List<Trade> trades = workload.trades();
    IntStream.range(0, trades.size())
        .filter(index -> isMatched(trades.get(index)))
        .boxed()
        .sorted(comparingLong(index -> trades.get(index).buyerAtMillis()))
        .forEachOrdered(index -> {
          nowMillis = trades.get(index).buyerAtMillis();
          attempt(index);
          retryCredited();
        });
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

  private boolean isInBothTrees(Account account) {
    return workload.topology().member(account.ledger()).kind() == LedgerKind.INSTITUTION;
  }

  private void attempt(int index) {
    Trade trade = workload.trades().get(index);
    if (trade.deadlineMillis() - nowMillis < LEAST_MILLIS_LEFT) {
      return;
    }
    if (balance(trade.sellerShares()) < trade.quantity()) {
      await(trade.sellerShares(), new Need(trade.quantity(), index));
    } else if (balance(trade.buyerCash()) < trade.amount()) {
      await(trade.buyerCash(), new Need(trade.amount(), index));
    } else {
      trade.book(balances);
      credited.add(trade.buyerShares());
      credited.add(trade.sellerCash());
      settled.set(index);
      if (nowMillis == trade.buyerAtMillis()) {
        atOnce.set(index);
      }
    }
  }

  private void await(Position position, Need need) {
    waiting.computeIfAbsent(position, _ -> new PriorityQueue<>(Need.SMALLEST_FIRST)).add(need);
  }

  private void retryCredited() {
    while (!credited.isEmpty()) {
      Position position = credited.remove();
      PriorityQueue<Need> needs = waiting.get(position);
      while (needs != null && !needs.isEmpty() && needs.element().amount() <= balance(position)) {
        attempt(needs.remove().trade());
      }
    }
  }

  private long balance(Position position) {
    return balances.getOrDefault(position, 0L);
  }
}
