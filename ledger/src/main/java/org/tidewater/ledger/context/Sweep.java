package org.tidewater.ledger.context;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Visits every row of a table, oldest first, and only a few in any one entry. Slots differ between
 * replicas, so it keeps the order of age itself.
 */
public final class Sweep {
  static final int ROWS_A_MILLISECOND = 2_000;

  private final IntToLongFunction numbers;
  private int[] older = {};
  private int[] younger = {};
  private int oldest = Rows.NONE;
  private int youngest = Rows.NONE;
  private int next = Rows.NONE;
  private long nextMillis;

  /** {@code numbers} gives each slot's row a number above 0, which is greater for a younger one. */
  public Sweep(IntToLongFunction numbers) {
    this.numbers = numbers;
  }

  /** For a row that is younger than all others. */
  public void add(int slot) {
    if (slot >= older.length) {
      older = Arrays.copyOf(older, 2 * slot + 1);
      younger = Arrays.copyOf(younger, older.length);
    }
    link(youngest, slot);
    link(slot, Rows.NONE);
  }

  public void remove(int slot) {
    next = next == slot ? younger[slot] : next;
    link(older[slot], younger[slot]);
  }

  private void link(int first, int second) {
    if (first == Rows.NONE) {
      oldest = second;
    } else {
      younger[first] = second;
    }
    if (second == Rows.NONE) {
      youngest = first;
    } else {
      older[second] = first;
    }
  }

  /** One that is under way starts over. */
  public void start() {
    next = oldest;
  }

  /** That of the row which it visits next, or 0 if there is none. */
  public long nextNumber() {
    return isUnderWay() ? numbers.applyAsLong(next) : 0;
  }

  public boolean isUnderWay() {
    return next != Rows.NONE;
  }

  public void run(long nowMillis, IntConsumer visit) {
    if (nowMillis >= nextMillis()) {
      nextMillis = nowMillis + 1;
      for (int left = ROWS_A_MILLISECOND; left > 0 && isUnderWay(); left--) {
        int slot = next;
        next = younger[slot];
        visit.accept(slot);
      }
    }
  }

  public long nextMillis() {
    return isUnderWay() ? nextMillis : Timers.NEVER;
  }

  /** It must follow the section of their table. */
  public static Section section(String tag, List<Sweep> sweeps) {
    return Section.flat(
        tag,
        out -> sweeps.forEach(one -> out.writeVarint(one.nextNumber()).writeVarint(one.nextMillis)),
        in -> sweeps.forEach(one -> one.restore(in)));
  }

  private void restore(ByteReader in) {
    long number = in.readVarint();
    nextMillis = in.readVarint();
    next = number == 0 ? Rows.NONE : oldest;
    while (isUnderWay() && nextNumber() < number) {
      next = younger[next];
    }
  }
}
