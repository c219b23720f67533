package org.tidewater.ledger.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * One timer for each slot. They fire by time and then by rank, which no two may share, so every
 * replica fires them in the same order.
 *
 * <p>Most are cleared long before they are due, so setting or clearing one is a store or two. Above
 * them is a tree of lower bounds, which is mended only when the clock reaches one. Nothing is ever
 * sorted, however many are due together.
 */
public final class Timers {
  public static final long NEVER = Long.MAX_VALUE;

  private static final int FAN_BITS = 4;
  private static final int FAN = 1 << FAN_BITS;

  /** Pairs of time and rank. Level 0 has the timers, and the last has one bound on them all. */
  private long[][] levels = {cleared(FAN), cleared(1)};

  /** The slot whose timer is the top bound, if that is known to be exact. */
  private int first = Rows.NONE;

  /** The top bound's time, so that asking when nothing is due reads no array. */
  private long boundMillis = NEVER;

  /** Sets a timer, or clears it with {@link #NEVER}. */
  public void set(int slot, long dueMillis, long rank) {
    if (2 * slot >= levels[0].length) {
      grow(slot);
    }
    levels[0][2 * slot] = dueMillis;
    levels[0][2 * slot + 1] = rank;
    first = slot == first ? Rows.NONE : first;
    int node = slot;
    for (int level = 1; dueMillis != NEVER && level < levels.length; level++) {
      node >>>= FAN_BITS;
      if (!isBefore(dueMillis, rank, levels[level], node)) {
        return;
      }
      levels[level][2 * node] = dueMillis;
      levels[level][2 * node + 1] = rank;
    }
    if (dueMillis != NEVER) {
      first = slot;
      boundMillis = dueMillis;
    }
  }

  /** The same, unless its timer is earlier already. */
  public void lower(int slot, long dueMillis, long rank) {
    if (2 * slot >= levels[0].length || isBefore(dueMillis, rank, levels[0], slot)) {
      set(slot, dueMillis, rank);
    }
  }

  /** Only starts a load, as {@link Index#touch} does. */
  public long touch(int slot) {
    return 2 * slot < levels[0].length ? levels[0][2 * slot] : 0;
  }

  public void clear(int slot) {
    if (2 * slot < levels[0].length) {
      set(slot, NEVER, 0);
    }
  }

  /** When the first is due, or {@link #NEVER}. */
  public long nextMillis() {
    while (first == Rows.NONE && boundMillis != NEVER) {
      mend();
    }
    return boundMillis;
  }

  /** The earlier of that and this time. It mends no later bound, and most are never reached. */
  public long nextMillis(long latestMillis) {
    return latestMillis == NEVER ? nextMillis() : isDue(latestMillis) ? boundMillis : latestMillis;
  }

  public boolean isDue(long nowMillis) {
    while (boundMillis <= nowMillis && first == Rows.NONE) {
      mend();
    }
    return boundMillis <= nowMillis;
  }

  /** Each slot's time as it is now, for any thread to ask later. */
  public IntToLongFunction freeze() {
    long[] copy = levels[0].clone();
    return slot -> 2 * slot < copy.length ? copy[2 * slot] : NEVER;
  }

  public boolean isSet(int slot) {
    return 2 * slot < levels[0].length && levels[0][2 * slot] != NEVER;
  }

  /** The slot of the first, or {@link Rows#NONE}. */
  public int first() {
    var _ = nextMillis();
    return first;
  }

  /** Clears the first timer, which {@link #isDue} has just found, and returns its slot. */
  public int poll() {
    int slot = first;
    clear(slot);
    return slot;
  }

  /** Follows the least bounds down to a timer, and makes each on that path exact again. */
  private void mend() {
    int slot = 0;
    for (int level = levels.length - 2; level >= 0; level--) {
      slot = leastChild(levels[level], slot);
    }
    int node = slot;
    for (int level = 1; level < levels.length; level++) {
      node >>>= FAN_BITS;
      int least = level == 1 ? slot : leastChild(levels[level - 1], node);
      System.arraycopy(levels[level - 1], 2 * least, levels[level], 2 * node, 2);
    }
    boundMillis = top()[0];
    if (top()[0] != NEVER
        && top()[0] == levels[0][2 * slot]
        && top()[1] == levels[0][2 * slot + 1]) {
      first = slot;
    }
  }

  private static int leastChild(long[] children, int parent) {
    int least = parent << FAN_BITS;
    int end = Math.min(least + FAN, children.length / 2);
    for (int child = least + 1; child < end; child++) {
      if (isBefore(children[2 * child], children[2 * child + 1], children, least)) {
        least = child;
      }
    }
    return least;
  }

  private static boolean isBefore(long dueMillis, long rank, long[] level, int node) {
    return dueMillis < level[2 * node]
        || (dueMillis == level[2 * node] && rank < level[2 * node + 1]);
  }

  private long[] top() {
    return levels[levels.length - 1];
  }

  private void grow(int slot) {
    List<long[]> grown = new ArrayList<>();
    for (int nodes = 2 * Integer.highestOneBit(slot); ; nodes = Math.ceilDiv(nodes, FAN)) {
      long[] old = levels[Math.min(grown.size(), levels.length - 1)];
      grown.add(cleared(nodes));
      System.arraycopy(old, 0, grown.getLast(), 0, old.length);
      if (nodes == 1) {
        levels = grown.toArray(long[][]::new);
        return;
      }
    }
  }

  private static long[] cleared(int nodes) {
    long[] level = new long[2 * nodes];
    Arrays.fill(level, NEVER);
    return level;
  }
}
