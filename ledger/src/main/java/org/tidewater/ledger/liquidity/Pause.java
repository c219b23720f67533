package org.tidewater.ledger.liquidity;

import static java.util.Comparator.comparingLong;

import java.util.Comparator;
import org.tidewater.protocol.wire.ByteWriter;

/** A waiter that is funded, and sits out the pause that {@link PauseDraw} drew. */
record Pause(long line, int slot, Waiter waiter, long endMillis) implements Members.Member {
  static final Comparator<Pause> BY_END =
      comparingLong(Pause::endMillis).thenComparing(Pause::waiter);

  void write(ByteWriter out) {
    waiter.write(out.writeLong(endMillis));
  }
}
