package org.tidewater.harness.generate;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Holding;

/**
 * Any amount of fully funded trading, on the routes and accounts of {@link Recipe#SMALL}. Nobody is
 * short or absent, so whatever goes wrong is the network's doing.
 */
public final class Flood {
  private static final Load SAMPLE = new Load(1_000, 1);
  private static final long FLOAT = 1_000_000_000;

  private final Workload sample;
  private final List<Trade> models;
  private final RandomGenerator random;

  public Flood(long seed) {
    sample = Recipe.SMALL.generate(seed, SAMPLE);
    // A trade inside one institution never reaches the roots.
    models =
        sample.trades().stream()
            .filter(trade ->
                !sample
                    .topology()
                    .scope(trade.seller().ledger(), trade.buyer().ledger())
                    .isInternal())
            .toList();
    random = new SplittableRandom(seed);
  }

  /** The network and its holdings, with a sample of the trades. */
  public Workload opening() {
    Map<AssetPosition, Long> balances = new LinkedHashMap<>();
    for (Trade model : models) {
      balances.put(model.sellerShares(), FLOAT);
      balances.put(model.buyerCash(), FLOAT);
    }
    return new Workload(sample.topology(), Holding.listOf(balances), models);
  }

  /** Trades spread evenly over a time, each with {@code termMillis} until its deadline. */
  public List<Trade> trades(int count, long overMillis, long termMillis) {
    return trades(_ -> true, count, overMillis, termMillis);
  }

  /** The same, on only some routes. */
  public List<Trade> trades(Predicate<Trade> route, int count, long overMillis, long termMillis) {
    List<Trade> chosen = models.stream().filter(route).toList();
    List<Trade> trades = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      Trade model = chosen.get(random.nextInt(chosen.size()));
      long atMillis = index * overMillis / count;
      trades.add(
          new Trade(
              model.id(),
              atMillis,
              atMillis,
              model.seller(),
              model.buyer(),
              model.isin(),
              1,
              model.currency(),
              1,
              atMillis + termMillis));
    }
    return trades;
  }
}
