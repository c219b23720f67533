package org.tidewater.server.http.caller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Gives all the readers of one loop a quarter of its time, a few milliseconds at a stretch. A trade
 * needs many turns of the loop, and waits out a stretch in each, so the stretch matters more than
 * the quarter. Whoever has had the least goes next. It is used on the loop, and no step may throw.
 */
public final class ReadTurns {
  private static final int ONE_PART_IN = 4;
  private static final long STRETCH_NANOS = MILLISECONDS.toNanos(4);
  private static final long CREDIT_NANOS = STRETCH_NANOS * (ONE_PART_IN - 1);

  /** No step is long by design, so more than this was a pause of the whole process. */
  private static final long MOST_OWED_NANOS = MILLISECONDS.toNanos(200);

  /** A line takes this many, and more while they look likely to start within the expected wait. */
  private static final int ALWAYS_ROOM_FOR = 8;

  private static final long EXPECTED_WAIT_NANOS = MILLISECONDS.toNanos(250);
  private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(1_000);

  private record Waiting(Runnable step, @Nullable Runnable refuse, long sinceNanos) {}

  /** Steps that run in order, and share one claim on the readers' time. */
  public static final class Line {
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private long hadNanos;
    private long lastStepNanos;

    /** The lesser of the last two, so that one pause turns nobody away. */
    private long stepNanos;
  }

  private final Queue<Line> lines =
      new PriorityQueue<>(Comparator.comparingLong(line -> line.hadNanos));

  /** What the line last served had had. One that was idle starts here, so it saves nothing up. */
  private long leastHadNanos;

  private long owedNanos;
  private long reckonedNanos;

  /** Steps are running, or will be when the rest is over. */
  private boolean busy;

  public boolean hasRoom(Line line) {
    int ahead = line.waiting.size();
    return ahead < ALWAYS_ROOM_FOR
        || ahead * line.stepNanos * ONE_PART_IN * lines.size() < EXPECTED_WAIT_NANOS;
  }

  /** Runs the step in its turn, which may be now, or else {@code refuse} if that is too far off. */
  public void offer(EventExecutor loop, Line line, Runnable step, Runnable refuse) {
    if (hasRoom(line)) {
      add(loop, line, new Waiting(step, refuse, loop.ticker().nanoTime()));
    } else {
      refuse.run();
    }
  }

  /** The same for a step that waits however long it takes. The caller bounds how many there are. */
  public void await(EventExecutor loop, Line line, Runnable step) {
    add(loop, line, new Waiting(step, null, 0));
  }

  private void add(EventExecutor loop, Line line, Waiting step) {
    if (line.waiting.isEmpty()) {
      line.hadNanos = Math.max(line.hadNanos, leastHadNanos);
      lines.add(line);
    }
    line.waiting.add(step);
    if (!busy) {
      serve(loop);
    }
  }

  private void serve(EventExecutor loop) {
    busy = true;
    long nowNanos = loop.ticker().nanoTime();
    owedNanos -= Math.clamp(nowNanos - reckonedNanos, 0, owedNanos);
    while (!lines.isEmpty() && owedNanos <= CREDIT_NANOS) {
      long tookNanos = runNext(loop);
      nowNanos += tookNanos;
      owedNanos = Math.min(MOST_OWED_NANOS, owedNanos + tookNanos * (ONE_PART_IN - 1));
    }
    reckonedNanos = nowNanos;
    refuseStale(nowNanos);
    busy = !lines.isEmpty();
    if (busy) {
      // Resting for a whole stretch's worth would add that much to a light reader's wait.
      long restNanos = Math.max(0, owedNanos - CREDIT_NANOS) + MILLISECONDS.toNanos(1);
      var _ = loop.schedule(() -> serve(loop), restNanos, NANOSECONDS);
    }
  }

  private long runNext(EventExecutor loop) {
    long startNanos = loop.ticker().nanoTime();
    Line line = lines.remove();
    leastHadNanos = line.hadNanos;
    // It stays in its line meanwhile, so that a step which it adds does not queue the line twice.
    line.waiting.getFirst().step.run();
    line.waiting.removeFirst();
    long tookNanos = loop.ticker().nanoTime() - startNanos;
    line.hadNanos += tookNanos;
    line.stepNanos = Math.min(line.lastStepNanos, tookNanos);
    line.lastStepNanos = tookNanos;
    if (!line.waiting.isEmpty()) {
      lines.add(line);
    }
    return tookNanos;
  }

  private void refuseStale(long nowNanos) {
    List<Runnable> refusals = new ArrayList<>();
    for (Line line : lines) {
      for (Waiting first = line.waiting.peek();
          first != null && first.refuse != null && nowNanos - first.sinceNanos > LONGEST_WAIT_NANOS;
          first = line.waiting.peek()) {
        refusals.add(first.refuse);
        line.waiting.remove();
      }
    }
    lines.removeIf(line -> line.waiting.isEmpty());
    refusals.forEach(Runnable::run);
  }
}
