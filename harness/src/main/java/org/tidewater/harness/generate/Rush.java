package org.tidewater.harness.generate;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tidewater.harness.generate.Market.Focus;
import org.tidewater.harness.generate.WorkloadDraft.Lot;
import org.tidewater.harness.generate.WorkloadDraft.Timing;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;

/** The hardest moments of a {@link Market}: bursts, and a shortage of cash. */
final class Rush {
  private static final int AUCTION_MILLIS = 2_000;

  /** An auction has as many fills as this many seconds of the traffic before it. */
  private static final int AUCTION_SECONDS_OF_TRAFFIC = 150;

  private static final int INDEX_FUNDS = 3;
  private static final double INDEX_FUNDS_SHARE = 0.8;
  private static final long PATIENCE_MILLIS = 240_000;
  private static final double CASH_SECONDS = 1.2;
  private static final long LARGE_EVERY_MILLIS = 5_000;
  private static final double LARGE_SHARE = 0.9;

  /** How often the richer of two firms is the buyer, so that no firm's cash drifts away. */
  private static final double RICHER_BUYS = 0.7;

  private final Market market;
  private final List<Firm> firms;
  private final WorkloadDraft draft;
  private final WeightedChoice activity;
  private final RandomGenerator random;

  Rush(Market market, RandomGenerator random) {
    this.market = market;
    this.random = random;
    firms = market.firms();
    draft = market.draft();
    activity = Market.activity(firms.size());
    Market.requireTwo(firms);
  }

  /** Ordinary traffic, and then a closing auction that crosses one instrument after another. */
  Workload auction(Load load) {
    int fills = new Load(load.rate(), load.seconds() + AUCTION_SECONDS_OF_TRAFFIC).trades();
    fills -= load.trades();
    market.addTraffic(load, Arrivals.STEADY, Focus.NONE);
    int[] instruments =
        IntStream.generate(() -> firms.get(activity.draw(random)).drawInstrument(random))
            .limit(fills)
            .sorted()
            .toArray();
    for (int fill = 0; fill < fills; fill++) {
      boolean indexed = random.nextDouble() < INDEX_FUNDS_SHARE;
      int first =
          indexed ? random.nextInt(Math.min(INDEX_FUNDS, firms.size())) : activity.draw(random);
      LedgerAccount one =
          indexed ? account(first, "index-fund") : firms.get(first).drawAccount(random);
      LedgerAccount other = firms.get(otherThan(first)).drawAccount(random);
      // The funds track one index, so they all buy an instrument or all sell it.
      boolean buys = instruments[fill] % 2 == 0;
      long atMillis = load.millis() + (long) fill * AUCTION_MILLIS / fills;
      draft.fundedTrade(
          buys ? other : one,
          buys ? one : other,
          market.lot(instruments[fill]),
          new Timing(atMillis, atMillis, load.millis() + PATIENCE_MILLIS));
    }
    return market.finish();
  }

  /** Sellers instruct in the first half, and their buyers in the second, in an unrelated order. */
  Workload dated(Load load) {
    long halfMillis = load.millis() / 2;
    for (int trade = 0; trade < load.trades(); trade++) {
      int seller = activity.draw(random);
      Firm selling = firms.get(seller);
      draft.fundedTrade(
          selling.drawAccount(random),
          firms.get(otherThan(seller)).drawAccount(random),
          market.lot(selling.drawInstrument(random)),
          new Timing(
              trade * halfMillis / load.trades(),
              halfMillis + random.nextLong(halfMillis),
              load.millis() + PATIENCE_MILLIS));
    }
    return market.finish();
  }

  /** Each firm pays from one account, with what it has just been paid. Shares are ample. */
  Workload tightCash(Load load) {
    long[] opening = openingCash(load);
    long[] cash = opening.clone();
    long nextLargeMillis = LARGE_EVERY_MILLIS;
    for (long atMillis : Arrivals.STEADY.arrivals(load.trades(), load.seconds(), random)) {
      int one = activity.draw(random);
      int other = otherThan(one);
      boolean oneIsRicher =
          (double) cash[one] / opening[one] > (double) cash[other] / opening[other];
      int buyer = oneIsRicher == (random.nextDouble() < RICHER_BUYS) ? one : other;
      int seller = one + other - buyer;
      Lot usual = market.lot(firms.get(seller).drawInstrument(random));
      long amount = Math.min(usual.amount(), cash[buyer] / 2);
      if (atMillis >= nextLargeMillis) {
        nextLargeMillis += LARGE_EVERY_MILLIS;
        amount = (long) (LARGE_SHARE * cash[buyer]);
      }
      amount = Math.max(1, amount);
      cash[buyer] -= amount;
      cash[seller] += amount;
      draft.fundSeller(
          draft.trade(
              treasury(seller),
              treasury(buyer),
              new Lot(usual.isin(), usual.quantity(), amount),
              new Timing(atMillis, atMillis, atMillis + Market.DEADLINE_MILLIS)));
    }
    // With no idle accounts, whose cash would count towards a ledger's.
    return draft.build();
  }

  private long[] openingCash(Load load) {
    double meanAmount =
        IntStream.generate(() -> firms.get(activity.draw(random)).drawInstrument(random))
            .limit(100_000)
            .mapToLong(instrument -> market.lot(instrument).amount())
            .average()
            .orElseThrow();
    double total = CASH_SECONDS * load.rate() * meanAmount;
    long[] cash = new long[firms.size()];
    Arrays.setAll(cash, firm -> (long) Math.ceil(total * activity.share(firm)));
    for (int firm = 0; firm < cash.length; firm++) {
      draft.hold(new AssetPosition(treasury(firm), Instruments.CURRENCY), cash[firm]);
    }
    return cash;
  }

  private int otherThan(int firm) {
    int other = firm;
    while (other == firm) {
      other = activity.draw(random);
    }
    return other;
  }

  private LedgerAccount treasury(int firm) {
    return account(firm, "treasury");
  }

  private LedgerAccount account(int firm, String path) {
    return new LedgerAccount(firms.get(firm).ledger(), path);
  }
}
