package org.tidewater.ledger.index;

import java.util.Arrays;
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
  private final Level level;
  private final RunPage layout;
  private final long first;
  private final int pages;

  /** How many of its pages keys are spread over. Any more hold only what overflowed. */
  private final int homes;

  private final long keys;
  private final long lastTapePage;

  /** The filters of its first pages, each from when it is first needed. */
  private long[] @Nullable [] cached = new long[0][];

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

  /** Lets it keep this much of its filter in memory. */
  void allow(long bytes) {
    int count = (int) Math.min(homes, bytes / layout.filterBytes());
    cached = count == cached.length ? cached : Arrays.copyOf(cached, count);
  }

  byte[] page(int place) {
    return level.read(first + place);
  }

  /** {@code bits} is from {@link RunPage#bitsOf}. */
  boolean mayHold(long key, long bits) {
    int home = SortedKeys.home(key, homes);
    int block = layout.blockOf(bits);
    long stamp = level.stamp(first + home) + block;
    if (home >= cached.length) {
      byte[] bytes =
          level.readUnchecked(first + home, RunPage.offsetOf(block), RunPage.BLOCK_BYTES);
      long[] words = RunPage.words(bytes, 0, RunPage.BLOCK_WORDS);
      // Reading the whole page will report one that is damaged.
      return !RunPage.isSound(words, 0, stamp) || RunPage.mayHold(words, 0, bits);
    }
    long[] filter = cached[home];
    if (filter == null) {
      filter = layout.filter(page(home));
      cached[home] = filter;
    }
    int from = block * RunPage.BLOCK_WORDS;
    Damage.check(RunPage.isSound(filter, from, stamp), "the index of outcomes");
    return RunPage.mayHold(filter, from, bits);
  }

  long touch(long key, long bits) {
    int home = SortedKeys.home(key, homes);
    long[] filter = home < cached.length ? cached[home] : null;
    int from = layout.blockOf(bits) * RunPage.BLOCK_WORDS;
    return filter == null ? 0 : filter[from] + filter[from + RunPage.BLOCK_WORDS - 1];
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
