package org.tidewater.ledger.relay;

import org.tidewater.ledger.table.Damage;

/**
 * How many open locks have each cut-off, and how many of those are answered. Looking at 200,000
 * records would hold the loop for tens of milliseconds, and they share a few thousand cut-offs.
 */
final class CutoffCounts {
  private static final int FEWEST_SLOTS = 16;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  // A slot is two words, so that counting a lock touches one line of the cache.
  private static final int KEY = 0;
  private static final int COUNTS = 1;
  private static final int WIDTH = 2;

  /**
   * Each cut-off plus one, so that zero is a free slot, then its locks above its answered ones. The
   * top bit of each is its parity. One with no lock stays until a rebuild.
   */
  private long[] words = new long[WIDTH * FEWEST_SLOTS];

  private int used;

  void add(long cutoffMillis, int moreLocks, int moreAnswered) {
    add(cutoffMillis + 1, ((long) moreLocks << Integer.SIZE) + moreAnswered);
    if (used > words.length / WIDTH / 2) {
      rebuild();
    }
  }

  private void add(long key, long counts) {
    int mask = words.length - 1;
    int at = (WIDTH * (int) ((key * GOLDEN_RATIO) >>> 32)) & mask;
    for (long found; (found = get(words, at + KEY)) != key; at = (at + WIDTH) & mask) {
      if (found == 0) {
        used++;
        set(at + KEY, key);
        break;
      }
    }
    set(at + COUNTS, get(words, at + COUNTS) + counts);
  }

  private static long get(long[] table, int at) {
    return Damage.checkParity(table[at], "a count of locks") & Long.MAX_VALUE;
  }

  private void set(int at, long value) {
    words[at] = Damage.withParity(value, Long.MIN_VALUE);
  }

  private void rebuild() {
    long[] old = words;
    int live = 0;
    for (int at = 0; at < old.length; at += WIDTH) {
      live += get(old, at + COUNTS) != 0 ? 1 : 0;
    }
    words = new long[WIDTH * Math.max(FEWEST_SLOTS, Integer.highestOneBit(live) * 8)];
    used = 0;
    for (int at = 0; at < old.length; at += WIDTH) {
      if (get(old, at + COUNTS) != 0) {
        add(get(old, at + KEY), get(old, at + COUNTS));
      }
    }
  }

  int locksBefore(long millis) {
    int count = 0;
    for (int at = 0; at < words.length; at += WIDTH) {
      count +=
          get(words, at + KEY) - 1 < millis ? (int) (get(words, at + COUNTS) >> Integer.SIZE) : 0;
    }
    return count;
  }

  long earliestAnsweredMillis() {
    long earliest = Long.MAX_VALUE;
    for (int at = 0; at < words.length; at += WIDTH) {
      earliest =
          (int) get(words, at + COUNTS) > 0
              ? Math.min(earliest, get(words, at + KEY) - 1)
              : earliest;
    }
    return earliest;
  }
}
