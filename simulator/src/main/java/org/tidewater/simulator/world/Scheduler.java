package org.tidewater.simulator.world;

import java.time.Instant;
import java.util.PriorityQueue;

/** True time, and all that is due to happen. Equal times run in the order of scheduling. */
public final class Scheduler {
  private static final long EPOCH_MILLIS = Instant.parse("2027-01-04T09:00:00Z").toEpochMilli();

  /** A seed has about 400,000 on its main network. */
  private static final long MOST_STEPS = 20_000_000;

  private record Event(long micros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return micros != other.micros
          ? Long.compare(micros, other.micros)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> due = new PriorityQueue<>();
  private long micros;
  private long scheduled;
  private volatile long steps;

  /** Since the run began. */
  public long micros() {
    return micros;
  }

  /** How often {@link #step} has been called. Any thread may ask. */
  public long steps() {
    return steps;
  }

  /** What a correct wall clock shows. */
  public long wallMillis() {
    return wallMillisAt(micros);
  }

  public static long wallMillisAt(long micros) {
    return EPOCH_MILLIS + micros / 1_000;
  }

  public void at(long whenMicros, Runnable action) {
    due.add(new Event(Math.max(micros, whenMicros), scheduled++, action));
  }

  public void afterMillis(long millis, Runnable action) {
    at(micros + millis * 1_000, action);
  }

  /** Runs the action once the current event is over, and so outside any host's turn. */
  public void soon(Runnable action) {
    at(micros, action);
  }

  /** Runs the next event, or moves to the limit and returns false if none is due by then. */
  public boolean step(long limitMicros) {
    long taken = steps + 1;
    steps = taken;
    if (taken > MOST_STEPS) {
      throw new EndlessRun("it has had " + MOST_STEPS + " events");
    }
    Event next = due.peek();
    if (next == null || next.micros > limitMicros) {
      micros = Math.max(micros, limitMicros);
      return false;
    }
    due.remove();
    micros = next.micros;
    next.action.run();
    return true;
  }
}
