package org.tidewater.ledger.archive;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.table.Digests;

/**
 * Finds the pages on which a key may be, from four bytes a key outside the heap. It never misses,
 * and about one absent key in 50,000 for each full table costs a needless page read. It is built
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

  /** Past a MiB they grow gently, or the index would take many times what it is counted as. */
  private static final int SMALL_SLOTS = 1 << 18;

  private static final int LATER_GROWTH = 2;

  private static final int MOST_SLOTS = 1 << 22;

  /**
   * Memory is slow to touch for the first time, and a whole table's would hold the loop. So the
   * next table's segments are made one by one, as the last keys go into the table before.
   */
  private static final int SEGMENT_BITS = 16;

  private static final int SEGMENT_SLOTS = 1 << SEGMENT_BITS;
  private static final int KEYS_BETWEEN_SEGMENTS = 512;

  /** Oldest first. */
  private final List<Table> tables = new ArrayList<>();

  private final List<ByteBuffer> nextSegments = new ArrayList<>();
  private long keys;

  /** Pages must come in order. */
  void add(long digest, long page) {
    if (tables.isEmpty() || !tables.getLast().hasRoomFor(page)) {
      tables.add(newTable(slotsAfter(keys), page));
    }
    Table newest = tables.getLast();
    newest.add(digest, page);
    keys++;
    int room = newest.room();
    if (room % KEYS_BETWEEN_SEGMENTS == 0
        && room / KEYS_BETWEEN_SEGMENTS
            < slotsAfter(keys + room) / SEGMENT_SLOTS - nextSegments.size()) {
      nextSegments.add(newSegment(SEGMENT_SLOTS));
    }
  }

  private static int slotsAfter(long keys) {
    long power = Long.highestOneBit(keys);
    long slots = Math.min(GROWTH * power, Math.max(SMALL_SLOTS, LATER_GROWTH * power));
    return Math.clamp(slots, FEWEST_SLOTS, MOST_SLOTS);
  }

  private Table newTable(int slots, long firstPage) {
    while (nextSegments.size() * SEGMENT_SLOTS < slots) {
      nextSegments.add(newSegment(Math.min(slots, SEGMENT_SLOTS)));
    }
    Table table = new Table(nextSegments.toArray(ByteBuffer[]::new), slots, firstPage);
    nextSegments.clear();
    return table;
  }

  private static ByteBuffer newSegment(int slots) {
    return ByteBuffer.allocateDirect(slots * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  boolean mayHold(long digest) {
    return find(digest, _ -> true) != null;
  }

  /** The first thing that {@code search} finds on a page that may hold this key. */
  <T> @Nullable T find(long digest, LongFunction<@Nullable T> search) {
    T found = null;
    for (int i = tables.size() - 1; i >= 0 && found == null; i--) {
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

  long reservedBytes() {
    long slots = (long) SEGMENT_SLOTS * nextSegments.size();
    for (Table table : tables) {
      slots += table.mask + 1;
    }
    return slots * Integer.BYTES;
  }

  void forgetBefore(long page) {
    while (!tables.isEmpty() && tables.getFirst().lastPage < page) {
      keys -= tables.removeFirst().size;
    }
  }

  /**
   * A slot is 0, or part of a digest above a page's distance from the table's first. A key's search
   * passes only greater slots, so that of an absent key ends at once even in a full table.
   */
  private static final class Table {
    private final ByteBuffer[] segments;

    /** For each segment, the parity of each slot, which has no bit to spare for it. */
    private final long[][] parities;

    private final int mask;
    private final long firstPage;
    private long lastPage;
    private int size;

    Table(ByteBuffer[] segments, int capacity, long firstPage) {
      this.segments = segments;
      this.parities = new long[segments.length][Math.min(capacity, SEGMENT_SLOTS) / Long.SIZE];
      this.mask = capacity - 1;
      this.firstPage = firstPage;
    }

    /** How many more keys it will take. */
    int room() {
      return mask / 4 * 3 - size;
    }

    boolean hasRoomFor(long page) {
      return room() > 0 && page - firstPage <= PAGE_MASK;
    }

    void add(long digest, long page) {
      int homeless = fingerprint(digest) | (int) (page - firstPage);
      for (int slot = (int) digest & mask; homeless != 0; slot = (slot + 1) & mask) {
        int there = at(slot);
        if (Integer.compareUnsigned(there, homeless) < 0) {
          segments[slot >>> SEGMENT_BITS].putInt(offset(slot), homeless);
          parities[slot >>> SEGMENT_BITS][parityWord(slot)] ^= parity(there ^ homeless) << slot;
          homeless = there;
        }
      }
      lastPage = page;
      size++;
    }

    <T> @Nullable T find(long digest, LongFunction<@Nullable T> search) {
      int fingerprint = fingerprint(digest);
      T found = null;
      for (int slot = (int) digest & mask;
          found == null && Integer.compareUnsigned(at(slot), fingerprint) >= 0;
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
      int word = segments[slot >>> SEGMENT_BITS].getInt(offset(slot));
      long kept = (parities[slot >>> SEGMENT_BITS][parityWord(slot)] >>> slot) & 1;
      Damage.check(parity(word) == kept, "the index of outcomes");
      return word;
    }

    private static long parity(int word) {
      return Integer.bitCount(word) & 1;
    }

    private static int parityWord(int slot) {
      return (slot & (SEGMENT_SLOTS - 1)) / Long.SIZE;
    }

    private static int offset(int slot) {
      return (slot & (SEGMENT_SLOTS - 1)) * Integer.BYTES;
    }

    private static int fingerprint(long digest) {
      int high = (int) (digest >>> Integer.SIZE) & ~PAGE_MASK;
      return high != 0 ? high : 1 << PAGE_BITS;
    }
  }
}
