package org.tidewater.ledger.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Digests;

/**
 * Finds the pages on which a key may be, from four bytes a key outside the heap. It never misses,
 * and about one absent key in 15,000 for each full table costs a needless page read. It is built
 * again from the pages at a restart, so no snapshot holds it.
 *
 * <p>Keys go into the newest of a series of tables. None is ever rehashed, so there is no pause,
 * and a whole table goes when its pages have.
 */
final class PageIndex {
  private static final int PAGE_BITS = 15;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final int FEWEST_SLOTS = 1 << 10;

  /** A look-up misses the cache once in each table, so they grow sixteenfold. */
  private static final int GROWTH = 32;

  private static final int MOST_SLOTS = 1 << 22;

  /** Oldest first. */
  private final List<Table> tables = new ArrayList<>();

  private long keys;

  /** Pages must come in order. */
  void add(long digest, long page) {
    if (tables.isEmpty() || !tables.getLast().hasRoomFor(page)) {
      tables.add(
          new Table(Math.clamp(GROWTH * Long.highestOneBit(keys), FEWEST_SLOTS, MOST_SLOTS), page));
    }
    tables.getLast().add(digest, page);
    keys++;
  }

  /** The first thing that {@code search} finds on a page that may hold this key. */
  <T> @Nullable T find(long digest, LongFunction<@Nullable T> search) {
    // With no branch between them, the tables' cache misses overlap instead of following in turn.
    int homes = 0;
    for (int i = 0; i < tables.size(); i++) {
      homes |= tables.get(i).atHome(digest);
    }
    T found = null;
    for (int i = tables.size() - 1; homes != 0 && i >= 0 && found == null; i--) {
      found = tables.get(i).find(digest, search);
    }
    return found;
  }

  /** Starts these keys' loads in so many of the newest tables, and forgets the keys. */
  long touch(Digests digests, int newest) {
    long sum = 0;
    for (int place = Math.max(0, tables.size() - newest);
        digests.size() > 0 && place < tables.size();
        place++) {
      Table table = tables.get(place);
      for (int i = 0; i < digests.size(); i++) {
        sum += table.atHome(digests.get(i));
      }
    }
    digests.clear();
    return sum;
  }

  void forgetBefore(long page) {
    while (!tables.isEmpty() && tables.getFirst().lastPage < page) {
      keys -= tables.removeFirst().size;
    }
  }

  /** A slot is 0, or part of a digest above a page's distance from the table's first. */
  private static final class Table {
    private final ByteBuffer slots;
    private final int mask;
    private final long firstPage;
    private long lastPage;
    private int size;

    Table(int capacity, long firstPage) {
      this.slots = ByteBuffer.allocateDirect(capacity * Integer.BYTES);
      this.mask = capacity - 1;
      this.firstPage = firstPage;
    }

    boolean hasRoomFor(long page) {
      return size < mask / 4 * 3 && page - firstPage <= PAGE_MASK;
    }

    void add(long digest, long page) {
      int slot = (int) digest & mask;
      while (at(slot) != 0) {
        slot = (slot + 1) & mask;
      }
      slots.putInt(slot * Integer.BYTES, fingerprint(digest) | (int) (page - firstPage));
      lastPage = page;
      size++;
    }

    <T> @Nullable T find(long digest, LongFunction<@Nullable T> search) {
      int fingerprint = fingerprint(digest);
      T found = null;
      for (int slot = (int) digest & mask;
          found == null && at(slot) != 0;
          slot = (slot + 1) & mask) {
        if ((at(slot) & ~PAGE_MASK) == fingerprint) {
          found = search.apply(firstPage + (at(slot) & PAGE_MASK));
        }
      }
      return found;
    }

    int atHome(long digest) {
      return at((int) digest & mask);
    }

    private int at(int slot) {
      return slots.getInt(slot * Integer.BYTES);
    }

    private static int fingerprint(long digest) {
      int high = (int) (digest >>> Integer.SIZE) & ~PAGE_MASK;
      return high != 0 ? high : 1 << PAGE_BITS;
    }
  }
}
