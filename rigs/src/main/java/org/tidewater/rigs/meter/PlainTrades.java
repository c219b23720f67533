package org.tidewater.rigs.meter;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/**
 * Prints what a thousand plain trades cost at each tier. Each is funded, has one account a side,
 * and passes one hub on each of its four branches. They come slowly enough that an extra step shows
 * as extra entries, and the count goes on until their timers have run.
 */
final class PlainTrades {
  /**
   * The optimising compiler removes allocations, more or fewer as its timing falls, and the first
   * compiler removes none. The heap's size and the headers fix the size of an object.
   */
  static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:+UseSerialGC",
          "-Xmx512m",
          "-XX:+UseCompactObjectHeaders");

  private static final int TRADES = 1_000;
  private static final int GAP_MILLIS = 50;
  private static final int BUYER_LAG_MILLIS = 500;
  private static final int DEADLINE_MILLIS = 25_000;
  private static final int ROUND_MILLIS = 180_000;
  private static final int ACCOUNTS = 10;
  private static final List<Asset> SHARES = Instruments.first(10);
  private static final List<String> FIRMS = List.of("alder", "birch");

  private PlainTrades() {}

  public static void main(String[] arguments) {
    for (Pairing pairing : Pairing.values()) {
      count(pairing)
          .forEach((tier, cost) ->
              System.out.printf(
                  Locale.ROOT,
                  "%-7s %-13s %7d %8d %10d %8d %8d%n",
                  pairing,
                  tier,
                  cost.inputs(),
                  cost.entries(),
                  cost.allocatedBytes(),
                  cost.loggedBytes(),
                  cost.sentBytes()));
    }
  }

  /** Of a second round. The first loads the classes and lets the tables grow. */
  private static Map<Tier, Cost> count(Pairing pairing) {
    ApplyCost run = new ApplyCost(workload(), pairing);
    run.runUntil(ROUND_MILLIS);
    long settledBefore = Books.of(run.ledgers()).settled();
    var _ = run.takeCosts();
    run.runUntil(2 * ROUND_MILLIS);
    long settled = Books.of(run.ledgers()).settled() - settledBefore;
    if (settled != 2 * TRADES) {
      throw new IllegalStateException(
          pairing + ": " + settled + " of " + 2 * TRADES + " instructions settled");
    }
    return run.takeCosts();
  }

  /** It is drawn here, so that a change to the named workloads moves no budget. */
  static Workload workload() {
    LedgerName depository = new LedgerName("depository");
    LedgerName centralBank = new LedgerName("central-bank");
    List<Member> members = new ArrayList<>();
    members.add(new Member(depository, LedgerKind.DEPOSITORY, null, null));
    members.add(new Member(centralBank, LedgerKind.CENTRAL_BANK, null, null));
    List<Holding> holdings = new ArrayList<>();
    for (int firm = 0; firm < FIRMS.size(); firm++) {
      LedgerName custodian = new LedgerName(FIRMS.get(firm) + "-custodian");
      LedgerName bank = new LedgerName(FIRMS.get(firm) + "-bank");
      members.add(new Member(custodian, LedgerKind.CUSTODIAN, depository, null));
      members.add(new Member(bank, LedgerKind.BANK, null, centralBank));
      members.add(
          new Member(new LedgerName(FIRMS.get(firm)), LedgerKind.INSTITUTION, custodian, bank));
      for (int number = 0; number < ACCOUNTS; number++) {
        LedgerAccount account = account(firm, number);
        holdings.add(new Holding(account, Instruments.CURRENCY, 1L << 40));
        SHARES.forEach(share -> holdings.add(new Holding(account, share, 1L << 30)));
      }
    }
    RandomGenerator random = new SplittableRandom(1);
    List<Trade> trades = new ArrayList<>();
    for (int number = 0; number < 2 * TRADES; number++) {
      trades.add(trade(number, random));
    }
    return new Workload(new Topology(members), holdings, trades);
  }

  private static Trade trade(int number, RandomGenerator random) {
    long atMillis =
        (long) (number / TRADES) * ROUND_MILLIS
            + (long) (number % TRADES) * GAP_MILLIS
            + random.nextInt(GAP_MILLIS);
    int seller = random.nextInt(FIRMS.size());
    return new Trade(
        "trade-" + number,
        atMillis,
        atMillis + random.nextInt(BUYER_LAG_MILLIS),
        account(seller, random.nextInt(ACCOUNTS)),
        account(1 - seller, random.nextInt(ACCOUNTS)),
        SHARES.get(random.nextInt(SHARES.size())),
        1 + random.nextInt(10_000),
        Instruments.CURRENCY,
        1 + random.nextInt(10_000_000),
        atMillis + DEADLINE_MILLIS);
  }

  private static LedgerAccount account(int firm, int number) {
    return new LedgerAccount(new LedgerName(FIRMS.get(firm)), "desk/client-" + number);
  }
}
