package org.tidewater.rigs.scenario.large;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tidewater.api.client.LedgerClient;

/**
 * Asks one replica a trivial question every few milliseconds. Its loop gives the answer, so the
 * slowest is an upper bound on how long anything held that loop.
 */
final class LatencyProbe implements AutoCloseable {
  private static final long GAP_MILLIS = 2;
  private static final Pattern PAUSE = Pattern.compile("\\[(\\d+)ms].* Pause .* (\\d+)[.,]\\d+ms");

  /**
   * The slowest answers.
   *
   * @param heldMillis not counting the time for which the collector had stopped every thread
   */
  record Slowest(long heldMillis, long withCollectorMillis) {}

  private record Span(long fromMillis, long toMillis) {
    long millis() {
      return toMillis - fromMillis;
    }

    long millisWithin(Span other) {
      return Math.max(
          0, Math.min(toMillis, other.toMillis) - Math.max(fromMillis, other.fromMillis));
    }
  }

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final List<Span> waits = new ArrayList<>();
  private final LedgerClient replica;

  LatencyProbe(LedgerClient replica) {
    this.replica = replica;
    replica.ready().join();
    ask();
    var _ = timer.scheduleWithFixedDelay(this::ask, 0, GAP_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** The JVM option that writes what {@link #stop} reads. */
  static String loggingTo(Path collectorLog) {
    return "\"-Xlog:gc:file=" + collectorLog + ":timemillis\"";
  }

  private void ask() {
    long startMillis = System.currentTimeMillis();
    long endMillis = replica.ready().handle((_, _) -> System.currentTimeMillis()).join();
    waits.add(new Span(startMillis, endMillis));
  }

  /** Waits for the answer that is due, and asks no more. */
  Slowest stop(Path collectorLog) throws IOException {
    timer.close();
    List<Span> pauses = new ArrayList<>();
    for (String line : Files.readAllLines(collectorLog)) {
      Matcher pause = PAUSE.matcher(line);
      if (pause.matches()) {
        long endMillis = Long.parseLong(pause.group(1));
        pauses.add(new Span(endMillis - Long.parseLong(pause.group(2)), endMillis));
      }
    }
    return new Slowest(
        waits.stream()
            .mapToLong(wait -> wait.millis() - pauses.stream().mapToLong(wait::millisWithin).sum())
            .max()
            .orElseThrow(),
        waits.stream().mapToLong(Span::millis).max().orElseThrow());
  }

  @Override
  public void close() {
    timer.close();
    replica.close();
  }
}
