package org.tidewater.ledger.context;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Timers, ordered by time and then by key, so that a restored agenda fires in the same order. */
public final class Agenda<K extends Comparable<K>> {
  public static final long NEVER = Long.MAX_VALUE;

  private record Timer<K extends Comparable<K>>(long dueMillis, K key)
      implements Comparable<Timer<K>> {
    @Override
    public int compareTo(Timer<K> other) {
      return dueMillis != other.dueMillis
          ? Long.compare(dueMillis, other.dueMillis)
          : key.compareTo(other.key);
    }
  }

  private final NavigableSet<Timer<K>> timers = new TreeSet<>();

  /** Moves a key's timer, where {@link #NEVER} stands for none, and returns its new time. */
  public long move(K key, long fromMillis, long toMillis) {
    if (fromMillis != toMillis && fromMillis != NEVER) {
      timers.remove(new Timer<>(fromMillis, key));
    }
    if (fromMillis != toMillis && toMillis != NEVER) {
      timers.add(new Timer<>(toMillis, key));
    }
    return toMillis;
  }

  public long nextMillis() {
    return timers.isEmpty() ? NEVER : timers.first().dueMillis();
  }

  /** Hands over each key that is due. The action must move that key's timer past now. */
  public void fire(long nowMillis, Consumer<K> action) {
    while (nextMillis() <= nowMillis) {
      Timer<K> timer = timers.first();
      action.accept(timer.key());
      Invariant.check(!timers.contains(timer), "a timer that fired is still set");
    }
  }
}
