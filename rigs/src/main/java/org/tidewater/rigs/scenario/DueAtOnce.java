package org.tidewater.rigs.scenario;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.harness.audit.WaitTimes;
import org.tidewater.harness.generate.Flood;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.replay.Replay;
import org.tidewater.harness.workload.Trade;
import org.tidewater.protocol.value.LedgerName;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Opens one settlement date for a crowd of funded trades, or releases it, and watches other
 * people's.
 */
@Command(
    name = "due-at-once",
    description =
        "Opens a date for up to 199,000 trades, or releases them, while other trades flow.")
@SuppressWarnings("NullAway.Init")
final class DueAtOnce implements Callable<Integer> {
  /** Nearly all that one ledger may have open. */
  private static final int MOST_TRADES = 199_000;

  /** On a slow machine the crowd is smaller, so that it can settle in its time. */
  private static final int MOST_SECONDS_OF_WORK = 10;

  private static final long INSTRUCTING_MILLIS = 10_000;
  private static final long DATE_MILLIS = 14_000;
  private static final long TERM_MILLIS = 20_000;
  private static final long END_MILLIS = DATE_MILLIS + 14_000;
  private static final int OTHERS_A_SECOND = 200;
  private static final double LEAST_SHARE_OF_CAPACITY = 0.8;

  /** A held seller's buyer bids for it in vain, so instructing such a crowd is more work. */
  private static final int MOST_SECONDS_RELEASED = 5;

  private static final int RELEASES_IN_FLIGHT = 4_000;

  @Mixin ScenarioRun scenario;

  @Option(
      names = "--release",
      description = "The sellers hold the crowd and release it, with no date.")
  boolean release;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Flood flood = new Flood(scenario.seed);
    Trade sample = flood.opening().trades().getFirst();
    LedgerName seller = sample.seller().ledger();
    LedgerName buyer = sample.buyer().ledger();
    scenario.trade(
        flood,
        List.of(),
        day -> {
          scenario.say("A crowd among all the institutions");
          open(day, flood, _ -> true);
          scenario.say("A crowd that " + seller + " sells to " + buyer);
          open(
              day,
              flood,
              one -> one.seller().ledger().equals(seller) && one.buyer().ledger().equals(buyer));
        });
    return scenario.verdict();
  }

  private void open(TradingDay day, Flood flood, Predicate<Trade> route)
      throws IOException, InterruptedException {
    TradingDay.Capacity capacity = day.capacity(route);
    scenario.say("  " + capacity);
    int seconds = release ? MOST_SECONDS_RELEASED : MOST_SECONDS_OF_WORK;
    int crowd = (int) Math.min(MOST_TRADES, seconds * capacity.rate());
    judge(play(day, flood, route, crowd), crowd, capacity);
  }

  private TradingDay.Round play(TradingDay day, Flood flood, Predicate<Trade> route, int crowd)
      throws IOException, InterruptedException {
    List<Trade> trades =
        Stream.concat(
                flood.trades(route, crowd, INSTRUCTING_MILLIS, 0).stream()
                    .map(trade -> trade.withDeadline(DATE_MILLIS + TERM_MILLIS)),
                flood
                    .trades((int) (OTHERS_A_SECOND * END_MILLIS / 1_000), END_MILLIS, TERM_MILLIS)
                    .stream())
            .toList();
    if (!release) {
      return day.play(trades, replay -> replay.datingFirst(crowd, DATE_MILLIS), () -> {});
    }
    CompletableFuture<Replay> playing = new CompletableFuture<>();
    return day.play(
        trades,
        replay -> {
          playing.complete(replay);
          return replay.holdingFirst(crowd);
        },
        () -> releaseAll(playing.join(), crowd));
  }

  private void releaseAll(Replay replay, int crowd) throws InterruptedException {
    Thread.sleep(INSTRUCTING_MILLIS);
    Thread.sleep(Math.max(0, DATE_MILLIS - replay.now()));
    Queue<CompletableFuture<?>> inFlight = new ArrayDeque<>();
    for (int trade = 0; trade < crowd; trade++) {
      if (inFlight.size() == RELEASES_IN_FLIGHT) {
        inFlight.remove().join();
      }
      inFlight.add(replay.release(trade));
    }
    inFlight.forEach(CompletableFuture::join);
    scenario.say(
        String.format(
            Locale.ROOT,
            "  the releases, one request each, took %.1f s",
            (replay.now() - DATE_MILLIS) / 1_000.0));
  }

  private void judge(TradingDay.Round round, int crowd, TradingDay.Capacity capacity) {
    List<Trade> trades = round.trades();
    FinalAnswers answers = round.answers();
    scenario.say(round.profile(DATE_MILLIS, END_MILLIS, capacity.rate()));

    long settled = IntStream.range(0, crowd).filter(answers::isSettled).count();
    long lastMillis = IntStream.range(0, crowd).mapToLong(answers::finalMillis).max().orElseThrow();
    double share = 1_000.0 * settled / (lastMillis - DATE_MILLIS) / capacity.rate();
    scenario.check(
        settled == crowd && share >= LEAST_SHARE_OF_CAPACITY,
        String.format(
            Locale.ROOT,
            "%,d of %,d settled in %.1f s, at %.0f%% of capacity",
            settled,
            crowd,
            (lastMillis - DATE_MILLIS) / 1_000.0,
            100 * share));
    WaitTimes others =
        new WaitTimes(
            trades,
            answers,
            n ->
                n >= crowd
                    && trades.get(n).buyerAtMillis() >= DATE_MILLIS
                    && trades.get(n).buyerAtMillis() < lastMillis);
    scenario.check(
        IntStream.range(crowd, trades.size()).allMatch(answers::isSettled),
        "every other trade settled");
    scenario.check(
        others.percentileMillis(99) <= WaitTimes.BOUND_MILLIS,
        "while the crowd settled, their p99 was within 1 s: " + others);
  }
}
