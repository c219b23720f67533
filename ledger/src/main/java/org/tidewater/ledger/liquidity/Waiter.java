package org.tidewater.ledger.liquidity;

import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** An instruction's place in a line: highest priority first, then smallest need, then oldest. */
record Waiter(int priority, long need, long number) implements Comparable<Waiter> {
  /** Sorts after every waiter of this one's priority, and before all of a lower one. */
  Waiter endOfPriority() {
    return new Waiter(priority - 1, 0, 0);
  }

  /** The first of these whose need is more than a balance. */
  static @Nullable Waiter firstAbove(long balance, NavigableSet<Waiter> waiters) {
    for (Waiter first = waiters.isEmpty() ? null : waiters.first(); first != null; ) {
      Waiter next = waiters.higher(new Waiter(first.priority, balance, Long.MAX_VALUE));
      if (next != null && next.priority == first.priority) {
        return next;
      }
      first = next;
    }
    return null;
  }

  @Override
  public int compareTo(Waiter other) {
    if (priority != other.priority) {
      return Integer.compare(other.priority, priority);
    }
    return need != other.need ? Long.compare(need, other.need) : Long.compare(number, other.number);
  }

  void write(ByteWriter out) {
    out.writeByte(priority).writeLong(need).writeLong(number);
  }

  static Waiter read(ByteReader in) {
    return new Waiter(in.readByte(), in.readLong(), in.readLong());
  }
}
