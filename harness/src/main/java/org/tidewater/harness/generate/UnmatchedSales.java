package org.tidewater.harness.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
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
import org.tidewater.protocol.value.LedgerName;

/**
 * Nine ledgers, with one custodian and one bank. Some institutions leave many sales that nobody
 * buys, all with one deadline, while two others trade with each other before and after it.
 */
public final class UnmatchedSales {
  public static final int MOST_SELLERS = 3;

  private static final int UPLOAD_MILLIS = 20_000;
  private static final long DEADLINE_MILLIS = 40_000;
  private static final int SECONDS = 60;
  private static final Lot LOT = new Lot(Instruments.first(1).getFirst(), 100, 250_000);
  private static final List<String> NAMES = List.of("alder", "birch", "cedar", "elm", "fir");

  private UnmatchedSales() {}

  public static Workload generate(long seed, int sellers, int salesEach, int rate) {
    RandomGenerator random = new SplittableRandom(seed);
    Topology tiny = Networks.tiny();
    List<Member> members = new ArrayList<>(tiny.members());
    LedgerName custodian = tiny.names(LedgerKind.CUSTODIAN).getFirst();
    LedgerName bank = tiny.names(LedgerKind.BANK).getFirst();
    List<LedgerAccount> desks =
        NAMES.stream().map(name -> new LedgerAccount(new LedgerName(name), "desk")).toList();
    for (LedgerAccount desk : desks.subList(2, desks.size())) {
      members.add(new Member(desk.ledger(), LedgerKind.INSTITUTION, custodian, bank));
    }
    WorkloadDraft draft = new WorkloadDraft(new Topology(members));
    for (LedgerAccount seller : desks.subList(2, 2 + sellers)) {
      draft.hold(new AssetPosition(seller, LOT.isin()), salesEach * LOT.quantity());
      for (int sale = 0; sale < salesEach; sale++) {
        long at = random.nextInt(UPLOAD_MILLIS);
        draft.trade(seller, desks.getFirst(), LOT, new Timing(at, Trade.ABSENT, DEADLINE_MILLIS));
      }
    }
    for (long at : Arrivals.STEADY.arrivals(rate * SECONDS, SECONDS, random)) {
      int side = random.nextInt(2);
      draft.fundedTrade(desks.get(side), desks.get(1 - side), LOT, new Timing(at, at, at + 25_000));
    }
    return draft.build();
  }
}
