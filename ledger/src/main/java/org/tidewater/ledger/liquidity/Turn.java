package org.tidewater.ledger.liquidity;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A spell in which credits are saved up for one waiter. It holds the others back, so it goes on
 * only while each period closes a quarter of the gap.
 *
 * @param firstGap what the waiter lacked when the turn began
 * @param patienceMillis how long a period may be drawn out, for credits that come seldom
 * @param gap what it lacked at the last check
 * @param giveUpMillis when the present period can be drawn out no more
 */
record Turn(
    long number,
    int priority,
    long need,
    long firstGap,
    long periodMillis,
    long patienceMillis,
    long gap,
    long checkMillis,
    long giveUpMillis) {
  boolean isWorking(long gapNow) {
    return gap - gapNow > firstGap / 4;
  }

  Turn nextPeriod(long nowMillis, long gapNow) {
    return with(gapNow, nowMillis + periodMillis, nowMillis + patienceMillis);
  }

  Turn checkedAgainAt(long millis) {
    return with(gap, millis, giveUpMillis);
  }

  private Turn with(long gapNow, long check, long giveUp) {
    return new Turn(
        number, priority, need, firstGap, periodMillis, patienceMillis, gapNow, check, giveUp);
  }

  void write(ByteWriter out) {
    out.writeLong(number).writeByte(priority).writeLong(need).writeLong(firstGap);
    out.writeLong(periodMillis).writeLong(patienceMillis);
    out.writeLong(gap).writeLong(checkMillis).writeLong(giveUpMillis);
  }

  static Turn read(ByteReader in) {
    return new Turn(
        in.readLong(),
        in.readByte(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong());
  }
}
