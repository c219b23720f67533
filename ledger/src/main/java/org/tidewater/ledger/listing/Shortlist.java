package org.tidewater.ledger.listing;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Picks one page out of items that come in any order, without sorting them all. */
final class Shortlist<K extends Comparable<K>, V> {
  private final @Nullable K after;
  private final int limit;
  private final NavigableMap<K, V> first = new TreeMap<>();
  private boolean overflowed;

  Shortlist(@Nullable K after, int limit) {
    this.after = after;
    this.limit = Math.max(1, limit);
  }

  /** Whether an item with this key would be on the page, were it offered now. */
  boolean wants(K key) {
    return !isPassed(key) && (first.size() < limit || key.compareTo(first.lastKey()) < 0);
  }

  void offer(K key, Supplier<V> value) {
    overflowed |= first.size() == limit && !isPassed(key);
    if (wants(key)) {
      first.put(key, value.get());
      if (first.size() > limit) {
        first.pollLastEntry();
      }
    }
  }

  /** The same for keys that may repeat. One that has dropped off the page never comes back. */
  void merge(K key, V value, BinaryOperator<V> sum) {
    if (first.computeIfPresent(key, (_, earlier) -> sum.apply(earlier, value)) == null) {
      offer(key, () -> value);
    }
  }

  private boolean isPassed(K key) {
    return after != null && key.compareTo(after) <= 0;
  }

  NavigableMap<K, V> page() {
    return first;
  }

  /** The cursor of the next page, or null if this one holds all that is left. */
  @Nullable K next() {
    return overflowed ? first.lastKey() : null;
  }
}
