package org.tidewater.rigs.bench;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.tidewater.harness.workload.Trades;
import org.tidewater.harness.workload.Workload;
import org.tidewater.ledger.config.Limit;
import org.tidewater.network.holding.Catalogue;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.LedgerName;

/** Limits that a workload fits within, even if every trade stays open until its deadline. */
final class WorkloadLimits {
  private static final int PERIODS = 1_000;

  /** Children share their parent's room for EXPECTs, and each level has a fifth less. */
  private static final int EXPECTS_A_TRADE = 4;

  private WorkloadLimits() {}

  static Map<Limit, Integer> of(Workload workload) {
    Trades trades = workload.trades();
    long lastMillis = 0;
    for (int trade = 0; trade < trades.size(); trade++) {
      lastMillis = Math.max(lastMillis, trades.sellerAtMillis(trade));
    }
    long periodMillis = lastMillis / PERIODS + 1;
    Map<LedgerName, Open> byLedger = new HashMap<>();
    Open[] byAccount = new Open[trades.catalogue().accountCount()];
    Arrays.setAll(
        byAccount,
        number ->
            byLedger.computeIfAbsent(
                trades.catalogue().accountAt(number).ledger(), _ -> new Open()));
    Open all = new Open();
    for (int trade = 0; trade < trades.size(); trade++) {
      int from = (int) (trades.sellerAtMillis(trade) / periodMillis);
      int to = Math.clamp(trades.deadlineMillis(trade) / periodMillis + 1, from, PERIODS);
      all.add(from, to);
      byAccount[Catalogue.accountNumber(trades.sellerShares(trade))].add(from, to);
      byAccount[Catalogue.accountNumber(trades.buyerCash(trade))].add(from, to);
    }
    long sides = byLedger.values().stream().mapToLong(Open::peak).max().orElse(0);
    return Map.of(
        Limit.ACCOUNTS, withRoom(mostAccounts(workload)),
        Limit.OPEN_INSTRUCTIONS, withRoom(sides),
        Limit.EXPECTS_PER_CHILD, withRoom(EXPECTS_A_TRADE * all.peak()),
        Limit.LOCKS_PER_CHILD, withRoom(all.peak()),
        Limit.UNACKNOWLEDGED, withRoom(all.peak()));
  }

  private static long mostAccounts(Workload workload) {
    return workload.holdings().accounts().stream()
        .collect(Collectors.groupingBy(LedgerAccount::ledger, Collectors.counting()))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  /** So that no alarm is raised. */
  private static int withRoom(long figure) {
    return Math.clamp(figure + figure / 2, 0, Integer.MAX_VALUE / 2);
  }

  /** How many are open in each period. */
  private static final class Open {
    private final int[] changes = new int[PERIODS + 1];

    void add(int fromPeriod, int toPeriod) {
      changes[fromPeriod]++;
      changes[toPeriod]--;
    }

    long peak() {
      long open = 0;
      long peak = 0;
      for (int change : changes) {
        open += change;
        peak = Math.max(peak, open);
      }
      return peak;
    }
  }
}
