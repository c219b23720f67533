package org.tidewater.ledger.liquidity;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A spell in which credits are saved up for one waiter. It holds the others back, so it goes on
 * only while each period closes a quarter of the gap.
 *
 * @param firstGap what the waiter lacked when the turn began
 * @param gap what it lacked at the last check, and 0 once it has been woken
 */
record Turn(Waiter waiter, long firstGap, long periodMillis, long gap, long checkMillis) {
  boolean isWoken() {
    return gap == 0;
  }

  boolean isWorking(long gapNow) {
    return !isWoken() && gap - gapNow > firstGap / 4;
  }

  Turn until(long nextCheckMillis, long gapNow) {
    return new Turn(waiter, firstGap, periodMillis, gapNow, nextCheckMillis);
  }

  void write(ByteWriter out) {
    waiter.write(out);
    out.writeLong(firstGap).writeLong(periodMillis).writeLong(gap).writeLong(checkMillis);
  }

  static Turn read(ByteReader in) {
    return new Turn(Waiter.read(in), in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }
}
