package org.tidewater.cli.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.bench.Bench;
import org.tidewater.cli.bench.Scenario;
import org.tidewater.cli.bench.Summary;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.layout.Traffic;
import org.tidewater.harness.audit.ResultFiles;
import org.tidewater.harness.replay.WarmUp;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.LedgerName;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What every scenario shares: its common options, a run of {@link Bench}, and the verdict. */
@SuppressWarnings("NullAway.Init")
final class Stage {
  private static final int REPLICAS = 3;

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
    ResultFiles results =
        new ResultFiles(outFolder != null ? outFolder : Files.createTempDirectory("tidewater-"));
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
            .runLocally(pack(workload, apart), Settings.DEFAULT, scenario, false);
    summary.lines().subList(0, summary.lines().size() - 1).forEach(this::say);
    failed |= !summary.holds();
    return summary;
  }

  private static Packing pack(Workload workload, List<LedgerName> apart) {
    int cores = Runtime.getRuntime().availableProcessors();
    Traffic traffic = Traffic.of(workload.topology(), workload.trades());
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
