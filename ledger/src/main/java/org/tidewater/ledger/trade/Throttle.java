package org.tidewater.ledger.trade;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Gives credit for new work at the rate that holds the lag at an aim. The pace answers the lag at
 * once, so it is back as soon as a queue has gone, and the rate behind it learns what lasts.
 */
final class Throttle {
  /** Rates are in thousandths of a start a second, so a millisecond earns that many millionths. */
  private static final long A_SECOND = 1_000;

  private static final long START = 1_000 * A_SECOND;
  private static final long SLOWEST = 4 * A_SECOND;
  private static final long FASTEST = 1_000_000 * A_SECOND;

  /**
   * Every ledger gains this much in a hop's margin, and loses in proportion, so shares even out.
   */
  private static final long EQUAL_GAIN = 8 * A_SECOND;

  /** So many may always be saved up, because a light ledger's work comes in lumps. */
  private static final long FEW = 32 * START;

  /**
   * How many margins it takes the rate to answer in full. A start makes most of its work some round
   * trips later, however low the aim, so anything quicker would swing.
   */
  private static final long LEARNING = 8;

  /** A client that is refused rests for so long, and still wants more. */
  private static final long REST_MILLIS = 1_000;

  private final long aimMillis;
  private final long marginMillis;

  /** Until the lag first passes the aim, the rate is only a guess, and answers in one margin. */
  private boolean searching;

  private long rate;
  private long pace;
  private long credit;
  private long atMillis;

  private long tightMillis;

  Throttle(long aimMillis, long marginMillis) {
    this.marginMillis = Math.max(1, marginMillis);
    this.aimMillis = Math.max(1, aimMillis);
  }

  void restart(long startsASecond, long spare, long nowMillis) {
    rate = Math.clamp(startsASecond * A_SECOND, SLOWEST, FASTEST);
    pace = rate;
    searching = true;
    credit = Math.max(most(), spare * START);
    atMillis = nowMillis;
  }

  void raiseTo(long startsASecond) {
    rate = Math.clamp(startsASecond * A_SECOND, rate, FASTEST);
  }

  void advance(long nowMillis, long lagMillis) {
    long stepMillis = Math.min(nowMillis - atMillis, aimMillis);
    tightMillis = isTight() ? nowMillis : tightMillis;
    credit = creditAt(nowMillis);
    atMillis = nowMillis;
    searching &= lagMillis <= aimMillis;
    if (lagMillis > aimMillis || nowMillis - tightMillis < REST_MILLIS) {
      long roomMillis = Math.max(aimMillis - lagMillis, -aimMillis);
      long margins = searching ? 1 : 2 * lagMillis < aimMillis ? LEARNING / 2 : LEARNING;
      long gain =
          rate * roomMillis / aimMillis * stepMillis / (margins * marginMillis)
              + EQUAL_GAIN * stepMillis / marginMillis;
      rate = Math.clamp(rate + gain, SLOWEST, FASTEST);
    }
    // Over twice the rate with no lag, and a quarter of it at four times the aim.
    long spanMillis = lagMillis + 2 * aimMillis;
    pace = Math.max(SLOWEST, 9 * rate * aimMillis / spanMillis * aimMillis / spanMillis);
  }

  long paceASecond() {
    return pace / A_SECOND;
  }

  /** Whether work is coming as fast as the credit. */
  boolean isTight() {
    return 2 * credit < most();
  }

  /** Whether there is credit for one start, after so many that have not yet been counted. */
  boolean allows(int others, long nowMillis) {
    return creditAt(nowMillis) >= (others + 1) * START;
  }

  void take() {
    credit -= START;
  }

  private long creditAt(long nowMillis) {
    return Math.min(
        Math.max(most(), credit), credit + pace * Math.min(nowMillis - atMillis, FEW / SLOWEST));
  }

  private long most() {
    return FEW + rate * aimMillis;
  }

  void write(ByteWriter out) {
    out.writeLong(rate).writeLong(pace).writeLong(credit).writeLong(atMillis);
    out.writeLong(tightMillis).writeBoolean(searching);
  }

  void restore(ByteReader in) {
    rate = in.readLong();
    pace = in.readLong();
    credit = in.readLong();
    atMillis = in.readLong();
    tightMillis = in.readLong();
    searching = in.readBoolean();
  }
}
