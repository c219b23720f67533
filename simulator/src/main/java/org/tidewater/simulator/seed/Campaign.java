package org.tidewater.simulator.seed;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.simulator.world.EndlessRun;

/** Runs a range of seeds on several threads. Each seed stays on one, and shares nothing. */
public final class Campaign {
  /** A seed that broke a promise, or made the simulator itself throw. */
  public record Failure(long seed, long atMicros, Throwable cause) {}

  /** Called on the seeds' threads, one call at a time. */
  public interface Progress {
    default void passed(RunCounts soFar) {}

    default void failed(Failure failure) {}

    /** No new seed starts once this is true. */
    default boolean hasSeenEnough() {
      return false;
    }
  }

  /**
   * The scheduler limits a seed's events. This limits the processor's time in any one of them,
   * which is about ten microseconds as a rule, and does not grow on a crowded machine.
   */
  private static final Duration LONGEST_EVENT = Duration.ofSeconds(60);

  private static final Duration LOOK_GAP = Duration.ofMillis(100);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long lastSeed;
  private final Aim aim;
  private final int mostFailures;
  private final Consumer<SeedRun> preparation;
  private final Progress progress;
  private final AtomicLong nextSeed;
  private final List<Failure> failures = new ArrayList<>();
  private RunCounts tally = RunCounts.NONE;

  /**
   * Sets up the seeds from the first to the last, both included.
   *
   * @param mostFailures no new seed starts after so many
   * @param preparation sees each run before it starts
   */
  public Campaign(
      long firstSeed,
      long lastSeed,
      Aim aim,
      int mostFailures,
      Consumer<SeedRun> preparation,
      Progress progress) {
    this.nextSeed = new AtomicLong(firstSeed);
    this.lastSeed = lastSeed;
    this.aim = aim;
    this.mostFailures = mostFailures;
    this.preparation = preparation;
    this.progress = progress;
  }

  /** Returns when every thread has run out of seeds, or is stuck in one. */
  public void run(int threads) throws InterruptedException {
    run(threads, LONGEST_EVENT);
  }

  void run(int threads, Duration longestEvent) throws InterruptedException {
    List<Worker> workers = Stream.generate(Worker::new).limit(threads).toList();
    workers.forEach(worker -> worker.thread.start());
    for (Worker worker : workers) {
      worker.await(longestEvent);
    }
  }

  /** Of the seeds that passed. */
  public synchronized RunCounts tally() {
    return tally;
  }

  public synchronized List<Failure> failures() {
    return failures.stream().sorted(Comparator.comparingLong(Failure::seed)).toList();
  }

  private synchronized boolean isOver() {
    return failures.size() >= mostFailures || progress.hasSeenEnough();
  }

  private synchronized void passed(RunCounts one) {
    tally = tally.plus(one);
    progress.passed(tally);
  }

  private synchronized void failed(Failure failure) {
    failures.add(failure);
    progress.failed(failure);
  }

  private final class Worker {
    /** A daemon, because nothing can stop code that loops for ever. */
    final Thread thread = Thread.ofPlatform().daemon().unstarted(this::work);

    private volatile long seed;
    private volatile @Nullable SeedRun run;

    private void work() {
      while (!isOver()) {
        run = null;
        seed = nextSeed.getAndIncrement();
        if (seed > lastSeed) {
          return;
        }
        try {
          SeedRun next = new SeedRun(seed, aim);
          run = next;
          preparation.accept(next);
          passed(next.run());
        } catch (RuntimeException | Error e) {
          failed(new Failure(seed, micros(), e));
        }
      }
    }

    void await(Duration longestEvent) throws InterruptedException {
      Position lastSeen = position();
      long cpuThen = cpuNanos();
      long waitedNanos = 0;
      while (!thread.join(LOOK_GAP)) {
        Position now = position();
        if (!now.equals(lastSeen)) {
          lastSeen = now;
          cpuThen = cpuNanos();
          waitedNanos = 0;
        } else if (thread.getState() == Thread.State.WAITING) {
          // A seed has no other thread that could wake it.
          waitedNanos += LOOK_GAP.toNanos();
        }
        if (cpuNanos() - cpuThen + waitedNanos > longestEvent.toNanos()) {
          EndlessRun stuck =
              new EndlessRun("one event has taken " + longestEvent.toSeconds() + " s");
          stuck.setStackTrace(thread.getStackTrace());
          failed(new Failure(now.seed(), micros(), stuck));
          return;
        }
      }
    }

    private long cpuNanos() {
      return THREADS.getThreadCpuTime(thread.threadId());
    }

    private Position position() {
      SeedRun current = run;
      return new Position(seed, current == null ? 0 : current.timeline().steps());
    }

    private long micros() {
      SeedRun current = run;
      return current == null ? 0 : current.timeline().micros();
    }
  }

  private record Position(long seed, long steps) {}
}
