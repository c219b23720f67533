package org.tidewater.harness.generate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.harness.generate.WorkloadDraft.Lot;
import org.tidewater.harness.generate.WorkloadDraft.Timing;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/**
 * A market with trades of very uneven size, in which six orders in ten pass through dealers that
 * hold none of the security. Each account has the cash that it needs net, and a tenth of what more
 * it would draw if every trade settled gross. All trades have one cut-off.
 */
final class ThinCash {
  private static final int DEALERS = 20;
  private static final int DESKS = 3;
  private static final int INVESTORS = 1_500;
  private static final int INSTRUMENTS = 300;
  private static final double TRADES_AN_ORDER = 2.377;
  private static final int SCATTER_MILLIS = 1_000;
  private static final long CUT_OFF_AFTER_MILLIS = 70_000;
  private static final long SETTLEMENT_MILLIS = 100;
  private static final int[] HOPS = {1, 1, 1, 2, 2, 3};
  private static final int[] PIECES = {1, 1, 2, 3};

  /** A share costs about a dollar. */
  private record Sale(LedgerAccount seller, int dealer, long shares) {}

  private final Load load;
  private final RandomGenerator random;
  private final Topology topology;
  private final WorkloadDraft draft;
  private final List<LedgerName> institutions;
  private final List<Asset> instruments = Instruments.first(INSTRUMENTS);
  private final List<Trade> trades = new ArrayList<>();
  private final Map<AssetPosition, Long> owed = new HashMap<>();
  private final Map<AssetPosition, Long> stock = new LinkedHashMap<>();
  private @Nullable Sale last;

  // Of the order that is being drawn.
  private long startMillis;
  private int isin;

  ThinCash(Load load, RandomGenerator random) {
    this.load = load;
    this.random = random;
    topology = Networks.medium(random);
    draft = new WorkloadDraft(topology);
    institutions = topology.names(LedgerKind.INSTITUTION);
  }

  Workload generate() {
    long orders = Math.max(1, Math.round(load.trades() / TRADES_AN_ORDER));
    for (long order = 0; order < orders; order++) {
      int first = trades.size();
      startMillis = load.millis() * order / orders;
      drawOrder();
      stockFor(trades.subList(first, trades.size()));
    }
    stock.forEach(draft::hold);
    Map<AssetPosition, Long> net = new HashMap<>();
    for (Trade trade : trades) {
      net.merge(trade.buyerCash(), trade.amount(), Long::sum);
      net.merge(trade.sellerCash(), -trade.amount(), Long::sum);
    }
    new GrossRun()
        .mostCashDrawn()
        .forEach((position, peak) -> {
          long floor = Math.max(0, net.getOrDefault(position, 0L));
          draft.hold(position, floor + Math.max(0, peak - floor) / 10);
        });
    return draft.build();
  }

  private void drawOrder() {
    isin = zipf(INSTRUMENTS);
    long size =
        Math.clamp(
            (long) (50_000 * StrictMath.exp(1.8 * random.nextGaussian())), 1_000, 100_000_000);
    LedgerAccount buyer = investor();
    int dealer = zipf(DEALERS);
    // Two orders in five are a switch: the last seller spends its proceeds, often with one dealer.
    if (last != null && random.nextDouble() < 0.4) {
      buyer = last.seller();
      size = (long) (last.shares() * random.nextDouble(0.9, 1.1));
      dealer = random.nextBoolean() ? last.dealer() : dealer;
    }
    LedgerAccount seller = investorApartFrom(buyer);
    last = new Sale(seller, dealer, size);
    if (random.nextDouble() < 0.6) {
      passOn(seller, dealer, buyer, size);
      return;
    }
    switch (random.nextInt(3)) {
      case 0 -> add(seller, deskApartFrom(dealer, seller, seller), size, 0);
      case 1 -> add(deskApartFrom(dealer, buyer, buyer), buyer, size, 0);
      default -> add(seller, buyer, size, 0);
    }
  }

  private void passOn(LedgerAccount seller, int firstDealer, LedgerAccount buyer, long size) {
    LedgerAccount holder = seller;
    int hops = HOPS[random.nextInt(HOPS.length)];
    for (int hop = 0; hop < hops; hop++) {
      LedgerAccount desk = deskApartFrom(hop == 0 ? firstDealer : zipf(DEALERS), holder, buyer);
      add(holder, desk, size, hop);
      holder = desk;
    }
    int pieces = PIECES[random.nextInt(PIECES.length)];
    for (int piece = 0; piece < pieces; piece++) {
      long shares = size * (piece + 1) / pieces - size * piece / pieces;
      add(holder, piece == 0 ? buyer : investorApartFrom(holder), shares, hops);
    }
  }

