package org.tidewater.ledger.instruction;

import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.BitSet;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Sweeps;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Direction;

/**
 * Counts the open legs of instructions among their accounts' expected and promised figures. Only
 * readers want those, and most instructions end within a second. So one is counted when somebody
 * reads, or when too many wait to be, and usually never. No result depends on which have been.
 */
public final class Dues {
  /**
   * A read counts all of these first, in about 40 ms at the worst. It is a second of the largest
   * institution's spike.
   */
  static final int MOST_UNCOUNTED = 32_768;

  private final InstructionTable table;
  private final Book book;
  private final Footprint footprint;

  private final Sweeps ages;

  /** By slot. */
  private final BitSet uncounted = new BitSet();

  private int uncountedCount;

  /** The first to be counted, since the oldest is the least likely to end soon. */
  private int oldest = Rows.NONE;

  public Dues(InstructionTable table, Book book, Footprint footprint, Sweeps ages) {
    this.ages = ages;
    this.table = table;
    this.book = book;
    this.footprint = footprint;
  }

  /** It is the youngest. */
  public void opened(InstructionRow row) {
    oldest = oldest == Rows.NONE ? row.slot() : oldest;
    uncounted.set(row.slot());
    uncountedCount++;
    if (row.weight() > 1) {
      count(row);
    } else if (uncountedCount > MOST_UNCOUNTED) {
      countNext();
    }
  }

  /** Just before the leg is marked as booked. */
  public void booked(InstructionRow row, Direction direction) {
    if (row.isCounted()) {
      changeLive(row, direction, -1);
    }
  }

  /** Just before the instruction is marked as finished. */
  public void finished(InstructionRow row) {
    if (row.isCounted()) {
      change(row, IN, -1);
      change(row, OUT, -1);
    } else {
      strikeOff(row);
    }
  }

  /** Around a change to its legs. */
  public void restate(InstructionRow row, Runnable change) {
    footprint.recount(row, () -> recount(row, change));
    if (row.weight() > 1 && !row.isCounted() && !row.isFinished()) {
      count(row);
    }
  }

  private void recount(InstructionRow row, Runnable change) {
    if (row.isCounted()) {
      change(row, OUT, -1);
      change(row, IN, -1);
    }
    change.run();
    if (row.isCounted()) {
      change(row, OUT, 1);
      change(row, IN, 1);
    }
  }

  public void countAll() {
    while (uncountedCount > 0) {
      countNext();
    }
  }

  private void countNext() {
    count(table.at(oldest));
  }

  private void count(InstructionRow row) {
    strikeOff(row);
    row.markCounted();
    change(row, IN, 1);
    change(row, OUT, 1);
  }

  private void strikeOff(InstructionRow row) {
    uncounted.clear(row.slot());
    uncountedCount--;
    while (oldest != Rows.NONE && !uncounted.get(oldest)) {
      oldest = ages.after(oldest);
    }
  }

  /** The parts that follow its live one are due too. */
  private void change(InstructionRow row, Direction direction, int sign) {
    changeLive(row, direction, sign);
    long later = row.remaining(direction) - row.units(direction);
    if (later > 0 && !row.isFinished()) {
      Account account = book.account(row.firstAccount(direction));
      book.countDue(ResolvedLeg.of(account, row.asset(direction), later), direction, sign);
    }
  }

  private void changeLive(InstructionRow row, Direction direction, int sign) {
    if (row.has(direction) && !row.isFinished() && !row.isBooked(direction)) {
      book.countDue(row.stake(direction, book), direction, sign);
    }
  }
}
