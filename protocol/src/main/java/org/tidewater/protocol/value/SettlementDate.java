package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The moment from which a party will settle, and the day that it wrote.
 *
 * @param notBeforeMillis 0 if it stated none
 * @param offsetMinutes as written, but 0 unless that puts the moment on another day than UTC does
 */
public record SettlementDate(long notBeforeMillis, int offsetMinutes) {
  public static final SettlementDate NONE = new SettlementDate(0, 0);

  /** In the year 2147. With the days for which it may be carried over, it fits 16 bits. */
  private static final int LAST_DAY = 65_000;

  private static final long MINUTE_MILLIS = 60_000;
  public static final long DAY_MILLIS = 86_400_000;
  private static final int MAX_OFFSET_MINUTES = 18 * 60;

  public SettlementDate {
    if (offsetMinutes < -MAX_OFFSET_MINUTES || offsetMinutes > MAX_OFFSET_MINUTES) {
      throw new IllegalArgumentException("an offset is at most 18 hours");
    }
    if (offsetMinutes != 0
        && epochDay(notBeforeMillis, offsetMinutes) == epochDay(notBeforeMillis, 0)) {
      offsetMinutes = 0;
    }
  }

  public static SettlementDate utc(long notBeforeMillis) {
    return notBeforeMillis == 0 ? NONE : new SettlementDate(notBeforeMillis, 0);
  }

  public static SettlementDate ofDay(long epochDay) {
    return utc(epochDay * DAY_MILLIS);
  }

  /** Whether it names a day and no time, and so leaves the hours to the network's calendar. */
  public boolean isDay() {
    return notBeforeMillis > 0
        && notBeforeMillis <= LAST_DAY * DAY_MILLIS
        && offsetMinutes == 0
        && notBeforeMillis % DAY_MILLIS == 0;
  }

  /** 23:59:59 UTC, which as a deadline stands for this day's cut-off, whenever that is. */
  public Deadline nominalDeadline() {
    return new Deadline((epochDay() + 1) * DAY_MILLIS - 1_000);
  }

  public boolean isDayThatEndsAt(long deadlineMillis) {
    return isDay() && deadlineMillis - notBeforeMillis == DAY_MILLIS - 1_000;
  }

  public boolean isStated() {
    return notBeforeMillis != 0;
  }

  /** The day as it was written. */
  public long epochDay() {
    return epochDay(notBeforeMillis, offsetMinutes);
  }

  private static long epochDay(long millis, int offsetMinutes) {
    return Math.floorDiv(millis + offsetMinutes * MINUTE_MILLIS, DAY_MILLIS);
  }

  /** False if both are stated, and name neither one day nor one moment. */
  public boolean agreesWith(SettlementDate other) {
    return !isStated()
        || !other.isStated()
        || notBeforeMillis == other.notBeforeMillis
        || epochDay() == other.epochDay();
  }

  public SettlementDate orLater(SettlementDate other) {
    return other.notBeforeMillis > notBeforeMillis ? other : this;
  }

  public void write(ByteWriter out) {
    out.writeVarint(notBeforeMillis);
    if (isStated()) {
      out.writeVarint((long) offsetMinutes + MAX_OFFSET_MINUTES);
    }
  }

  public static SettlementDate read(ByteReader in) {
    long millis = in.readVarint();
    return millis == 0
        ? NONE
        : new SettlementDate(millis, (int) in.readVarint() - MAX_OFFSET_MINUTES);
  }
}
