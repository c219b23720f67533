package org.tidewater.rigs.bench;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.rigs.bench.ThreadTimes.Counter;

/** Samples CPU time through a replay, so that the idle wait for the last expiry can be left out. */
final class CpuMeter implements AutoCloseable {
  private static final long SAMPLE_MILLIS = 500;

  /** What this machine spent in so long. */
  record Use(long millis, Map<Counter, Long> counts) {
    long of(Counter counter) {
      return counts.getOrDefault(counter, 0L);
    }

    double cores(Counter counter) {
      return of(counter) / 1e6 / Math.max(1, millis);
    }
  }

  private final @Nullable LocalNetwork network;
  private final ThreadTimes threads = new ThreadTimes();
  private final long startNanos = System.nanoTime();
  private final NavigableMap<Long, Map<Counter, Long>> samples = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** Time zero is now. */
  CpuMeter(@Nullable LocalNetwork network) {
    this.network = network;
    sample();
    var _ =
        timer.scheduleAtFixedRate(
            this::sample, SAMPLE_MILLIS, SAMPLE_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Between the first samples at or after these two moments. */
  Use between(long fromMillis, long toMillis) {
    Map.Entry<Long, Map<Counter, Long>> first = sampleFrom(fromMillis);
    Map.Entry<Long, Map<Counter, Long>> last = sampleFrom(toMillis);
    Map<Counter, Long> counts = new HashMap<>(last.getValue());
    first.getValue().forEach((counter, before) -> counts.merge(counter, -before, Long::sum));
    return new Use(last.getKey() - first.getKey(), counts);
  }

  private Map.Entry<Long, Map<Counter, Long>> sampleFrom(long millis) {
    Map.Entry<Long, Map<Counter, Long>> sample = samples.ceilingEntry(millis);
    return requireNonNull(sample == null ? samples.lastEntry() : sample);
  }

  @Override
  public void close() {
    timer.close();
    sample();
  }

  private void sample() {
    Duration driver = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    Map<Counter, Long> counts = new HashMap<>();
    counts.put(Counter.Whole.DRIVER, driver.toNanos());
    if (network != null) {
      counts.put(Counter.Whole.SERVERS, network.cpuTime().toNanos());
      counts.putAll(threads.read(network.all(), network.folder().path()));
    }
    samples.put(millis, counts);
  }
}
