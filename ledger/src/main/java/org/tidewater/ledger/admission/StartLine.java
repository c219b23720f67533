package org.tidewater.ledger.admission;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.table.Timers;

/**
 * The sides that wait for a place in one {@link Window}, by when their turns are due, and then by
 * hash, so that the two sides of a trade start together.
 */
final class StartLine {
  /** Where a side stands. Its row has that, and a time. */
  enum Standing {
    /** The time is when it took its place, or 0 if it has asked for none. */
    STARTED,
    /** The time is when its turn is due, as for all that follow. */
    WAITS,
    /** It fell due on a date or a release, and gives way to new sides. */
    YIELDS;

    private static final Standing[] ALL = values();

    static Standing of(InstructionRow row) {
      return ALL[(int) (row.place() % ALL.length)];
    }

    static long millis(InstructionRow row) {
      return row.place() / ALL.length;
    }

    @SuppressWarnings("EnumOrdinal") // As in ALL.
    void give(InstructionRow row, long millis) {
      row.setPlace(millis * ALL.length + ordinal());
    }
  }

  private static final long SECOND_MILLIS = 1_000;

  /** One that is due later than so many others' seconds is taken to be behind everybody. */
  private static final int MOST_SECONDS_COUNTED = 32;

  private final Timers order = new Timers();
  private final NavigableMap<Long, Integer> bySecond = new TreeMap<>();
  private int size;
  private int yielding;

  void add(InstructionRow row) {
    long rank = Standing.of(row) == Standing.YIELDS ? row.sharedRank() : row.number();
    order.set(row.slot(), Standing.millis(row), rank);
    count(row, 1);
  }

  void remove(InstructionRow row) {
    order.clear(row.slot());
    count(row, -1);
  }

  private void count(InstructionRow row, int change) {
    size += change;
    yielding += Standing.of(row) == Standing.YIELDS ? change : 0;
    bySecond.merge(
        Standing.millis(row) / SECOND_MILLIS, change, (a, b) -> a + b == 0 ? null : a + b);
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Whether any waits who gives way to nobody. */
  boolean presses() {
    return size > yielding;
  }

  long firstDueMillis() {
    return size == 0 ? Timers.NEVER : order.nextMillis();
  }

  /** Its slot. */
  int first() {
    return order.first();
  }

  /** About how many would be before one that is due then. */
  long countBefore(long dueMillis) {
    long second = dueMillis / SECOND_MILLIS;
    if (size == 0 || bySecond.lastKey() <= second) {
      return size;
    }
    long count = 0;
    int seconds = 0;
    for (int sides : bySecond.headMap(second, true).values()) {
      count += sides;
      if (++seconds > MOST_SECONDS_COUNTED) {
        return size;
      }
    }
    return count;
  }
}
