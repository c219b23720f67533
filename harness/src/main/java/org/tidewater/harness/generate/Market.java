package org.tidewater.harness.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tidewater.harness.generate.WorkloadDraft.Lot;
import org.tidewater.harness.generate.WorkloadDraft.Timing;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * An ordinary day: a few institutions, accounts and instruments have most of the traffic. Four
 * trades in a hundred cannot settle, mostly for lack of securities, and the rest are fully funded.
 */
final class Market {
  /** Where the traffic is concentrated, beyond its usual unevenness. */
  enum Focus {
    NONE,
    /** One instrument, and one dealer's account, are each in half of all trades. */
    HOT_SPOTS,
    /** The busiest institution is in a third of all trades, through all of its accounts. */
    DOMINANT,
    /** The same, in every trade. */
    EVERY_TRADE,
    /** Only institutions that are six deep in both trees trade, and never internally. */
    DEEPEST,
    /** The same pairs of accounts trade the same instruments again, so the books stop growing. */
    REGULARS
  }

  private static final double SHORT_SELLERS = 0.025;
  private static final double SHORT_BUYERS = 0.005;
  private static final double ABSENT_BUYERS = 0.01;
  private static final double INTERNAL = 0.02;
  private static final int BUYER_LAG_MILLIS = 500;
  static final long DEADLINE_MILLIS = 25_000;
  private static final int PORTFOLIO_SLOTS_PER_INSTRUMENT = 20;

  private static final int REGULAR_PAIRS = 200_000;

  private record Pair(
      Firm selling, Firm buying, LedgerAccount seller, LedgerAccount buyer, int instrument) {}

  private final Topology topology;
  private final RandomGenerator random;
  private final WorkloadDraft draft;
  private final List<Asset> instruments;
  private final List<Firm> firms = new ArrayList<>();

  Market(Topology topology, int accounts, int instrumentCount, RandomGenerator random) {
    this.topology = topology;
    this.random = random;
    draft = new WorkloadDraft(topology);
    instruments = Instruments.first(instrumentCount);
    List<LedgerName> institutions = topology.names(LedgerKind.INSTITUTION);
    WeightedChoice size = activity(institutions.size());
    WeightedChoice popularity = WeightedChoice.zipf(instrumentCount, 0.97);
    for (int rank = 0; rank < institutions.size(); rank++) {
      double share = size.share(rank);
      int slots = (int) Math.ceil(share * instrumentCount * PORTFOLIO_SLOTS_PER_INSTRUMENT);
      List<Integer> portfolio =
          IntStream.range(0, slots).mapToObj(_ -> popularity.draw(random)).toList();
      int count = (int) Math.ceil(share * accounts);
      firms.add(Firm.withAccounts(institutions.get(rank), count, portfolio));
    }
  }

  Workload trade(Load load, Arrivals pace, Focus focus) {
    addTraffic(load, pace, focus);
    return finish();
  }

  /** Busiest first. */
  List<Firm> firms() {
    return firms;
  }

  WorkloadDraft draft() {
    return draft;
  }

  static void requireTwo(List<Firm> traders) {
    if (traders.size() < 2) {
      throw new IllegalArgumentException("the network has too few institutions for this workload");
    }
  }

  void addTraffic(Load load, Arrivals pace, Focus focus) {
    List<Firm> traders =
        switch (focus) {
          case DEEPEST -> firms.stream().filter(this::isDeepest).toList();
          case DOMINANT, EVERY_TRADE -> firms.stream().skip(1).toList();
          case NONE, HOT_SPOTS, REGULARS -> firms;
        };
    requireTwo(traders);
    WeightedChoice choice = activity(traders.size());
    List<Pair> regulars = new ArrayList<>();
    for (long atMillis : pace.arrivals(load.trades(), load.seconds(), random)) {
      if (regulars.size() == REGULAR_PAIRS) {
        addTrade(regulars.get(random.nextInt(REGULAR_PAIRS)), atMillis);
        continue;
      }
      Firm seller = traders.get(choice.draw(random));
      Firm buyer = seller;
      if (focus == Focus.DEEPEST || random.nextDouble() >= INTERNAL) {
        while (buyer.ledger().equals(seller.ledger())) {
          buyer = traders.get(choice.draw(random));
        }
      }
      if (focus == Focus.EVERY_TRADE || (focus == Focus.DOMINANT && random.nextInt(3) == 0)) {
        if (random.nextBoolean()) {
          seller = firms.getFirst();
        } else {
          buyer = firms.getFirst();
        }
      }
      Pair pair = pair(seller, buyer, focus == Focus.HOT_SPOTS);
      addTrade(pair, atMillis);
      if (focus == Focus.REGULARS) {
        regulars.add(pair);
      }
    }
  }

  Workload finish() {
    firms.forEach(this::fillIdleAccounts);
    return draft.build();
  }

  private Pair pair(Firm selling, Firm buying, boolean hot) {
    LedgerAccount seller = selling.drawAccount(random);
    LedgerAccount buyer = buying.drawAccount(random);
    if (hot && random.nextBoolean()) {
      LedgerAccount dealer = new LedgerAccount(firms.getFirst().ledger(), "dealer");
      if (random.nextBoolean()) {
        seller = dealer;
      } else {
        buyer = dealer;
      }
    }
    int instrument = hot && random.nextBoolean() ? 0 : selling.drawInstrument(random);
    return new Pair(selling, buying, seller, buyer, instrument);
  }

  private void addTrade(Pair pair, long atMillis) {
    LedgerAccount seller = pair.seller();
    LedgerAccount buyer = pair.buyer();
    Lot lot = lot(pair.instrument());
    long buyerAtMillis = atMillis + random.nextInt(BUYER_LAG_MILLIS);
    Timing timing = new Timing(atMillis, buyerAtMillis, atMillis + DEADLINE_MILLIS);

    double fate = random.nextDouble();
    if (fate < SHORT_SELLERS) {
      draft.fundBuyer(draft.trade(pair.selling().emptyAccount(), buyer, lot, timing));
    } else if (fate < SHORT_SELLERS + SHORT_BUYERS) {
      draft.fundSeller(draft.trade(seller, pair.buying().emptyAccount(), lot, timing));
    } else if (fate < SHORT_SELLERS + SHORT_BUYERS + ABSENT_BUYERS) {
      draft.fundSeller(draft.trade(seller, buyer, lot, timing.withoutBuyer()));
    } else {
      draft.fundedTrade(seller, buyer, lot, timing);
    }
  }

  /** Sizes span four orders of magnitude, and each instrument has its own price. */
  Lot lot(int instrument) {
    long quantity = (long) StrictMath.pow(10, 1 + random.nextDouble(4));
    long priceCents = 500 + instrument * 7_919L % 40_000;
    return new Lot(instruments.get(instrument), quantity, quantity * priceCents);
  }

  private void fillIdleAccounts(Firm firm) {
    for (LedgerAccount account : firm.accounts()) {
      if (!draft.isOpen(account)) {
        boolean cash = random.nextInt(4) == 0;
        Asset asset = cash ? Instruments.CURRENCY : instruments.get(firm.drawInstrument(random));
        draft.hold(new AssetPosition(account, asset), 1 + random.nextInt(1_000_000));
      }
    }
  }

  private boolean isDeepest(Firm firm) {
    return topology.depth(firm.ledger(), Tree.SECURITIES) == Ladder.MAX_ROUTE
        && topology.depth(firm.ledger(), Tree.CASH) == Ladder.MAX_ROUTE;
  }

  static WeightedChoice activity(int firms) {
    return WeightedChoice.zipf(firms, 0.8);
  }
}
