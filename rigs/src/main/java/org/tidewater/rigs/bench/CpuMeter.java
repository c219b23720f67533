package org.tidewater.rigs.bench;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.local.LocalNetwork;

/** Samples CPU time through a replay, so that the idle wait for the last expiry can be left out. */
final class CpuMeter implements AutoCloseable {
  private static final long SAMPLE_MILLIS = 500;

  /** CPU time used by the network's processes on this machine, and by this one. */
  record Use(Duration servers, Duration driver, Map<String, Duration> byThread) {}

  private final @Nullable LocalNetwork network;
  private final ThreadTimes threads = new ThreadTimes();
  private final long startNanos = System.nanoTime();
  private final NavigableMap<Long, Use> samples = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** Time zero is now. */
  CpuMeter(@Nullable LocalNetwork network) {
    this.network = network;
    sample();
    var _ =
        timer.scheduleAtFixedRate(
            this::sample, SAMPLE_MILLIS, SAMPLE_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** From time zero to the first sample at or after this moment. */
  Use until(long millis) {
    Map.Entry<Long, Use> end = samples.ceilingEntry(millis);
    Use last = requireNonNull(end == null ? samples.lastEntry() : end).getValue();
    Use first = requireNonNull(samples.firstEntry()).getValue();
    Map<String, Duration> byThread = new TreeMap<>(last.byThread());
    first.byThread().forEach((kind, before) -> byThread.merge(kind, before, Duration::minus));
    return new Use(
        last.servers().minus(first.servers()), last.driver().minus(first.driver()), byThread);
  }

  @Override
  public void close() {
    timer.close();
    sample();
  }

  private void sample() {
    Duration driver = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    samples.put(
        millis,
        network == null
            ? new Use(Duration.ZERO, driver, Map.of())
            : new Use(network.cpuTime(), driver, threads.read(network.all())));
  }
}
