package org.tidewater.ledger.liquidity;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;

/** Values by a pair of numbers. Most look-ups find nothing, and those read one word at most. */
final class PairMap<V> {
  private record Entry<V>(long first, long second, V value) {}

  private final Rows<Entry<V>> entries = new Rows<>(0);
  private final Index index = new Index();
  private final Salt salt;

  PairMap(Salt salt) {
    this.salt = salt;
  }

  @Nullable V get(long first, long second) {
    int slot = slotOf(first, second);
    return slot == Rows.NONE ? null : entries.attached(slot).value();
  }

  long touch(long first, long second) {
    return index.touch(salt.of(first, second));
  }

  /** The key must be new. */
  void add(long first, long second, V value) {
    int slot = entries.add();
    entries.attach(slot, new Entry<>(first, second, value));
    index.add(salt.of(first, second), slot);
  }

  /** Null stands for no value, both before and after. */
  @SuppressWarnings("ReferenceEquality") // It asks whether the value has been replaced.
  void change(long first, long second, Function<@Nullable V, @Nullable V> change) {
    V before = get(first, second);
    V after = change.apply(before);
    if (after != before) {
      remove(first, second);
      if (after != null) {
        add(first, second, after);
      }
    }
  }

  @Nullable V remove(long first, long second) {
    int slot = slotOf(first, second);
    if (slot == Rows.NONE) {
      return null;
    }
    V value = entries.attached(slot).value();
    index.remove(salt.of(first, second), slot);
    entries.remove(slot);
    return value;
  }

  private int slotOf(long first, long second) {
    if (entries.size() == 0) {
      return Rows.NONE;
    }
    long digest = salt.of(first, second);
    for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
      Entry<V> entry = entries.attached(index.slot(at));
      if (entry.first() == first && entry.second() == second) {
        return index.slot(at);
      }
    }
    return Rows.NONE;
  }
}
