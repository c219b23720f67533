package org.tidewater.rigs.chaos;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.command.FolderLock;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.harness.check.Checker;
import org.tidewater.harness.check.Verdict;
import org.tidewater.harness.history.History;
import org.tidewater.network.topology.Topology;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Records and checks one run. */
@Command(
    name = "chaos",
    sortOptions = false,
    description = "Runs real processes under load and every kind of fault, and checks the history.")
@SuppressWarnings("NullAway.Init")
public final class ChaosCommand extends Subcommand {
  private static final int SHORTEST_SECONDS = 20;

  /** The checker holds the whole history in memory. */
  private static final int LONGEST_SECONDS = 900;

  private static final int HIGHEST_RATE = 1_000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Picks the work and the faults. Default: a fresh one.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long new work and new faults start. Default: 120.")
  int seconds = 120;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "Gets the history and the verdict, and after a failure the disks and logs.")
  Path outFolder;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      description = "tiny (6 ledgers) or small (15). Default: small, given 6 cores and 12 GB.")
  NetworkSize size = NetworkSize.toFitThisMachine();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Deals a second. Default: 12 if tiny, 48 if small.")
  @Nullable Integer rate;

  @Option(names = "--replicas", paramLabel = "N", description = "3, the default, or 5.")
  int replicas = 3;

  @Option(names = "--keep", description = "Keeps the disks and logs of a run that passes, too.")
  boolean keep;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int dealsPerSecond = Objects.requireNonNullElse(rate, size.dealsPerSecond());
    requireWithin("--seconds", seconds, SHORTEST_SECONDS, LONGEST_SECONDS);
    requireWithin("--rate", dealsPerSecond, 1, HIGHEST_RATE);
    PrintWriter out = out();
    Topology topology = size.topology();
    RunFolder folder = new RunFolder(outFolder);
    ChaosRun run =
        new ChaosRun(topology, Packing.unpacked(topology, replicas), folder, seed, out::println);
    try (var _ = FolderLock.take(outFolder)) {
      folder.prepare();
      run.record(Duration.ofSeconds(seconds), dealsPerSecond);
      out.println("Checking " + folder.history());
      Verdict verdict = Checker.judge(History.read(folder.history()));
      Files.write(folder.verdict(), verdict.lines());
      if (verdict.passed() && !keep) {
        NetworkFolder.deleteTree(folder.machines());
      } else {
        out.println("Disks and logs are kept in " + folder.machines());
      }
      return CheckCommand.report(verdict, out);
    }
  }
}
