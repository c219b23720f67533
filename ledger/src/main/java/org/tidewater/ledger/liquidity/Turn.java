package org.tidewater.ledger.liquidity;

import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A spell in which credits are saved up for one waiter. It holds the others back, so it goes on
 * only while each period closes a quarter of the gap.
 *
 * @param firstGap what the waiter lacked when the turn began
 * @param gap what it lacked at the last check, and 0 once it has been woken
 * @param patienceMillis how long a period may be drawn out, for credits that come seldom
 * @param giveUpMillis when the present one can be drawn out no more
 */
record Turn(
    Waiter waiter,
    long firstGap,
    long periodMillis,
    long gap,
    long checkMillis,
    long patienceMillis,
    long giveUpMillis) {
  boolean isWoken() {
    return gap == 0;
  }

  boolean isWorking(long gapNow) {
    return !isWoken() && gap - gapNow > firstGap / 4;
  }

  Turn until(long nextCheckMillis, long gapNow) {
    return new Turn(
        waiter, firstGap, periodMillis, gapNow, nextCheckMillis, patienceMillis, giveUpMillis);
  }

  boolean mayGoOn(long nowMillis) {
    return nowMillis < giveUpMillis;
  }

  Turn drawnOut(long nowMillis, Ladder ladder) {
    return until(nowMillis + Math.min(periodMillis, stepMillis(ladder)), gap);
  }

  /** A period that is drawn out is checked at least so often. */
  static long stepMillis(Ladder ladder) {
    return 4 * ladder.hopMillis();
  }

  Turn nextPeriod(long nowMillis, long gapNow) {
    return new Turn(
        waiter,
        firstGap,
        periodMillis,
        gapNow,
        nowMillis + periodMillis,
        patienceMillis,
        nowMillis + patienceMillis);
  }

  void write(ByteWriter out) {
    waiter.write(out);
    out.writeLong(firstGap).writeLong(periodMillis).writeLong(gap).writeLong(checkMillis);
    out.writeLong(patienceMillis).writeLong(giveUpMillis);
  }

  static Turn read(ByteReader in) {
    return new Turn(
        Waiter.read(in),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong());
  }
}
