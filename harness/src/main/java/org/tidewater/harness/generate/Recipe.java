package org.tidewater.harness.generate;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.tidewater.harness.generate.Market.Focus;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.topology.Topology;

/** The workloads that have names. One recipe, seed and load always give the same workload. */
public enum Recipe {
  TINY(20, 5, "6 ledgers, to try things out"),
  SMALL(500, 60, "15 ledgers, with six-deep routes, funds and internal trades"),
  MEDIUM(5_000, 60, "30 ledgers"),
  MEDIUM_HOT(5_000, 60, "medium, with the spikes, the instrument and the dealer of full-hot"),
  MEDIUM_AUCTION(2_000, 10, "full-auction on 30 ledgers"),
  MEDIUM_DATED(10_000, 20, "full-dated on 30 ledgers"),
  MEDIUM_TIGHT(5_000, 60, "full-tight on 30 ledgers"),
  EIGHTH(8_000, 60, "86 ledgers, each as busy as one of full at eight times the rate"),
  LARGEST(10_000, 30, "12 ledgers, where one institution has a side of every trade"),
  FULL(5_000, 60, "667 ledgers, 2 million sub-accounts, 5,000 instruments"),
  FULL_SPIKES(5_000, 60, "full, with one second in ten at twice the rate"),
  FULL_RAMP(5_000, 60, "full-spikes, climbing to a closing burst"),
  FULL_HOT(5_000, 60, "full-spikes, with one instrument and one dealer each in half the trades"),
  FULL_DOMINANT(5_000, 60, "full, with one institution in a third of the trades"),
  FULL_LEAP(5_000, 60, "full-dominant, almost idle for a sixth of the run and then at full rate"),
  FULL_DEEP(5_000, 60, "full-spikes, six deep on all four branches of every trade"),
  FULL_REGULARS(5_000, 60, "full, where the same accounts trade again, so the books stop growing"),
  FULL_STAIRS(5_000, 100, "full-regulars, climbing in ten equal steps to find a ceiling"),
  FULL_AUCTION(10_000, 10, "full, and then 150 times its rate in a closing auction of 2 s"),
  FULL_DATED(20_000, 50, "full, with buyers in an unrelated order, to fall due at once"),
  FULL_TIGHT(50_000, 60, "full, with cash for 1.2 s of turnover and a very large trade every 5 s"),
  CHAINS(200, 20, "each sale depends on an earlier purchase"),
  DEALER(200, 20, "a dealer with one second of cash"),
  RESALE(200, 20, "shares promised to an absent buyer, then resold"),
  LATE_BUYERS(200, 20, "shares turned over while their buyer is late"),
  BACKLOG(500, 20, "chains and dealers' trades, all instructed at once"),
  MASS_EXPIRY(1_000, 20, "most trades expire at one cut-off"),
  STARVATION(400, 20, "a large sale among a stream of small ones"),
  TRICKLE(200, 20, "a large sale, while small ones take each purchase as it comes"),
  THIN_MARKET(200, 20, "random trades among accounts that are often short"),
  OVERSOLD(200, 20, "one account sells far more than it buys"),
  DECLINED(200, 20, "a buyer is short just as its seller locks, so the attempt is retried"),
  THIN_CASH(190, 100, "uneven trades through dealers, with little more cash than each needs net"),
  GRIDLOCK(200, 20, "rings in which each party waits for the next one's cash");

  private final int rate;
  private final int seconds;
  private final String description;

  Recipe(int rate, int seconds, String description) {
    this.rate = rate;
    this.seconds = seconds;
    this.description = description;
  }

