package org.tidewater.harness.replay;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.client.Clients;
import org.tidewater.network.funding.Funding;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.CurrencyScales;
import org.tidewater.protocol.value.LedgerName;

/**
 * Trades along the workload's own routes until the JVMs have compiled them. It uses accounts and
 * assets that the workload does not, and redeems them afterwards, so every balance is as it was.
 */
public final class WarmUp {
  /** Of several depths, since the code for groups must be compiled too. */
  private static final List<String> ACCOUNTS =
      Stream.of("a", "b/a", "b/b/a", "b/b/b/a").map(path -> "tidewater.warm-ups/" + path).toList();

  /** Enough to find every route that matters. */
  private static final int MOST_MODELS = 200_000;

  private static final int ROUND_MILLIS = 2_000;

  /** A trade that never settles goes on to notes and then expires within this time. */
  private static final int LONG_ROUND_MILLIS = 20_000;

  private static final int SPARE_MILLIS = 2 * LONG_ROUND_MILLIS;
  private static final int FIRST_RATE = 250;
  private static final int LONG_RUN_TRADES = 500_000;
  private static final Duration LONG_ENOUGH_TO_REHEARSE = Duration.ofSeconds(40);
  private static final int MAX_RATE = 500_000;
  private static final int KEEPING_UP_MILLIS = 1_000;
  private static final Duration LONG_ENOUGH_TO_OPTIMISE = Duration.ofSeconds(10);
  private static final int MOST_BUYER_LAG_MILLIS = 500;
  private static final long FLOAT = 1_000_000_000;
  private static final int ONE_FAILS_IN = 25;

  /** An instruction expires so long before its deadline. */
  private static final long EXPIRY_MILLIS =
      Ladder.DEFAULT.descentMillis() + Ladder.DEFAULT.shortestAttemptMillis();

  private final Workload workload;
  private final Clients clients;
  private final Function<List<Trade>, PreparedReplay> prepare;
  private final List<Trade> models;
  private final int target;
  private final Asset isin;
  private final Asset currency;
  private final RandomGenerator random = new SplittableRandom(0);
  private final Map<AssetPosition, Long> balances = new LinkedHashMap<>();
  private int drawn;

