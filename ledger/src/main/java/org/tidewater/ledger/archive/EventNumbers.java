package org.tidewater.ledger.archive;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The numbers that one client's events have had. They run on from 1, and jump at a restore: the
 * books that were lost may have given out the next ones, and a client may hold one as its cursor.
 */
final class EventNumbers {
  /** No event ever has a number so near below a jump's end, so a caller may count back past it. */
  private static final long NEVER_GIVEN = 10_000;

  private record Jump(long from, long to) {
    boolean skips(long number) {
      return from < number && number < to - NEVER_GIVEN;
    }
  }

  private final List<Jump> jumps = new ArrayList<>();
  private final CheckedNumber last = new CheckedNumber();

  /** The number after which events go on from a restore. No ledger ends a million a second. */
  static long baseAt(long nowMillis) {
    return nowMillis * 1_000;
  }

  long last() {
    return last.get();
  }

  /** Gives out a number. {@code base} is that of the latest restore, or 0. */
  long next(long base) {
    if (last.get() < base) {
      jumps.add(new Jump(last.get(), base));
      last.set(base);
    }
    return last.add(1);
  }

  /** Whether only books that a restore has lost can have given out this cursor. */
  boolean isLost(long cursor, long base) {
    return new Jump(last.get(), base).skips(cursor)
        || jumps.stream().anyMatch(jump -> jump.skips(cursor));
  }

  /** The number of the event after this cursor. */
  long following(long cursor) {
    for (Jump jump : jumps) {
      if (jump.from() <= cursor && cursor <= jump.to()) {
        return jump.to() + 1;
      }
    }
    return cursor + 1;
  }

  void write(ByteWriter out) {
    out.writeLong(last.get())
        .writeList(jumps, (jump, _) -> out.writeLong(jump.from()).writeLong(jump.to()));
  }

  void restore(ByteReader in) {
    last.set(in.readLong());

    jumps.addAll(in.readList(_ -> new Jump(in.readLong(), in.readLong())));
  }
}