  public static Recipe named(String name) {
    for (Recipe recipe : values()) {
      if (recipe.label().equalsIgnoreCase(name)) {
        return recipe;
      }
    }
    String names = Arrays.stream(values()).map(Recipe::label).collect(joining(", "));
    throw new IllegalArgumentException("no workload is named '" + name + "'; there are " + names);
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public String description() {
    return description;
  }

  public Load defaultLoad() {
    return new Load(rate, seconds);
  }

  public Workload generate(long seed, Load load) {
    return generate(seed, load, UnaryOperator.identity());
  }

  /** The same traffic on a network that already exists, with its institutions busiest first. */
  public Workload generate(long seed, Load load, Topology network) {
    if (compareTo(CHAINS) >= 0) {
      throw new IllegalArgumentException(label() + " runs only on its own network");
    }
    return generate(seed, load, _ -> network);
  }

  private Workload generate(long seed, Load load, UnaryOperator<Topology> on) {
    RandomGenerator random = new SplittableRandom(seed);
    return switch (this) {
      case TINY -> steady(new Market(on.apply(Networks.tiny()), 20, 10, random), load);
      case SMALL -> steady(new Market(on.apply(Networks.small()), 5_000, 2_000, random), load);
      case MEDIUM -> steady(medium(on, random), load);
      case MEDIUM_HOT -> medium(on, random).trade(load, Arrivals.SPIKES, Focus.HOT_SPOTS);
      case MEDIUM_AUCTION -> new Rush(medium(on, random), random).auction(load);
      case MEDIUM_DATED -> new Rush(medium(on, random), random).dated(load);
      case MEDIUM_TIGHT -> new Rush(medium(on, random), random).tightCash(load);
      case EIGHTH ->
          steady(new Market(on.apply(Networks.eighth(random)), 250_000, 5_000, random), load);
      case LARGEST ->
          new Market(on.apply(Networks.star(random)), 400_000, 5_000, random)
              .trade(load, Arrivals.STEADY, Focus.EVERY_TRADE);
      case FULL -> steady(full(on, random), load);
      case FULL_SPIKES -> full(on, random).trade(load, Arrivals.SPIKES, Focus.NONE);
      case FULL_RAMP -> full(on, random).trade(load, Arrivals.RAMP, Focus.NONE);
      case FULL_HOT -> full(on, random).trade(load, Arrivals.SPIKES, Focus.HOT_SPOTS);
      case FULL_DOMINANT -> full(on, random).trade(load, Arrivals.STEADY, Focus.DOMINANT);
      case FULL_LEAP -> full(on, random).trade(load, Arrivals.LEAP, Focus.DOMINANT);
      case FULL_DEEP -> full(on, random).trade(load, Arrivals.SPIKES, Focus.DEEPEST);
      case FULL_REGULARS -> full(on, random).trade(load, Arrivals.STEADY, Focus.REGULARS);
      case FULL_STAIRS -> full(on, random).trade(load, Arrivals.STAIRS, Focus.REGULARS);
      case FULL_AUCTION -> new Rush(full(on, random), random).auction(load);
      case FULL_DATED -> new Rush(full(on, random), random).dated(load);
      case FULL_TIGHT -> new Rush(full(on, random), random).tightCash(load);
      case CHAINS -> new Scarcity(load, random).chains();
      case DEALER -> new Scarcity(load, random).dealer();
      case RESALE -> new Scarcity(load, random).resale();
      case LATE_BUYERS -> new Scarcity(load, random).lateBuyers();
      case BACKLOG -> new Scarcity(load, random).backlog();
      case MASS_EXPIRY -> new Scarcity(load, random).massExpiry();
      case STARVATION -> new Scarcity(load, random).starvation();
      case TRICKLE -> new Scarcity(load, random).tidyingPace();
      case THIN_MARKET -> new Scarcity(load, random).thinMarket();
      case THIN_CASH -> new ThinCash(load, random).generate();
      case OVERSOLD -> new Scarcity(load, random).oversold();
      case DECLINED -> new Scarcity(load, random).declined();
      case GRIDLOCK -> new Scarcity(load, random).gridlock();
    };
  }

  private static Market medium(UnaryOperator<Topology> on, RandomGenerator random) {
    return new Market(on.apply(Networks.medium(random)), 100_000, 2_000, random);
  }

  private static Market full(UnaryOperator<Topology> on, RandomGenerator random) {
    return new Market(on.apply(Networks.full(random)), 2_000_000, 5_000, random);
  }

  private static Workload steady(Market market, Load load) {
    return market.trade(load, Arrivals.STEADY, Focus.NONE);
  }
}