  public WarmUp(Workload workload, Clients clients, Function<List<Trade>, PreparedReplay> prepare) {
    this.prepare = prepare;
    this.workload = workload;
    this.clients = clients;
    Trades trades = workload.trades();
    int stride = Math.ceilDiv(trades.size() + 1, MOST_MODELS);
    models =
        IntStream.iterate(0, index -> index < trades.size(), index -> index + stride)
            .mapToObj(trades::get)
            .filter(trade -> isInstitution(trade.seller()) && isInstitution(trade.buyer()))
            .toList();
    long spanMillis = models.stream().mapToLong(Trade::sellerAtMillis).max().orElse(0);
    long average = 1_000L * stride * models.size() / Math.max(5_000, spanMillis);
    long peak =
        stride
            * models.stream()
                .collect(
                    Collectors.groupingBy(
                        trade -> trade.sellerAtMillis() / 1_000, Collectors.counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
    target = Math.clamp(Math.min(peak, 2 * average), FIRST_RATE, MAX_RATE);
    Set<Asset> used = workload.holdings().parallelStream().map(Holding::asset).collect(toSet());
    isin =
        firstUnused(IntStream.iterate(999_999_999, n -> n - 1).mapToObj(Instruments::isin), used);
    currency =
        firstUnused(
            CurrencyScales.ALL.keySet().stream().filter(code -> AssetCodes.scale(code) == 2), used);
  }

  /** Long enough to matter for a workload of this size, and to reach its rate: a minute at most. */
  public static Duration suitableFor(Workload workload) {
    int trades = workload.trades().size();
    return Duration.ofSeconds(trades >= LONG_RUN_TRADES ? 60 : Math.clamp(trades / 500, 2, 20));
  }

  /**
   * Doubles the rate after each round that keeps up, until it is the workload's highest. Given the
   * time, it ends with long rounds at the last rate that kept up. See journal/the-leap.md.
   */
  public void run(Duration duration, Consumer<String> progress) throws InterruptedException {
    if (duration.isZero() || models.isEmpty()) {
      return;
    }
    Funding funding = new Funding(workload.topology(), clients, progress);
    models.stream()
        .flatMap(trade -> Stream.of(trade.seller().ledger(), trade.buyer().ledger()))
        .distinct()
        .flatMap(ledger -> ACCOUNTS.stream().map(path -> new LedgerAccount(ledger, path)))
        .forEach(account -> {
          balances.put(new AssetPosition(account, isin), FLOAT);
          balances.put(new AssetPosition(account, currency), FLOAT);
        });
    if (duration.compareTo(LONG_ENOUGH_TO_OPTIMISE) >= 0) {
      // Met for the first time at the end, withdrawing would throw the hottest compiled code away.
      funding.fund(holdings());
      funding.withdraw(holdings());
    }
    funding.fund(holdings());

    int rate = Math.max(FIRST_RATE, target / 16);
    Instant end = Instant.now().plus(duration);
    boolean rehearses = duration.compareTo(LONG_ENOUGH_TO_REHEARSE) >= 0;
    Instant climbsUntil = end.minusMillis(rehearses ? LONG_ROUND_MILLIS : 0);
    int heldRate = rate;
    while (Instant.now().isBefore(climbsUntil) && !(rehearses && heldRate == target)) {
      if (keepsUp(rate, ROUND_MILLIS, progress)) {
        heldRate = rate;
        rate = Math.min(target, 2 * rate);
      }
    }
    if (rehearses) {
      rehearse(heldRate, end, progress);
    }
    funding.withdraw(holdings());
  }

  /** Ledgers are wary for a while after a queue, so a round that falls behind earns one more. */
  private void rehearse(int firstRate, Instant end, Consumer<String> progress)
      throws InterruptedException {
    int rate = firstRate;
    long leftMillis;
    do {
      boolean keptUp = keepsUp(rate, LONG_ROUND_MILLIS, progress);
      rate = keptUp ? rate : Math.max(FIRST_RATE, rate / 2);
      leftMillis = Duration.between(Instant.now(), end).toMillis() + (keptUp ? 0 : SPARE_MILLIS);
    } while (leftMillis > LONG_ROUND_MILLIS / 2);
  }

  private boolean keepsUp(int rate, int millis, Consumer<String> progress)
      throws InterruptedException {
    long medianMillis = round(rate, millis);
    progress.accept(String.format(Locale.ROOT, "  %,d/s: median wait %,d ms", rate, medianMillis));
    return medianMillis < KEEPING_UP_MILLIS;
  }

  /** Returns the median wait. */
  private long round(int rate, int millis) throws InterruptedException {
    int count = rate * (millis / 1_000);
    List<Trade> trades = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      trades.add(draw((long) index * millis / count, millis));
    }
    FinalAnswers answers = prepare.apply(trades).run(_ -> {}, () -> {});
    long[] waits = new long[count];
    for (int index = 0; index < count; index++) {
      Trade trade = trades.get(index);
      if (answers.isSettled(index)) {
        trade.book(balances);
        waits[index] = answers.finalMillis(index) - trade.buyerAtMillis();
      } else if (answers.answer(index, TradeSide.SELLER) == FinalAnswer.NONE) {
        throw new IllegalStateException(trade.seller().ledger() + " gave no outcome in warm-up");
      }
    }
    Arrays.sort(waits);
    return waits[count / 2];
  }

  /** One that is doomed expires within the round, so that expiry is compiled too. */
  private Trade draw(long atMillis, int roundMillis) {
    Trade model = models.get(random.nextInt(models.size()));
    boolean doomed = atMillis < roundMillis - ROUND_MILLIS / 2 && random.nextInt(ONE_FAILS_IN) == 0;
    int cause = doomed ? random.nextInt(3) : -1;
    long lifeMillis =
        Math.clamp(
            model.deadlineMillis() - model.sellerAtMillis() - EXPIRY_MILLIS,
            ROUND_MILLIS / 2,
            Math.max(ROUND_MILLIS / 2, roundMillis - atMillis - ROUND_MILLIS / 2));
    int lagMillis =
        doomed && lifeMillis < ROUND_MILLIS
            ? 0
            : Math.clamp(model.buyerAtMillis() - model.sellerAtMillis(), 0, MOST_BUYER_LAG_MILLIS);
    return new Trade(
        "warm-up-" + ++drawn,
        atMillis,
        cause == 0 ? Trade.ABSENT : atMillis + lagMillis,
        accountAt(model.seller().ledger()),
        accountAt(model.buyer().ledger()),
        isin,
        cause == 1 ? 2 * FLOAT : 1,
        currency,
        cause == 2 ? 2 * FLOAT : 1,
        atMillis + (doomed ? EXPIRY_MILLIS + lifeMillis : 60_000));
  }

  private List<Holding> holdings() {
    return Holding.listOf(balances);
  }

  private LedgerAccount accountAt(LedgerName ledger) {
    return new LedgerAccount(ledger, ACCOUNTS.get(random.nextInt(ACCOUNTS.size())));
  }

  private boolean isInstitution(LedgerAccount account) {
    return workload.topology().member(account.ledger()).kind() == LedgerKind.INSTITUTION;
  }

  private static Asset firstUnused(Stream<Asset> candidates, Set<Asset> used) {
    return candidates
        .filter(asset -> !used.contains(asset))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no currency is left for a warm-up"));
  }
}
