package org.tidewater.rigs.scenario;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.harness.audit.Ideal;
import org.tidewater.harness.audit.IdealSettler;
import org.tidewater.harness.audit.WaitTimes;
import org.tidewater.harness.generate.Load;
import org.tidewater.harness.generate.Recipe;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.rigs.bench.Scenario;
import org.tidewater.rigs.bench.Summary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads too much at the busiest institution's leader, in one way after another and then in all. */
@Command(
    name = "noisy-readers",
    description = "Floods one institution with reads of every kind, and times its trades.")
@SuppressWarnings("NullAway.Init")
final class NoisyReaders extends Subcommand {
  private static final long P99_MILLIS = 500;
  private static final long REFUSAL_MILLIS = 1_000;

  /** The day opens with a burst, so that there is history to read. */
  private static final int BURST_RATE = 3_000;

  private static final long BURST_MILLIS = 10_000;
  private static final long FIRST_MILLIS = 14_000;
  private static final long ROUND_MILLIS = 6_000;

  private record Round(String name, List<Noise> noises) {}

  @Mixin ScenarioRun scenario;

  @Option(names = "--rate", paramLabel = "N", description = "Trades a second. Default: 300.")
  int rate = 300;

  private final List<NoisyClients.Heard> heard = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireWithin("--rate", rate, 1, BURST_RATE);
    List<Round> rounds = new ArrayList<>(List.of(new Round("quiet", List.of())));
    Noise.ALL.forEach(noise -> rounds.add(new Round(noise.name(), List.of(noise))));
    rounds.add(new Round("all at once", Noise.ALL));
    Workload workload = draw(startOf(rounds.size()));
    LedgerName target = busiest(workload);
    Summary summary =
        scenario.run(workload, List.of(target), (network, _, _) -> play(network, target, rounds));
    Ideal ideal = IdealSettler.settle(workload);
    List<Trade> trades = workload.trades();
    scenario.say("The waits of " + target + "'s own trades:");
    for (int n = 0; n < rounds.size(); n++) {
      var window = new Scenario.Window(rounds.get(n).name(), startOf(n), startOf(n + 1));
      WaitTimes waits =
          new WaitTimes(
              trades,
              summary.answers(),
              index ->
                  ideal.settlesAtOnce(index)
                      && window.has(trades.get(index))
                      && parties(trades.get(index)).anyMatch(target::equals));
      scenario.check(
          waits.percentileMillis(99) < P99_MILLIS,
          "%-15s %s; %s".formatted(window.name(), waits, heard.get(n)));
    }
    scenario.check(
        heard.stream().skip(1).allMatch(one -> one.served().getCount() > 0 && one.others() == 0),
        "in every round some reads were served, and the rest got 429");
    scenario.check(
        heard.stream().allMatch(one -> one.putOff().getAverage() < REFUSAL_MILLIS),
        "in every round a 429 took under 1 s on average");
    return scenario.verdict();
  }

  private static long startOf(int round) {
    return FIRST_MILLIS + round * ROUND_MILLIS;
  }

  private Workload draw(long millis) {
    Workload dense =
        Recipe.MEDIUM.generate(scenario.seed, new Load(BURST_RATE, (int) (millis / 1_000)));
    List<Trade> trades = dense.trades();
    return new Workload(
        dense.topology(),
        dense.holdings(),
        IntStream.range(0, trades.size())
            .filter(n ->
                trades.get(n).buyerAtMillis() < BURST_MILLIS || (long) n * rate % BURST_RATE < rate)
            .mapToObj(trades::get)
            .toList());
  }

  private static Stream<LedgerName> parties(Trade trade) {
    return Stream.of(trade.seller().ledger(), trade.buyer().ledger());
  }

  private static LedgerName busiest(Workload workload) {
    Map<LedgerName, Long> sides =
        workload.trades().stream()
            .flatMap(NoisyReaders::parties)
            .collect(groupingBy(name -> name, TreeMap::new, counting()));
    return Collections.max(sides.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private String play(LocalNetwork network, LedgerName target, List<Round> rounds)
      throws IOException, InterruptedException {
    Instant zero = Instant.now();
    Thread.sleep(BURST_MILLIS);
    NoisyClients readers = new NoisyClients(network.profile(target));
    scenario.say("  %s has %,d events to replay".formatted(target, readers.events()));
    Thread.sleep(Duration.between(Instant.now(), zero.plusMillis(FIRST_MILLIS)));
    for (int n = 0; n < rounds.size(); n++) {
      int leader = network.leader(target).orElseThrow().plan().replica();
      heard.add(readers.make(rounds.get(n).noises(), leader, zero.plusMillis(startOf(n + 1))));
    }
    return "noisy readers at " + target + "'s leader";
  }
}
