package org.tidewater.rigs.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.harness.audit.Audit;
import org.tidewater.harness.audit.Books;
import org.tidewater.harness.audit.Check;
import org.tidewater.harness.generate.Flood;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.replay.Replay;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.client.Clients;
import org.tidewater.network.funding.Funding;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;

/** One funded network that trades in rounds, each of which is audited as {@code bench} would. */
final class TradingDay {
  private static final int FEWEST_OPEN = 200;
  private static final int WARM_UP_ROUNDS = 8;
  private static final long WARM_UP_MILLIS = 4_000;
  private static final long MEASURE_MILLIS = 10_000;
  private static final long RAMP_MILLIS = 2_000;
  private static final long FAR_MILLIS = 120_000;

  /** Trades drawn for each one that is kept open, a second. The rest are never started. */
  private static final int SPARE_FACTOR = 4;

  /** What is done to the network during a round, from its time zero. */
  interface Meanwhile {
    void run() throws IOException, InterruptedException;
  }

  /** One round's trades, and what their parties were told. */
  record Round(List<Trade> trades, FinalAnswers answers, Duration serverCpu) {
    double cpuMillisATrade() {
      return (double) serverCpu.toMillis() / answers.settledTrades();
    }

    /** The share of the capacity that settled in each second, for a reader. */
    String profile(long fromMillis, long toMillis, double capacity) {
      return LongStream.iterate(fromMillis, at -> at < toMillis, at -> at + 1_000)
          .mapToObj(
              at -> Long.toString(Math.round(100 * settledASecond(at, at + 1_000) / capacity)))
          .collect(Collectors.joining(" ", "  settled each second, in % of capacity: ", ""));
    }

    double settledASecond(long fromMillis, long toMillis) {
      long settled =
          IntStream.range(0, trades.size())
              .filter(answers::isSettled)
              .mapToLong(answers::finalMillis)
              .filter(millis -> millis >= fromMillis && millis < toMillis)
              .count();
      return 1_000.0 * settled / (toMillis - fromMillis);
    }
  }

  /** Trades a second, and the servers' CPU time for each. */
  record Capacity(double rate, double cpuMillis) {
    @Override
    public String toString() {
      return String.format(
          Locale.ROOT, "Capacity: %,.0f trades a second, at %.2f ms of CPU each", rate, cpuMillis);
    }
  }

  private final LocalNetwork network;
  private final Clients clients;
  private final Flood flood;
  private final Topology topology;
  private final List<Check> checks = new ArrayList<>();
  private List<Holding> holdings;
  private double lastRate = FEWEST_OPEN;

  TradingDay(LocalNetwork network, Clients clients, Flood flood) {
    this.network = network;
    this.clients = clients;
    this.flood = flood;
    Workload opening = flood.opening();
    topology = opening.topology();
    holdings = opening.holdings();
  }

  LocalNetwork network() {
    return network;
  }

  Topology topology() {
    return topology;
  }

  /** Funds, and trades until the JVMs have compiled the work. */
  void open() throws IOException, InterruptedException {
    new Funding(topology, clients, _ -> {}).fund(holdings);
    for (int round = 0; round < WARM_UP_ROUNDS; round++) {
      saturate(_ -> true, WARM_UP_MILLIS);
    }
  }

  /** Trades a second with a second of work always open: the network is busy, and refuses few. */
  Capacity capacity() throws IOException, InterruptedException {
    return capacity(_ -> true);
  }

  /** The same, on only some routes. */
  Capacity capacity(Predicate<Trade> route) throws IOException, InterruptedException {
    return saturate(route, MEASURE_MILLIS);
  }

  private Capacity saturate(Predicate<Trade> route, long millis)
      throws IOException, InterruptedException {
    int open = Math.max(FEWEST_OPEN, (int) lastRate);
    List<Trade> trades =
        flood.trades(route, (int) (SPARE_FACTOR * millis * open / 1_000), 0, FAR_MILLIS);
    Round round = play(trades, replay -> replay.keepingOpen(open, millis), () -> {});
    long lastMillis =
        IntStream.range(0, round.trades().size())
            .mapToLong(round.answers()::finalMillis)
            .max()
            .orElseThrow();
    // A network that has just become much faster runs out of trades early.
    long endMillis = Math.min(millis, lastMillis + 1);
    lastRate = round.settledASecond(Math.min(RAMP_MILLIS, endMillis / 4), endMillis);
    return new Capacity(lastRate, round.cpuMillisATrade());
  }

  /** An open loop: trades fall due at this rate, whatever the network is doing. */
  Round offer(double rate, long millis, long termMillis, Meanwhile meanwhile)
      throws IOException, InterruptedException {
    List<Trade> trades = flood.trades((int) (rate * millis / 1_000), millis, termMillis);
    return play(trades, UnaryOperator.identity(), meanwhile);
  }

  /** Waits, and then pauses every replica of a ledger for a time. */
  void stall(LedgerName ledger, long afterMillis, long millis)
      throws IOException, InterruptedException {
    Thread.sleep(afterMillis);
    try {
      network.pause(ledger);
      Thread.sleep(millis);
    } finally {
      network.resume(ledger);
    }
  }

  Round play(List<Trade> trades, UnaryOperator<Replay> manner, Meanwhile meanwhile)
      throws IOException, InterruptedException {
    Replay replay = manner.apply(new Replay(topology, trades, clients));
    FutureTask<Boolean> side =
        new FutureTask<>(() -> {
          meanwhile.run();
          return true;
        });
    Thread.ofPlatform().daemon().name("scenario").start(side);
    Duration cpuBefore = network.cpuTime();
    FinalAnswers answers = replay.run(_ -> {});
    Duration serverCpu = network.cpuTime().minus(cpuBefore);
    try {
      side.get();
    } catch (ExecutionException e) {
      throw new IOException("the fault could not be injected: " + e.getCause(), e);
    }
    List<Trade> begun = trades.subList(0, replay.begunTrades());
    List<Books> books = Books.read(topology, clients, _ -> {});
    checks.addAll(Audit.of(new Workload(topology, holdings, begun), answers, books));
    holdings = books.stream().flatMap(ledger -> ledger.holdings().stream()).toList();
    return new Round(begun, answers, serverCpu);
  }

  /** Reports each of the audit's checks once, over all rounds. */
  void report(ScenarioRun scenario) {
    checks.stream()
        .filter(check -> !check.holds())
        .forEach(check -> scenario.say(check.toString()));
    for (String name : checks.stream().map(Check::name).distinct().toList()) {
      scenario.check(
          checks.stream().allMatch(one -> one.holds() || !one.name().equals(name)), name);
    }
  }
}
