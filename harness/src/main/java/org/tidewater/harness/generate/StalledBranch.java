package org.tidewater.harness.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tidewater.harness.generate.WorkloadDraft.Lot;
import org.tidewater.harness.generate.WorkloadDraft.Timing;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/**
 * The small network and one more custodian, which is meant to be stopped from {@link #STALL_MILLIS}
 * to {@link #RESUME_MILLIS}. Its clients trade into the stall, while a steady stream of other
 * trades shares their bank, their custodian's parent and their counterparties' accounts.
 */
public final class StalledBranch {
  public static final LedgerName CUSTODIAN = new LedgerName("breakwater-custody");
  public static final List<LedgerName> CLIENTS =
      IntStream.rangeClosed(1, 10).mapToObj(number -> new LedgerName("elm-" + number)).toList();

  /** The clients' own instructions are in by then. */
  public static final long CALM_MILLIS = 5_000;

  public static final long STALL_MILLIS = 15_000;

  /** Every client has made all the locks that it will. */
  public static final long HELD_MILLIS = 28_000;

  /** The last of those attempts has passed its cut-off. */
  public static final long QUIET_MILLIS = 39_000;

  public static final long RESUME_MILLIS = 45_000;
  public static final long END_MILLIS = 50_000;

  private static final long LATE_RELEASE_MILLIS = QUIET_MILLIS + 1_000;

  /** Outside the branch. It sells only to the clients, and is short until the stall is old. */
  public static final LedgerAccount LATE_SELLER = sellerShortUntil(LATE_RELEASE_MILLIS);

  private static final long DEADLINE_MILLIS = 120_000;
  private static final int ACCOUNTS_A_LEDGER = 20;
  private static final Asset ISIN = Instruments.first(1).getFirst();
  private static final Lot LOT = new Lot(ISIN, 100, 250_000);

  private final RandomGenerator random;
  private final List<LedgerName> others;
  private final WorkloadDraft draft;

  private StalledBranch(long seed) {
    random = new SplittableRandom(seed);
    Topology small = Networks.small();
    others = small.names(LedgerKind.INSTITUTION);
    List<Member> members = new ArrayList<>(small.members());
    LedgerName parent = small.names(LedgerKind.CUSTODIAN).getFirst();
    LedgerName bank = small.names(LedgerKind.BANK).getFirst();
    members.add(new Member(CUSTODIAN, LedgerKind.CUSTODIAN, parent, null));
    CLIENTS.forEach(name -> members.add(new Member(name, LedgerKind.INSTITUTION, CUSTODIAN, bank)));
    draft = new WorkloadDraft(new Topology(members));
  }

  /**
   * Offers a tenth more than {@code locks} to the stall, and {@code rate} other trades a second.
   */
  public static Workload generate(long seed, int locks, int rate) {
    StalledBranch branch = new StalledBranch(seed);
    int wave = Math.ceilDiv(locks, CLIENTS.size());
    branch.salesThatLock(wave + wave / 10);
    branch.purchasesReleasedAt(STALL_MILLIS + 500, wave / 2);
    branch.purchasesReleasedAt(LATE_RELEASE_MILLIS, wave / 2);
    branch.salesAt(HELD_MILLIS, wave);
    branch.stream(new Load(rate, (int) (END_MILLIS / 1_000)));
    return branch.draft.build();
  }

  public static boolean touches(Trade trade) {
    return CLIENTS.contains(trade.seller().ledger()) || CLIENTS.contains(trade.buyer().ledger());
  }

  /**
   * A ledger stops locking two seconds after its parent goes silent. So each client's buyers come
   * all at once, and one client after another.
   */
  private void salesThatLock(int each) {
    long buyersAtMillis = STALL_MILLIS;
    for (LedgerName client : CLIENTS) {
      buyersAtMillis += 1_000;
      for (int sale = 0; sale < each; sale++) {
        Timing timing = new Timing(earlyMillis(), buyersAtMillis, DEADLINE_MILLIS);
        draft.fundedTrade(anyAccount(List.of(client)), anyAccount(others), LOT, timing);
      }
    }
  }

  /** Sales by clients that already know of the stall. */
  private void salesAt(long atMillis, int count) {
    for (int sale = 0; sale < count; sale++) {
      long millis = atMillis + random.nextInt(5_000);
      Timing timing = new Timing(millis, millis, DEADLINE_MILLIS);
      draft.fundedTrade(anyAccount(CLIENTS), anyAccount(others), LOT, timing);
    }
  }

  /** The clients are already waiting to buy when their seller, outside, gets its shares. */
  private void purchasesReleasedAt(long atMillis, int count) {
    LedgerAccount seller = sellerShortUntil(atMillis);
    draft.hold(new AssetPosition(seller, ISIN), 0);
    for (int purchase = 0; purchase < count; purchase++) {
      long millis = earlyMillis();
      Timing timing = new Timing(millis, millis, DEADLINE_MILLIS);
      draft.fundBuyer(draft.trade(seller, anyAccount(CLIENTS), LOT, timing));
    }
    Lot all = new Lot(ISIN, count * LOT.quantity(), count * LOT.amount());
    Timing timing = new Timing(atMillis, atMillis, DEADLINE_MILLIS);
    draft.fundedTrade(new LedgerAccount(others.getLast(), "lender"), seller, all, timing);
  }

  private static LedgerAccount sellerShortUntil(long millis) {
    return new LedgerAccount(
        Networks.small().names(LedgerKind.INSTITUTION).getFirst(), "short-until-" + millis);
  }

  private void stream(Load load) {
    for (long at : Arrivals.STEADY.arrivals(load.trades(), load.seconds(), random)) {
      LedgerAccount seller = anyAccount(others);
      LedgerAccount buyer =
          anyAccount(others.stream().filter(o -> !o.equals(seller.ledger())).toList());
      draft.fundedTrade(seller, buyer, LOT, new Timing(at, at, at + 25_000));
    }
  }

  private long earlyMillis() {
    return random.nextLong(CALM_MILLIS - 1_000);
  }

  private LedgerAccount anyAccount(List<LedgerName> ledgers) {
    LedgerName ledger = ledgers.get(random.nextInt(ledgers.size()));
    return new LedgerAccount(ledger, "desk-" + random.nextInt(ACCOUNTS_A_LEDGER));
  }
}
