package org.tidewater.ledger.index;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Keys in order, on pages that never change. Keys are spread evenly, so a key's own value says on
 * which page it is, and nothing about a run need be in memory.
 */
final class Run {
  private static final int HOMES_A_SLAB = 32;
  private static final long[] NO_SLAB = {};

  private final Level level;
  private final RunPage layout;
  private final long first;
  private final int pages;

  /** How many of its pages keys are spread over. Any more hold only what overflowed. */
  private final int homes;

  private final long keys;
  private final long lastTapePage;

  /**
   * The filters of its first pages, each from when it is first needed. Many share an array, so that
   * a look-up waits for one load and not three.
   */
  private long[][] slabs = {};

  private final BitSet cached = new BitSet();

  // Of how many pages it may keep the filter, and how much of each.
  private int cachedHomes;
  private int cachedWords;

  Run(Level level, long first, int pages, int homes, long keys, long lastTapePage) {
    this.level = level;
    this.layout = level.layout();
    this.first = first;
    this.pages = pages;
    this.homes = homes;
    this.keys = keys;
    this.lastTapePage = lastTapePage;
  }

  long first() {
    return first;
  }

  int pages() {
    return pages;
  }

  long keys() {
    return keys;
  }

  long lastTapePage() {
    return lastTapePage;
  }

  long filterBytes() {
    return (long) homes * layout.filterBytes();
  }

  long shortFilterBytes() {
    return (long) homes * layout.shortFilterBytes();
  }

  /** Lets it keep this much of its filter in memory. The second blocks are the first to go. */
  void allow(long bytes) {
    int each = bytes >= filterBytes() ? layout.filterBytes() : layout.shortFilterBytes();
    int count = (int) Math.min(homes, bytes / each);
    if (count < cachedHomes || each != cachedWords * Long.BYTES) {
      cached.clear(each == cachedWords * Long.BYTES ? count : 0, cachedHomes);
    }
    int kept = Math.ceilDiv(cached.length(), HOMES_A_SLAB);
    slabs = Arrays.copyOf(slabs, Math.ceilDiv(count, HOMES_A_SLAB));
    Arrays.fill(slabs, kept, slabs.length, NO_SLAB);
    cachedHomes = count;
    cachedWords = each / Long.BYTES;
  }

  byte[] page(int place) {
    return level.read(first + place);
  }

  /** {@code bits} is from {@link RunPage#bitsOf}. */
  boolean mayHold(long key, long bits) {
    int home = SortedKeys.home(key, homes);
    if (!passes(home, layout.blockOf(bits), bits)) {
      return false;
    }
    long others = RunPage.bitsOf(bits);
    return !layout.hasSecondBlocks() || passes(home, layout.secondBlockOf(others), others);
  }

  /**
   * Whether the part of its filter that is in memory rules the key out. Any thread may ask, and may
   * see that part half made or half dropped. A block's own checksum then fails, or the key's place
   * is outside it, and the answer is false.
   */
  boolean surelyLacks(long key, long bits) {
    int home = SortedKeys.home(key, homes);
    int block = layout.blockOf(bits);
    long[][] seen = slabs;
    long[] slab = home / HOMES_A_SLAB < seen.length ? seen[home / HOMES_A_SLAB] : null;
    int from = placeOf(home, block);
    if (slab == null || from + RunPage.BLOCK_WORDS > slab.length) {
      return false;
    }
    // A copy, so that the words which are tested are the ones that were checked.
    long[] words = Arrays.copyOfRange(slab, from, from + RunPage.BLOCK_WORDS);
    return RunPage.isSound(words, 0, level.stamp(first + home) + block)
        && !RunPage.mayHold(words, 0, bits);
  }

  private boolean passes(int home, int block, long bits) {
    long stamp = level.stamp(first + home) + block;
    if (home >= cachedHomes || block * RunPage.BLOCK_WORDS >= cachedWords) {
      byte[] bytes =
          level.readUnchecked(first + home, RunPage.offsetOf(block), RunPage.BLOCK_BYTES);
      long[] words = RunPage.words(bytes, 0, RunPage.BLOCK_WORDS);
      // Reading the whole page will report one that is damaged.
      return !RunPage.isSound(words, 0, stamp) || RunPage.mayHold(words, 0, bits);
    }
    if (!cached.get(home)) {
      load(home);
    }
    long[] slab = slabs[home / HOMES_A_SLAB];
    Damage.check(RunPage.isSound(slab, placeOf(home, block), stamp), "the index of outcomes");
    return RunPage.mayHold(slab, placeOf(home, block), bits);
  }

  private void load(int home) {
    int slab = home / HOMES_A_SLAB;
    if (slabs[slab].length == 0) {
      slabs[slab] = new long[Math.min(HOMES_A_SLAB, homes - slab * HOMES_A_SLAB) * cachedWords];
    }
    RunPage.filter(page(home)).get(slabs[slab], placeOf(home, 0), cachedWords);
    cached.set(home);
  }

  private int placeOf(int home, int block) {
    return home % HOMES_A_SLAB * cachedWords + block * RunPage.BLOCK_WORDS;
  }

  long touch(long key, long bits) {
    int home = SortedKeys.home(key, homes);
    if (!cached.get(home)) {
      return 0;
    }
    long[] slab = slabs[home / HOMES_A_SLAB];
    int from = placeOf(home, layout.blockOf(bits));
    return slab[from] + slab[from + RunPage.BLOCK_WORDS - 1];
  }

  <T> @Nullable T find(long key, LongFunction<@Nullable T> search) {
    for (int place = SortedKeys.home(key, homes); place < pages; place++) {
      byte[] page = page(place);
      for (int entry = layout.seek(page, key);
          entry < RunPage.count(page) && layout.key(page, entry) == key;
          entry++) {
        T found = search.apply(layout.tapePage(page, entry));
        if (found != null) {
          return found;
        }
      }
      if (!layout.mayOverflowWith(page, key)) {
        break;
      }
    }
    return null;
  }

  void write(ByteWriter out) {
    out.writeLong(first).writeInt(pages).writeInt(homes).writeLong(keys).writeLong(lastTapePage);
  }

  static Run read(Level level, ByteReader in) {
    return new Run(level, in.readLong(), in.readInt(), in.readInt(), in.readLong(), in.readLong());
  }
}
