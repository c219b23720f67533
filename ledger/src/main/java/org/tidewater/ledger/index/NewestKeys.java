package org.tidewater.ledger.index;

import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The keys that are in no run yet, in a hash table that is also sorted. A slot is 0, or a key above
 * its page's distance from the first, above a parity bit.
 */
final class NewestKeys {
  private static final int KEY_SHIFT = 16;
  private static final int MOST_DISTANCE = (1 << (KEY_SHIFT - 1)) - 1;
  private static final int FEWEST_HOMES = 16;

  /** Slots past the last home, into which its keys overflow. */
  private static final int SPARE_SLOTS = 16;

  private final int most;
  private final CheckedNumber homes = new CheckedNumber();
  private long[] slots = new long[FEWEST_HOMES + SPARE_SLOTS];
  private int size;
  private final CheckedNumber basePage = new CheckedNumber();
  private long lastPage;

  NewestKeys(int most) {
    this.most = most;
    homes.set(FEWEST_HOMES);
  }

  int size() {
    return size;
  }

  long lastPage() {
    return lastPage;
  }

  long heapBytes() {
    return (long) Long.BYTES * homes.asInt();
  }

  boolean hasRoomFor(long page) {
    return size == 0 || (size < most && page - basePage.get() <= MOST_DISTANCE);
  }

  /** Pages must come in order. */
  void add(long key, long page) {
    if (size == 0) {
      basePage.set(page - 1);
    }
    if (size >= homes.asInt() / 4 * 3) {
      long[] words = slots;
      resize(Math.min(2 * homes.asInt(), most / 3 * 4 + 4));
      Arrays.stream(words).filter(word -> word != 0).forEach(this::put);
    }
    put(Damage.withParity(key << KEY_SHIFT | (page - basePage.get()) << 1, 1));
    lastPage = page;
    size++;
  }

  private void resize(int places) {
    homes.set(places);
    slots = new long[homes.asInt() + SPARE_SLOTS];
  }

  private void put(long word) {
    long homeless = word;
    for (int slot = SortedKeys.home(word >>> KEY_SHIFT, homes.asInt()); homeless != 0; slot++) {
      // The last slot stays empty, and so ends every search.
      if (slot == slots.length - 1) {
        slots = Arrays.copyOf(slots, slots.length + SPARE_SLOTS);
      }
      long there = at(slot);
      if (there == 0 || there > homeless) {
        slots[slot] = homeless;
        homeless = there;
      }
    }
  }

  <T> @Nullable T find(long key, LongFunction<@Nullable T> search) {
    T found = null;
    for (int slot = SortedKeys.home(key, homes.asInt()); found == null; slot++) {
      long word = at(slot);
      if (word == 0 || word >>> KEY_SHIFT > key) {
        break;
      } else if (word >>> KEY_SHIFT == key) {
        found = search.apply(pageOf(word));
      }
    }
    return found;
  }

  long touch(long key) {
    return slots[SortedKeys.home(key, homes.asInt())];
  }

  /** Nothing may be added while it is read. */
  SortedKeys sorted() {
    return new SortedKeys() {
      private int slot;

      @Override
      public long peek() {
        while (slot < slots.length && at(slot) == 0) {
          slot++;
        }
        return slot < slots.length ? slots[slot] >>> KEY_SHIFT : END;
      }

      @Override
      public long take() {
        return pageOf(slots[slot++]);
      }
    };
  }

  void clear() {
    Arrays.fill(slots, 0);
    size = 0;
  }

  private long pageOf(long word) {
    return basePage.get() + ((word >>> 1) & MOST_DISTANCE);
  }

  private long at(int slot) {
    return Damage.checkParity(slots[slot], "the index of outcomes");
  }

  void write(ByteWriter out) {
    out.writeInt(homes.asInt()).writeLong(basePage.get()).writeLong(lastPage).writeInt(size);
    for (int slot = 0; slot < slots.length; slot++) {
      if (at(slot) != 0) {
        out.writeLong(slots[slot]);
      }
    }
  }

  void restore(ByteReader in) {
    resize(in.readInt());
    basePage.set(in.readLong());
    lastPage = in.readLong();
    size = in.readCount();
    for (int i = 0; i < size; i++) {
      put(in.readLong());
    }
  }
}
