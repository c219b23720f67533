package org.tidewater.ledger.relay;

import org.tidewater.ledger.table.Damage;

/**
 * How many open locks have each cut-off, and how many of those are answered. Looking at 200,000
 * records would hold the loop for tens of milliseconds, and they share a few thousand cut-offs.
 */
final class CutoffCounts {
  private static final int FEWEST_SLOTS = 16;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private static final int KEY = 0;
  private static final int COUNTS = 1;
  private static final int SUM = 2;
  private static final int WIDTH = 3;

  /**
   * Each cut-off plus one, so that zero is a free slot, then its locks above its answered ones, and
   * the sum of those two words. One with no lock stays until a rebuild.
   */
  private long[] words = new long[WIDTH * FEWEST_SLOTS];

  private int slots = FEWEST_SLOTS;
  private int used;

  void add(long cutoffMillis, int moreLocks, int moreAnswered) {
    add(cutoffMillis + 1, ((long) moreLocks << Integer.SIZE) + moreAnswered);
  }

  /** It mends no damage, which the next reading finds. */
  private void add(long key, long counts) {
    int at = home(key);
    if (words[at + KEY] != key) {
      at = findOrMake(key);
    }
    words[at + COUNTS] += counts;
    words[at + SUM] += counts;
  }

  private int home(long key) {
    return WIDTH * (int) ((((key * GOLDEN_RATIO) >>> 32) * slots) >>> 32);
  }

  private int findOrMake(long key) {
    int at = home(key);
    for (long found;
        (found = get(words, at, KEY)) != key;
        at = at + WIDTH == words.length ? 0 : at + WIDTH) {
      if (found == 0 && used == slots / 2) {
        rebuild();
        return findOrMake(key);
      } else if (found == 0) {
        used++;
        words[at + KEY] = key;
        words[at + SUM] = key;
        break;
      }
    }
    return at;
  }

  private static long get(long[] table, int at, int word) {
    Damage.check(table[at + KEY] + table[at + COUNTS] == table[at + SUM], "a count of locks");
    return table[at + word];
  }

  private void rebuild() {
    long[] old = words;
    int live = 0;
    for (int at = 0; at < old.length; at += WIDTH) {
      live += get(old, at, COUNTS) != 0 ? 1 : 0;
    }
    slots = Math.max(FEWEST_SLOTS, Integer.highestOneBit(live) * 8);
    words = new long[WIDTH * slots];
    used = 0;
    for (int at = 0; at < old.length; at += WIDTH) {
      if (get(old, at, COUNTS) != 0) {
        add(get(old, at, KEY), get(old, at, COUNTS));
      }
    }
  }

  int locksBefore(long millis) {
    int count = 0;
    for (int at = 0; at < words.length; at += WIDTH) {
      count +=
          get(words, at, KEY) - 1 < millis ? (int) (get(words, at, COUNTS) >> Integer.SIZE) : 0;
    }
    return count;
  }

  long earliestAnsweredMillis() {
    long earliest = Long.MAX_VALUE;
    for (int at = 0; at < words.length; at += WIDTH) {
      earliest =
          (int) get(words, at, COUNTS) > 0 ? Math.min(earliest, get(words, at, KEY) - 1) : earliest;
    }
    return earliest;
  }
}