  /** Each hop adds five hundredths of a percent. */
  private void add(LedgerAccount seller, LedgerAccount buyer, long shares, int hop) {
    long atMillis = startMillis + random.nextInt(SCATTER_MILLIS);
    Lot lot = new Lot(instruments.get(isin), shares, 100 * (shares + shares * hop / 2_000));
    trades.add(
        draft.trade(
            seller,
            buyer,
            lot,
            new Timing(atMillis, atMillis, load.millis() + CUT_OFF_AFTER_MILLIS)));
  }

  /** Enough for whole orders in turn. */
  private void stockFor(List<Trade> order) {
    for (Trade trade : order) {
      owed.merge(trade.sellerShares(), trade.quantity(), Long::sum);
      owed.merge(trade.buyerShares(), -trade.quantity(), Long::sum);
    }
    order.forEach(trade ->
        stock.merge(
            trade.sellerShares(),
            Math.max(0, owed.getOrDefault(trade.sellerShares(), 0L)),
            Math::max));
  }

  /** Rank k has a weight near 1 / (k + 1). */
  private int zipf(int count) {
    return (int) (StrictMath.pow(count + 1, random.nextDouble()) - 1);
  }

  private LedgerAccount investor() {
    int number = (int) (INVESTORS * StrictMath.pow(random.nextDouble(), 3));
    return new LedgerAccount(
        institutions.get(Math.floorMod(-1 - number, institutions.size())), "investors/a" + number);
  }

  private LedgerAccount investorApartFrom(LedgerAccount other) {
    return Stream.generate(this::investor)
        .filter(one -> areApart(one, other))
        .findFirst()
        .orElseThrow();
  }

  private LedgerAccount deskApartFrom(int preferred, LedgerAccount one, LedgerAccount other) {
    return IntStream.iterate(preferred, _ -> zipf(DEALERS))
        .mapToObj(dealer ->
            new LedgerAccount(
                institutions.get(dealer % institutions.size()),
                "dealer-" + dealer + "/desk-" + isin % DESKS))
        .filter(desk -> areApart(desk, one) && areApart(desk, other))
        .findFirst()
        .orElseThrow();
  }

  /** A trade inside one institution goes by ticket, and so never in parts. */
  private boolean areApart(LedgerAccount one, LedgerAccount other) {
    return !topology.scope(one.ledger(), other.ledger()).isInternal();
  }

  /** Settles every trade whole with free cash, and short sales smallest first. */
  private final class GrossRun {
    private record Event(long atMillis, int serial, Runnable action) {}

    private final PriorityQueue<Event> agenda =
        new PriorityQueue<>(
            Comparator.comparingLong(Event::atMillis).thenComparingInt(Event::serial));
    private final Map<AssetPosition, Long> balances = new HashMap<>(stock);
    private final Map<AssetPosition, PriorityQueue<Trade>> lines = new HashMap<>();
    private final Map<AssetPosition, Long> drawn = new LinkedHashMap<>();
    private long nowMillis;
    private int serial;

    Map<AssetPosition, Long> mostCashDrawn() {
      for (Trade trade : trades) {
        drawn.put(trade.buyerCash(), 0L);
        at(
            trade.buyerAtMillis(),
            () -> {
              lines
                  .computeIfAbsent(
                      trade.sellerShares(),
                      _ ->
                          new PriorityQueue<>(
                              Comparator.comparingLong(Trade::quantity).thenComparing(Trade::id)))
                  .add(trade);
              startFunded(trade.sellerShares());
            });
      }
      for (Event next = agenda.poll(); next != null; next = agenda.poll()) {
        nowMillis = next.atMillis();
        next.action().run();
      }
      return drawn;
    }

    private void at(long millis, Runnable action) {
      agenda.add(new Event(millis, serial++, action));
    }

    private void startFunded(AssetPosition shares) {
      PriorityQueue<Trade> line = lines.get(shares);
      while (line != null
          && !line.isEmpty()
          && line.element().quantity() <= balances.getOrDefault(shares, 0L)) {
        Trade trade = line.remove();
        balances.merge(shares, -trade.quantity(), Long::sum);
        drawn.merge(
            trade.buyerCash(),
            -balances.merge(trade.buyerCash(), -trade.amount(), Long::sum),
            Math::max);
        at(
            nowMillis + SETTLEMENT_MILLIS,
            () -> {
              balances.merge(trade.sellerCash(), trade.amount(), Long::sum);
              balances.merge(trade.buyerShares(), trade.quantity(), Long::sum);
              startFunded(trade.buyerShares());
            });
      }
    }
  }
}
