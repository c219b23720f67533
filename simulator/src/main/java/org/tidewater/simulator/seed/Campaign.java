package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds on several threads. Each seed stays on one, and shares nothing. */
public final class Campaign {
  /** A seed that broke a promise, or made the simulator itself throw. */
  public record Failure(long seed, long atMicros, Throwable cause) {}

  /** Called on the seeds' threads, one call at a time. */
  public interface Progress {
    default void passed(Tally soFar) {}

    default void failed(Failure failure) {}
  }

  private final long lastSeed;
  private final int mostFailures;
  private final Consumer<SeedRun> preparation;
  private final Progress progress;
  private final AtomicLong nextSeed;
  private final List<Failure> failures = new ArrayList<>();
  private Tally tally = Tally.NONE;

  /**
   * Sets up the seeds from the first to the last, both included.
   *
   * @param mostFailures no new seed starts after so many
   * @param preparation sees each run before it starts
   */
  public Campaign(
      long firstSeed,
      long lastSeed,
      int mostFailures,
      Consumer<SeedRun> preparation,
      Progress progress) {
    this.nextSeed = new AtomicLong(firstSeed);
    this.lastSeed = lastSeed;
    this.mostFailures = mostFailures;
    this.preparation = preparation;
    this.progress = progress;
  }

  public void run(int threads) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < threads; i++) {
        pool.execute(this::work);
      }
    }
  }

  /** Of the seeds that passed. */
  public synchronized Tally tally() {
    return tally;
  }

  public synchronized List<Failure> failures() {
    return failures.stream().sorted(Comparator.comparingLong(Failure::seed)).toList();
  }

  private void work() {
    long seed;
    while (failures().size() < mostFailures && (seed = nextSeed.getAndIncrement()) <= lastSeed) {
      SeedRun run = null;
      try {
        run = new SeedRun(seed);
        preparation.accept(run);
        passed(run.run());
      } catch (RuntimeException | Error e) {
        failed(
            new Failure(seed, run == null ? 0 : run.simulation().world().timeline().micros(), e));
      }
    }
  }

  private synchronized void passed(Tally one) {
    tally = tally.plus(one);
    progress.passed(tally);
  }

  private synchronized void failed(Failure failure) {
    failures.add(failure);
    progress.failed(failure);
  }
}
