package org.tidewater.ledger.liquidity;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** An instruction's place in a line: highest priority first, then smallest need, then oldest. */
record Waiter(int priority, long need, long number) implements Comparable<Waiter> {
  /** Sorts after every waiter of this one's priority, and before all of a lower one. */
  Waiter endOfPriority() {
    return new Waiter(priority - 1, 0, 0);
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
