package org.tidewater.ledger.context;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Timers that fire by time and then by key, so that a restored agenda fires in the same order. Most
 * are cleared long before they are due, so they wait in unsorted lists, one for each span of time,
 * and only the span that the clock has reached is sorted.
 */
public final class Agenda<K extends Comparable<? super K>> {
  public static final long NEVER = Long.MAX_VALUE;

  private static final long SPAN_MILLIS = 256;

  /** One key's timer, which its owner keeps. */
  public static final class Timer<K extends Comparable<? super K>> implements Comparable<Timer<K>> {
    private final K key;
    private long dueMillis = NEVER;
    private @Nullable Timer<K> previous;
    private @Nullable Timer<K> next;

    public Timer(K key) {
      this.key = key;
    }

    public long dueMillis() {
      return dueMillis;
    }

    @Override
    public int compareTo(Timer<K> other) {
      return dueMillis != other.dueMillis
          ? Long.compare(dueMillis, other.dueMillis)
          : key.compareTo(other.key);
    }
  }

  private final NavigableSet<Timer<K>> near = new TreeSet<>();

  /** The first timer of each list, by the start of its span. */
  private final NavigableMap<Long, Timer<K>> far = new TreeMap<>();

  /** Timers before this are near. */
  private long horizonMillis;

  private long nextMillis = NEVER;

  /** Sets a timer, or clears it with {@link #NEVER}. */
  public void set(Timer<K> timer, long dueMillis) {
    if (dueMillis == timer.dueMillis) {
      return;
    }
    if (timer.dueMillis != NEVER) {
      remove(timer);
    }
    timer.dueMillis = dueMillis;
    if (dueMillis != NEVER) {
      add(timer);
    }
  }

  private void add(Timer<K> timer) {
    if (timer.dueMillis < horizonMillis) {
      near.add(timer);
      nextMillis = Math.min(nextMillis, timer.dueMillis);
    } else {
      timer.next = far.put(spanStart(timer.dueMillis), timer);
      if (timer.next != null) {
        timer.next.previous = timer;
      }
      nextMillis = Math.min(nextMillis, spanStart(timer.dueMillis));
    }
  }

  private void remove(Timer<K> timer) {
    if (timer.dueMillis < horizonMillis) {
      near.remove(timer);
      findNext();
      return;
    }
    if (timer.next != null) {
      timer.next.previous = timer.previous;
    }
    if (timer.previous != null) {
      timer.previous.next = timer.next;
    } else if (timer.next != null) {
      far.put(spanStart(timer.dueMillis), timer.next);
    } else {
      far.remove(spanStart(timer.dueMillis));
      findNext();
    }
    timer.previous = null;
    timer.next = null;
  }

  private void findNext() {
    if (near.isEmpty()) {
      nextMillis = far.isEmpty() ? NEVER : far.firstKey();
    } else {
      nextMillis = near.first().dueMillis;
    }
  }

  /** When {@link #fire} is next needed: at the first timer, or at the start of its span. */
  public long nextMillis() {
    return nextMillis;
  }

  /**
   * Hands over each key that is due, while it may go on. The action must move that key's timer past
   * now.
   */
  public void fire(long nowMillis, BooleanSupplier goOn, Consumer<K> action) {
    while (nextMillis <= nowMillis && goOn.getAsBoolean()) {
      fireFirst(action);
    }
  }

  private void fireFirst(Consumer<K> action) {
    if (near.isEmpty()) {
      sortFirstSpan();
      return;
    }
    Timer<K> timer = near.first();
    long dueMillis = timer.dueMillis;
    action.accept(timer.key);
    Invariant.check(timer.dueMillis != dueMillis, "a timer that fired is still set");
  }

  private void sortFirstSpan() {
    horizonMillis = far.firstKey() + SPAN_MILLIS;
    Timer<K> timer = far.pollFirstEntry().getValue();
    while (timer != null) {
      Timer<K> next = timer.next;
      timer.previous = null;
      timer.next = null;
      near.add(timer);
      timer = next;
    }
    findNext();
  }

  private static long spanStart(long millis) {
    return millis - Math.floorMod(millis, SPAN_MILLIS);
  }
}
