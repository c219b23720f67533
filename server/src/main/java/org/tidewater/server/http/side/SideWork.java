package org.tidewater.server.http.side;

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

  private SideWork() {}

  /** How long a download leaves the cores to others, after working for this long. */
  static long restNanos(long workedNanos) {
    return Math.clamp(workedNanos * (DOWNLOADS.get() - CORES) / CORES, 0, LONGEST_REST_NANOS);
  }
}
