package org.tidewater.replica.log;

import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A place in the log. Of two logs, the one whose last position is greater is more up to date. */
public record Position(int term, long index) implements Comparable<Position> {
  /** Before the first entry. */
  public static final Position START = new Position(0, 0);

  public Position {
    if (term < 0 || index < 0) {
      throw new IllegalArgumentException("a position is not negative");
    }
  }

  public boolean isAfter(Position other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }

  public void write(ByteWriter out) {
    out.writeInt(term).writeLong(index);
  }

  public static Position read(ByteReader in) {
    return new Position(in.readInt(), in.readLong());
  }

  public static Position of(Command.Stop stop) {
    return new Position(stop.term(), stop.index());
  }
}
