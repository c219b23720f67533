package org.tidewater.rigs.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.Connector;
import org.tidewater.cli.command.FolderLock;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.layout.Traffic;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.harness.audit.ResultFiles;
import org.tidewater.harness.generate.Flood;
import org.tidewater.harness.replay.WarmUp;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.client.Clients;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.rigs.bench.Bench;
import org.tidewater.rigs.bench.Scenario;
import org.tidewater.rigs.bench.Summary;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What every scenario shares: its common options, a run of {@link Bench}, and the verdict. */
@SuppressWarnings("NullAway.Init")
final class ScenarioRun {
  private static final int REPLICAS = 3;

  /** What a scenario does on a network that is ready to trade. */
  interface Script {
    void play(TradingDay day) throws IOException, InterruptedException;
  }

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = "--out", paramLabel = "DIR", description = "Default: a new temporary folder.")
  @Nullable Path outFolder;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one, printed.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  private boolean failed;

  /** The ledgers named {@code apart} get processes of their own, so they can be struck alone. */
  Summary run(Workload workload, List<LedgerName> apart, Scenario scenario)
      throws IOException, InterruptedException {
    return run(workload, apart, Settings.DEFAULT, scenario);
  }

  Summary run(Workload workload, List<LedgerName> apart, Settings settings, Scenario scenario)
      throws IOException, InterruptedException {
    ResultFiles results = results();
    try (var _ = FolderLock.take(results.folder())) {
      results.clear();
      say(
          "Drew "
              + workload.describe()
              + " with --seed "
              + seed
              + "; results in "
              + results.folder());
      Summary summary =
          new Bench(workload, results, WarmUp.suitableFor(workload), this::say)
              .runLocally(pack(workload, apart), settings, scenario, false);
      summary.lines().subList(0, summary.lines().size() - 1).forEach(this::say);
      failed |= !summary.holds();
      return summary;
    }
  }

  /** Starts, funds and warms up a network, for a script that trades on it in rounds. */
  void trade(Flood flood, List<LedgerName> apart, Script script)
      throws IOException, InterruptedException {
    Workload opening = flood.opening();
    ResultFiles results = results();
    try (var _ = FolderLock.take(results.folder())) {
      results.clear();
      say("Drawing trades with --seed " + seed);
      new Bench(opening, results, Duration.ZERO, this::say)
          .onNewNetwork(
              pack(opening, apart),
              Settings.DEFAULT,
              network -> perform(network, flood, script),
              passed -> passed);
    }
  }

  private boolean perform(LocalNetwork network, Flood flood, Script script)
      throws IOException, InterruptedException {
    try (Connector connector = Bench.newConnector();
        Clients clients = Bench.newClients(connector, network.profiles())) {
      TradingDay day = new TradingDay(network, clients, flood);
      say("Funding and warming up, for about a minute");
      day.open();
      script.play(day);
      day.report(this);
    }
    return !failed;
  }

  private ResultFiles results() throws IOException {
    return new ResultFiles(outFolder != null ? outFolder : Files.createTempDirectory("tidewater-"));
  }

  private static Packing pack(Workload workload, List<LedgerName> apart) {
    int cores = Runtime.getRuntime().availableProcessors();
    Traffic traffic = Traffic.of(workload.topology(), workload.traffic());
    List<Packing.Operator> operators = new ArrayList<>();
    for (Packing.Operator operator :
        Packing.toFit(workload.topology(), REPLICAS, cores, traffic).operators()) {
      List<List<LedgerName>> loops =
          operator.loops().stream()
              .map(loop -> loop.stream().filter(ledger -> !apart.contains(ledger)).toList())
              .filter(loop -> !loop.isEmpty())
              .toList();
      if (!loops.isEmpty()) {
        operators.add(new Packing.Operator(operator.name(), loops));
      }
    }
    apart.forEach(one -> operators.add(new Packing.Operator(one.value(), List.of(List.of(one)))));
    return new Packing(operators, REPLICAS);
  }

  void say(String line) {
    spec.commandLine().getOut().println(line);
  }

  void check(boolean holds, String claim) {
    say((holds ? "ok      " : "FAILED  ") + claim);
    failed |= !holds;
  }

  /** Prints the result, and returns the exit code. */
  int verdict() {
    say(failed ? "FAILED: see the checks above" : "PASSED: every check holds");
    return failed ? 1 : 0;
  }
}
