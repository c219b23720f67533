package org.tidewater.replica.consensus;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.tidewater.replica.port.Clock;

/**
 * MicroRaft's clock and executor. Its heartbeat settings are whole seconds, so its time runs four
 * times as fast as ours. Tasks run on the caller's stack.
 */
final class LibraryTime implements RaftNodeExecutor, InstantSource {
  static final int SPEED = 4;

  /** One of the library's seconds. */
  static final int HEARTBEAT_MILLIS = 1000 / SPEED;

  /** The library takes a time of zero to mean "never", so its clock starts well past that. */
  private static final long ORIGIN_MILLIS = 1_000_000;

  /**
   * The clock is read at every heartbeat, so a longer gap means that this host was stalled and
   * could neither send nor hear. Peers are not blamed for that time, or one stall of a shared disk
   * would unseat every leader at once. Nothing rests on a lease, so this costs no safety.
   */
  private static final int LONGEST_STEP_MILLIS = HEARTBEAT_MILLIS + 50;

  private record Timer(long dueMillis, long order, Runnable task) {}

  private final Clock clock;
  private final Candidacy candidacy;
  private final int phaseMillis;
  private final ArrayDeque<Runnable> submitted = new ArrayDeque<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueMillis).thenComparingLong(Timer::order));
  private long scheduled;
  private long readMillis;
  private long awakeMillis;

  LibraryTime(Clock clock, int self, int size, Candidacy candidacy) {
    this.clock = clock;
    this.candidacy = candidacy;
    this.phaseMillis = HEARTBEAT_MILLIS * self / size;
  }

  @Override
  public long millis() {
    observe();
    return ORIGIN_MILLIS + awakeMillis * SPEED;
  }

  /** Lets so many of our milliseconds pass at once. No timer falls due by it. */
  void skip(int millis) {
    awakeMillis += millis;
  }

  private void observe() {
    long now = clock.monotonicMillis();
    awakeMillis += Math.min(now - readMillis, LONGEST_STEP_MILLIS);
    readMillis = now;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  /** The library relies on these not running until the task that submitted them has ended. */
  @Override
  public void submit(Runnable task) {
    submitted.add(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long delayMillis = unit.toMillis(delay) / SPEED;
    if (task instanceof LeaderElectionTimeoutTask) {
      // The library would let an earlier election's timer end this one.
      timers.removeIf(timer -> timer.task() instanceof LeaderElectionTimeoutTask);
      delayMillis = candidacy.waitMillis(delayMillis);
    }
    long due = clock.monotonicMillis() + delayMillis;
    timers.add(new Timer(unit == TimeUnit.SECONDS ? nearestBeat(due) : due, scheduled++, task));
  }

  /**
   * Heartbeats keep to a beat, so that a host's idle replicas wake together. Followers look for a
   * dead leader on the same beat, and each has its own phase so that they do not split the vote.
   */
  private long nearestBeat(long millis) {
    long latest = millis + HEARTBEAT_MILLIS / 2;
    return latest - Math.floorMod(latest - phaseMillis, HEARTBEAT_MILLIS);
  }

  void runSubmitted() {
    while (!submitted.isEmpty()) {
      submitted.remove().run();
    }
  }

  void runTimers(long nowMillis) {
    observe();
    while (nextDueMillis() <= nowMillis) {
      timers.remove().task().run();
      runSubmitted();
    }
  }

  long nextDueMillis() {
    return timers.isEmpty() ? Long.MAX_VALUE : timers.element().dueMillis();
  }
}
