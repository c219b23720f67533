package org.tidewater.ledger.trade;

import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.BitSet;
import org.tidewater.ledger.book.Book;
import org.tidewater.protocol.value.Direction;

/**
 * Counts the open legs of instructions among their accounts' expected and promised figures. Only
 * readers want those, and most instructions end within a second. So one is counted when somebody
 * reads, or when too many wait to be, and usually never. No result depends on which have been.
 */
final class Dues {
  /** A read counts all of these first, in about 10 ms at the worst. */
  static final int MOST_UNCOUNTED = 8_192;

  private final PartyTable table;
  private final Book book;

  /** By slot. */
  private final BitSet uncounted = new BitSet();

  private int uncountedCount;

  /** Goes round the slots, so that instructions which stay open make way for new ones. */
  private int hand;

  Dues(PartyTable table, Book book) {
    this.table = table;
    this.book = book;
  }

  void opened(PartyRow row) {
    uncounted.set(row.slot());
    uncountedCount++;
    if (row.weight() > 1) {
      count(row);
    } else if (uncountedCount > MOST_UNCOUNTED) {
      countNext();
    }
  }

  /** Just before the leg is marked as booked. */
  void booked(PartyRow row, Direction direction) {
    if (row.isCounted()) {
      change(row, direction, -1);
    }
  }

  /** Just before the instruction is marked as finished. */
  void finished(PartyRow row) {
    if (row.isCounted()) {
      change(row, IN, -1);
      change(row, OUT, -1);
    } else {
      strikeOff(row);
    }
  }

  /** Around a change to its legs. */
  void recount(PartyRow row, Runnable change) {
    booked(row, OUT);
    booked(row, IN);
    change.run();
    if (row.isCounted()) {
      change(row, OUT, 1);
      change(row, IN, 1);
    }
  }

  void countAll() {
    while (uncountedCount > 0) {
      countNext();
    }
  }

  private void countNext() {
    int slot = uncounted.nextSetBit(hand + 1);
    hand = slot >= 0 ? slot : uncounted.nextSetBit(0);
    count(table.at(hand));
  }

  private void count(PartyRow row) {
    strikeOff(row);
    row.markCounted();
    change(row, IN, 1);
    change(row, OUT, 1);
  }

  private void strikeOff(PartyRow row) {
    uncounted.clear(row.slot());
    uncountedCount--;
  }

  private void change(PartyRow row, Direction direction, int sign) {
    if (row.has(direction) && !row.isFinished() && !row.isBooked(direction)) {
      book.countDue(row.stake(direction, book), direction, sign);
    }
  }
}
