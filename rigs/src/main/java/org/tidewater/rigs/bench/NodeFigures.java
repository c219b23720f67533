package org.tidewater.rigs.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ProcessFigures;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.network.client.Parallel;
import org.tidewater.protocol.value.LedgerName;

/**
 * Adds the nodes' own figures to each line of a replay's progress. It holds up neither the replay
 * nor the next line: a process that has not answered by then is left out.
 */
final class NodeFigures implements Consumer<String>, AutoCloseable {
  private static final ClientOptions ONE_TRY =
      ClientOptions.DEFAULT.withoutRetries().withTimeout(Duration.ofSeconds(5));
  private static final Duration TIME_TO_CONNECT = Duration.ofMinutes(1);
  private static final int CALLS_AT_ONCE = 32;
  private static final double MEGABYTE = 1e6;

  /** One replica. Each process is measured through that of its first ledger. */
  private record Source(ProcessPlan process, LedgerName ledger, LedgerClient client) {
    boolean speaksForProcess() {
      return ledger.equals(process.ledgers().getFirst());
    }
  }

  private record Sample(Source source, ProcessFigures figures, long atNanos) {}

  private final Connector connector = new Connector(1);
  private final ExecutorService reporter = Executors.newSingleThreadExecutor();
  private final List<Source> sources = new ArrayList<>();
  private final Map<LedgerName, Integer> terms = new HashMap<>();
  private final Map<String, Sample> lastOfProcess = new HashMap<>();
  private final NetworkFolder folder;
  private final Plan plan;
  private final Duration patience;
  private final Consumer<String> out;

  /** Asks once at the start, so that no connection is first made under load. */
  NodeFigures(NetworkFolder folder, Duration period, Consumer<String> out) throws IOException {
    this.folder = folder;
    this.out = out;
    patience = period.multipliedBy(3).dividedBy(4);
    plan = folder.readPlan();
    var profiles = folder.readProfiles(plan.ledgers().toList());
    for (ProcessPlan process : plan.processes()) {
      // One replica of each ledger is enough to count its elections.
      List<LedgerName> ledgers = process.ledgers();
      for (LedgerName ledger : process.replica() == 0 ? ledgers : ledgers.subList(0, 1)) {
        var profile = requireNonNull(profiles.get(ledger));
        LedgerClient client = connector.client(profile, ONE_TRY.pinnedTo(process.replica()));
        sources.add(new Source(process, ledger, client));
      }
    }
    out.accept("  At the start: " + describe(System.nanoTime() + TIME_TO_CONNECT.toNanos()));
  }

  /** Returns once every line so far has been printed. */
  void awaitReported() {
    CompletableFuture.runAsync(() -> {}, reporter).join();
  }

  @Override
  public void accept(String line) {
    long endNanos = System.nanoTime() + patience.toNanos();
    reporter.execute(() -> out.accept(line + "; " + describe(endNanos)));
  }

  @Override
  public void close() {
    reporter.close();
    connector.close();
  }

  private String describe(long endNanos) {
    long startNanos = System.nanoTime();
    List<Sample> heard =
        Parallel.map(sources, CALLS_AT_ONCE, source -> ask(source, startNanos, endNanos)).stream()
            .flatMap(answer -> answer.join().stream())
            .toList();
    List<Sample> processes = heard.stream().filter(s -> s.source.speaksForProcess()).toList();
    List<String> parts = new ArrayList<>();
    parts.add(countElections(heard) + " elections");
    long heap = processes.stream().mapToLong(sample -> sample.figures.heapAfterGcBytes()).sum();
    parts.add(megabytes("heap after GC", heap));
    long disk = folder.dataBytes(plan);
    if (disk > 0) {
      parts.add(megabytes("disk", disk));
    }
    describeCores(processes).ifPresent(parts::add);
    if (processes.size() < plan.processes().size()) {
      parts.add(plan.processes().size() - processes.size() + " processes did not answer");
    }
    return String.join("; ", parts);
  }

  /** Waits only so long that every source is asked in time, however many are silent. */
  private CompletableFuture<Optional<Sample>> ask(Source source, long startNanos, long endNanos) {
    long leftNanos = endNanos - System.nanoTime();
    if (leftNanos <= 0) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Sample>> answer =
        source
            .client
            .processFigures()
            .thenApply(figures -> Optional.of(new Sample(source, figures, System.nanoTime())))
            .exceptionally(_ -> Optional.empty())
            .completeOnTimeout(Optional.empty(), leftNanos, TimeUnit.NANOSECONDS);
    long turnNanos = (endNanos - startNanos) / 2 / Math.ceilDiv(sources.size(), CALLS_AT_ONCE);
    answer.copy().completeOnTimeout(Optional.empty(), turnNanos, TimeUnit.NANOSECONDS).join();
    return answer;
  }

  /** By how much the ledgers' terms have risen since they were last asked. */
  private int countElections(List<Sample> heard) {
    int elections = 0;
    for (Sample sample : heard) {
      int term = sample.figures.term();
      int before = terms.getOrDefault(sample.source.ledger, term);
      elections += Math.max(0, term - before);
      terms.put(sample.source.ledger, Math.max(before, term));
    }
    return elections;
  }

  /** Each process's use is over the time between its own two answers. */
  private Optional<String> describeCores(List<Sample> processes) {
    double total = 0;
    double most = -1;
    String busiest = "";
    for (Sample sample : processes) {
      String name = sample.source.process.name();
      Sample last = lastOfProcess.put(name, sample);
      if (last == null) {
        continue;
      }
      long now = sample.figures.cpuMilliseconds();
      long before = last.figures.cpuMilliseconds();
      // A process that has restarted counts from zero again.
      double cores = (now < before ? now : now - before) * 1e6 / (sample.atNanos - last.atNanos);
      total += cores;
      if (cores > most) {
        most = cores;
        busiest = name;
      }
    }
    return most < 0
        ? Optional.empty()
        : Optional.of(String.format(Locale.ROOT, "%.1f cores, %.2f in %s", total, most, busiest));
  }

  private static String megabytes(String what, long bytes) {
    return String.format(Locale.ROOT, "%s %,.0f MB", what, bytes / MEGABYTE);
  }
}
