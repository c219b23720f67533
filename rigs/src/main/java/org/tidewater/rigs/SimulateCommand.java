package org.tidewater.rigs;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.seed.Aim;
import org.tidewater.simulator.seed.Campaign;
import org.tidewater.simulator.seed.RunCounts;
import org.tidewater.simulator.seed.SeedRun;
import org.tidewater.simulator.world.Trace;
import org.tidewater.simulator.world.Violation;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    description = "Runs seeded networks under faults in the deterministic simulator.")
@SuppressWarnings("NullAway.Init")
final class SimulateCommand extends Subcommand implements Campaign.Progress {
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,18})(?:-([0-9]{1,18}))?");
  private static final int MOST_THREADS = 1_024;
  private static final long PROGRESS_NANOS = 10_000_000_000L;

  @Option(
      names = "--seeds",
      required = true,
      paramLabel = "A-B",
      description = "The first and last seed, or one seed.")
  String seeds;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "How many seeds run at once. Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Starts no new seed after so many have failed. Default: ${DEFAULT-VALUE}.")
  int maxFailures = 10;

  @Option(
      names = "--trace",
      description = "Prints every fault, message, log line and answer of one seed.")
  boolean trace;

  @Option(
      names = "--relapses",
      description = "Crashes every ledger's replicas as they recover from damage, not just a few.")
  boolean relapses;

  @Option(
      names = "--aim",
      paramLabel = "WORDS",
      description =
          "Runs one stage of each seed, or fixes some of its draws, such as"
              + " traffic,keepers,no-cheaters.")
  @Nullable String aimWords;

  private Aim aim = Aim.NONE;
  private long seedCount;
  private long lastProgressNanos = System.nanoTime();

  @Override
  public Integer call() throws InterruptedException {
    Matcher range = RANGE.matcher(seeds);
    require(range.matches(), "--seeds is a range such as 1-1000, or one seed");
    long first = Long.parseLong(range.group(1));
    long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
    seedCount = last - first + 1;
    require(seedCount > 0, "--seeds must not end before it starts");
    require(threads >= 1 && threads <= MOST_THREADS, "--threads is from 1 to " + MOST_THREADS);
    require(maxFailures >= 1, "--max-failures is at least 1");
    require(!trace || seedCount == 1, "--trace needs one seed, such as --seeds " + first);
    try {
      aim = words().isEmpty() ? Aim.NONE : Aim.parse(words());
    } catch (IllegalArgumentException e) {
      require(false, "--aim: " + e.getMessage());
    }

    long startNanos = System.nanoTime();
    Campaign campaign = new Campaign(first, last, aim, maxFailures, this::prepare, this);
    campaign.run((int) Math.min(threads, seedCount));
    printTally(campaign.tally());
    return printResult(campaign, (System.nanoTime() - startNanos) / 1e9);
  }

  @Override
  public void passed(RunCounts soFar) {
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_NANOS) {
      lastProgressNanos = System.nanoTime();
      note(soFar.seeds() + " of " + seedCount + " seeds passed");
    }
  }

  @Override
  public void failed(Campaign.Failure failure) {
    Throwable cause = failure.cause();
    String what = cause instanceof Violation ? cause.getMessage() : cause.toString();
    out()
        .println(
            "seed " + failure.seed() + " at " + Trace.seconds(failure.atMicros()) + ": " + what);
    if (trace) {
      cause.printStackTrace(out());
    } else {
      String options = failure.seed() + (words().isEmpty() ? "" : " --aim " + words()) + " --trace";
      out().println("  replay: ./tidewater simulate --seeds " + options);
    }
  }

  private String words() {
    return Stream.of(aimWords, relapses ? "relapses" : null)
        .filter(Objects::nonNull)
        .collect(Collectors.joining(","));
  }

  private void prepare(SeedRun run) {
    if (trace) {
      run.simulation().world().trace().tell(out()::println);
    }
  }

  private void printTally(RunCounts tally) {
    printCount("settlements", tally.settlements());
    printCount("  by name", tally.byName());
    printCount("refunds", tally.refunds());
    printCount("attempts refunded", tally.refundedAttempts());
    printCount("reads checked", tally.reads());
    printCount("seeds with deadlines checked", tally.seedsWithDeadlines());
    out().println("faults:");
    for (FaultKind kind : FaultKind.values()) {
      printCount("  " + kind.label(), tally.faults().getOrDefault(kind, 0L));
    }
    out().printf(Locale.ROOT, "%-26s %016x%n", "digest", tally.digest());
  }

  private int printResult(Campaign campaign, double seconds) {
    RunCounts tally = campaign.tally();
    List<Long> failed = campaign.failures().stream().map(Campaign.Failure::seed).toList();
    if (!failed.isEmpty() || tally.seeds() != seedCount) {
      out()
          .println(
              "FAILED: seeds " + failed + "; " + tally.seeds() + " of " + seedCount + " passed");
      return ExitCode.SOFTWARE;
    }
    if (aim.stage() == null && (tally.settlements() == 0 || tally.faults().isEmpty())) {
      out().println("FAILED: a run with no settlement or no fault shows nothing");
      return ExitCode.SOFTWARE;
    }
    out().printf(Locale.ROOT, "PASSED: seeds %s kept every promise (%.1f s)%n", seeds, seconds);
    return ExitCode.OK;
  }

  private void printCount(String label, long count) {
    out().printf(Locale.ROOT, "%-30s %,12d%n", label, count);
  }
}
