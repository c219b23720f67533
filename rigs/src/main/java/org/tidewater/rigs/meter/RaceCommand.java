package org.tidewater.rigs.meter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.harness.generate.Load;
import org.tidewater.harness.generate.Recipe;
import org.tidewater.harness.workload.WorkloadFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares the time that builds take to apply the same trades. */
@Command(
    name = "race",
    description = "Times applying the same trades under this build and others, which take turns.")
@SuppressWarnings("NullAway.Init")
public final class RaceCommand extends Subcommand {
  @Parameters(
      arity = "0..*",
      paramLabel = "OTHER",
      description =
          "An unpacked release, or a checkout in which ./tidewater has run."
              + " With none, this build runs alone, as for a profiler.")
  List<Path> others = List.of();

  @Option(
      names = "--workload",
      paramLabel = "DIR",
      description = "From the workload command. Default: eighth, seed 1, 8,000 a second for 10 s.")
  @Nullable Path workload;

  @Option(
      names = "--pairing",
      paramLabel = "HOW",
      description = "name (with a common id; the default), ticket or no-id.")
  Pairing pairing = Pairing.NAME;

  @Option(names = "--roots", description = "Only the two roots, at 100,000 trades a second.")
  boolean roots;

  @Override
  public Integer call() throws IOException {
    if (roots) {
      refuseIdle("with --roots", "--workload", "--pairing");
    }
    List<Build> builds = new ArrayList<>();
    try {
      for (Path other : others) {
        builds.add(Build.in(other));
      }
      builds.add(Build.own());
      for (int i = 0; i < builds.size(); i++) {
        out().println("Build " + (i + 1) + ": " + builds.get(i).getName());
      }
      out().flush();
      Race.run(roots ? enter(builds, RootApply.class) : enterNetworks(builds), out());
      return 0;
    } catch (LinkageError e) {
      throw new IOException("a build lacks what this build's meter calls: " + e.getMessage(), e);
    } finally {
      for (Build build : builds) {
        build.close();
      }
    }
  }

  private List<Contestant> enterNetworks(List<Build> builds) throws IOException {
    if (workload != null) {
      return enter(builds, NetworkContestant.class, workload, pairing.name());
    }
    Path scratch = Files.createTempDirectory("tidewater-race");
    try {
      WorkloadFiles.write(Recipe.EIGHTH.generate(1, new Load(8_000, 10)), scratch);
      return enter(builds, NetworkContestant.class, scratch, pairing.name());
    } finally {
      NetworkFolder.deleteTree(scratch);
    }
  }

  private static List<Contestant> enter(
      List<Build> builds, Class<? extends Contestant> type, Object... arguments)
      throws IOException {
    List<Contestant> contestants = new ArrayList<>();
    for (Build build : builds) {
      contestants.add(build.enter(type, arguments));
    }
    return contestants;
  }
}
