package org.tidewater.rigs.bench;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.command.FolderLock;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.harness.generate.Load;
import org.tidewater.harness.generate.Recipe;
import org.tidewater.harness.workload.Workload;
import org.tidewater.harness.workload.WorkloadFiles;
import org.tidewater.network.topology.TopologyFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes a seeded workload. */
@Command(name = "workload", description = "Writes a seeded workload for bench to replay.")
@SuppressWarnings("NullAway.Init")
public final class WorkloadCommand extends Subcommand {

  @Parameters(
      index = "0",
      paramLabel = "NAME",
      completionCandidates = Names.class,
      description = "One of ${COMPLETION-CANDIDATES}.")
  String name;

  @Parameters(index = "1", paramLabel = "DIR", description = "Where to write its three files.")
  Path folder;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one, printed.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(names = "--rate", paramLabel = "N", description = "Trades a second, on average.")
  @Nullable Integer rate;

  @Option(names = "--seconds", paramLabel = "N", description = "How long trades keep arriving.")
  @Nullable Integer seconds;

  @Option(
      names = "--network",
      paramLabel = "FILE",
      description = "Trades on this ledgers.csv, such as a running network's, instead of its own.")
  @Nullable Path network;

  static final class Names implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Arrays.stream(Recipe.values()).map(Recipe::label).iterator();
    }
  }

  @Override
  public Integer call() throws IOException {
    PrintWriter out = out();
    Recipe recipe = Recipe.named(name);
    Load usual = recipe.defaultLoad();
    Load load =
        new Load(
            requireNonNullElse(rate, usual.rate()), requireNonNullElse(seconds, usual.seconds()));
    out.println("Drawing " + recipe.label() + ": " + recipe.description());
    Workload workload =
        network == null
            ? recipe.generate(seed, load)
            : recipe.generate(seed, load, TopologyFile.read(network));
    try (var _ = FolderLock.take(folder)) {
      WorkloadFiles.checkReplaceable(folder, network);
      WorkloadFiles.write(workload, folder);
    }
    out.printf(
        Locale.ROOT,
        "Wrote %s to %s with --seed %d --rate %d --seconds %d%n",
        workload.describe(),
        folder,
        seed,
        load.rate(),
        load.seconds());
    return 0;
  }
}
