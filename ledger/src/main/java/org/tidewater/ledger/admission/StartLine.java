package org.tidewater.ledger.admission;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.tidewater.ledger.table.Timers;

/** The parties that wait for a place in one {@link Window}, by when their turns are due. */
final class StartLine {
  private static final long SECOND_MILLIS = 1_000;

  /** One that is due later than so many others' seconds is taken to be behind everybody. */
  private static final int MOST_SECONDS_COUNTED = 32;

  private final Timers order = new Timers();
  private final NavigableMap<Long, Integer> bySecond = new TreeMap<>();
  private int size;

  void add(int slot, long dueMillis, long number) {
    order.set(slot, dueMillis, number);
    count(dueMillis, 1);
  }

  void remove(int slot, long dueMillis) {
    order.clear(slot);
    count(dueMillis, -1);
  }

  private void count(long dueMillis, int change) {
    size += change;
    bySecond.merge(dueMillis / SECOND_MILLIS, change, (a, b) -> a + b == 0 ? null : a + b);
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Its slot. */
  int first() {
    return order.first();
  }

  /** About how many would be before one that is due then. */
  long countBefore(long dueMillis) {
    long second = dueMillis / SECOND_MILLIS;
    if (size == 0 || bySecond.lastKey() <= second) {
      return size;
    }
    long count = 0;
    int seconds = 0;
    for (int parties : bySecond.headMap(second, true).values()) {
      count += parties;
      if (++seconds > MOST_SECONDS_COUNTED) {
        return size;
      }
    }
    return count;
  }
}
