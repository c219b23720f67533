package org.tidewater.server.http.side;

import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps what readers have done beside the loops to a few of the process's cores. */
final class SideWork {
  private static final int CORES = Math.max(1, Runtime.getRuntime().availableProcessors() / 8);

  /** Well inside the silence after which a client gives a replica up. */
  private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** For work that never waits. */
  static final Executor THREADS =
      Executors.newFixedThreadPool(CORES, Thread.ofPlatform().daemon().name("reader").factory());

  /** Each has a thread, since it waits for its client. */
  static final AtomicInteger DOWNLOADS = new AtomicInteger();

  private static final ThreadLocal<Long> RESTED_FOR_NANOS = ThreadLocal.withInitial(() -> 0L);

  private SideWork() {}

  /** Leaves the cores to other downloads, in proportion to this thread's work since it last did. */
  static void rest() {
    long usedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long workedNanos = usedNanos - RESTED_FOR_NANOS.get();
    RESTED_FOR_NANOS.set(usedNanos);
    try {
      TimeUnit.NANOSECONDS.sleep(
          Math.min(workedNanos * (DOWNLOADS.get() - CORES) / CORES, LONGEST_REST_NANOS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt(); // Its client has gone, which its next step finds.
    }
  }
}
