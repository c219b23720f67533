package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * From when a party will settle: at once, on a day, or from a moment. Only the network's calendar
 * can say when a day opens.
 *
 * <p>Links and disks spell each as an instant and an offset, as {@link #decode} reads them.
 */
public sealed interface SettlementDate {
  SettlementDate NONE = new None();
  long DAY_MILLIS = 86_400_000;

  /** No date was stated. */
  final class None implements SettlementDate {
    private None() {}

    @Override
    public String toString() {
      return "no date";
    }

    @Override
    public long epochDay() {
      return 0;
    }
  }

  /** A day with no time. */
  record Day(long epochDay) implements SettlementDate {
    /** In the year 2147. With the days for which it may be carried over, it fits 16 bits. */
    private static final int LAST = 65_000;

    public Day {
      if (epochDay < 1 || epochDay > LAST) {
        throw new IllegalArgumentException("a settlement date is between the years 1970 and 2147");
      }
    }
  }

  /**
   * A time, which counts for the day on which it was written.
   *
   * @param epochMillis never midnight UTC with no offset, which spells a {@link Day}. That time is
   *     kept as the millisecond after it, which every release takes for a time
   * @param offsetMinutes as written, but 0 unless that puts the moment on another day than UTC does
   */
  record Moment(long epochMillis, int offsetMinutes) implements SettlementDate {
    private static final int MAX_OFFSET_MINUTES = 18 * 60;

    public Moment {
      if (offsetMinutes < -MAX_OFFSET_MINUTES || offsetMinutes > MAX_OFFSET_MINUTES) {
        throw new IllegalArgumentException("an offset is at most 18 hours");
      }
      if (dayOf(epochMillis, offsetMinutes) == dayOf(epochMillis, 0)) {
        offsetMinutes = 0;
        epochMillis += epochMillis % DAY_MILLIS == 0 ? 1 : 0;
      }
    }

    /** As its client wrote it. */
    public long statedMillis() {
      return offsetMinutes == 0 && epochMillis % DAY_MILLIS == 1 ? epochMillis - 1 : epochMillis;
    }

    @Override
    public long epochDay() {
      return dayOf(epochMillis, offsetMinutes);
    }

    private static long dayOf(long millis, int offsetMinutes) {
      return Math.floorDiv(millis + offsetMinutes * 60_000L, DAY_MILLIS);
    }
  }

  /** The day as it was written, counted from 1970. */
  long epochDay();

  static SettlementDate ofDay(long epochDay) {
    return utc(epochDay * DAY_MILLIS);
  }

  /** As {@link #decode}, with no offset. */
  static SettlementDate utc(long millis) {
    return decode(millis, 0);
  }

  /** 0 spells no date, and midnight UTC a day. */
  static SettlementDate decode(long millis, int offsetMinutes) {
    if (millis == 0) {
      return NONE;
    }
    boolean isDay =
        offsetMinutes == 0
            && millis % DAY_MILLIS == 0
            && millis > 0
            && millis <= Day.LAST * DAY_MILLIS;
    return isDay ? new Day(millis / DAY_MILLIS) : new Moment(millis, offsetMinutes);
  }

  /** Only for {@link #decode}. It is no time to compare with a clock. */
  default long encodedMillis() {
    return this instanceof Moment moment ? moment.epochMillis : epochDay() * DAY_MILLIS;
  }

  default int offsetMinutes() {
    return 0;
  }

  default boolean isStated() {
    return !(this instanceof None);
  }

  default boolean isDay() {
    return this instanceof Day;
  }

  /** 23:59:59 UTC. Beside a {@link Day}, links and disks spell the lack of a deadline so. */
  default Deadline nominalDeadline() {
    return new Deadline((epochDay() + 1) * DAY_MILLIS - 1_000);
  }

  /** Whether this is a day, and that deadline stands for its cut-off. */
  default boolean isDayThatEndsAt(long deadlineMillis) {
    return isDay() && deadlineMillis == nominalDeadline().epochMillis();
  }

  /** A deadline that was stated beside this date, a millisecond early if it would spell none. */
  default Deadline asStated(Deadline deadline) {
    return isDayThatEndsAt(deadline.epochMillis())
        ? new Deadline(deadline.epochMillis() - 1)
        : deadline;
  }

  /** Undoes {@link #asStated}. */
  default Deadline asWritten(Deadline stated) {
    return isDayThatEndsAt(stated.epochMillis() + 1) ? nominalDeadline() : stated;
  }

  /** Whether they differ at most in the offset that a time was written with. */
  default boolean meansTheSameAs(SettlementDate other) {
    return isDay() == other.isDay() && instantOf(this) == instantOf(other);
  }

  private static long instantOf(SettlementDate date) {
    return date instanceof Moment moment ? moment.statedMillis() : date.encodedMillis();
  }

  /** False if both are stated, and name neither one day nor one moment. */
  default boolean agreesWith(SettlementDate other) {
    return !isStated()
        || !other.isStated()
        || meansTheSameAs(other)
        || epochDay() == other.epochDay();
  }

  /**
   * What two dates that agree say together: the later time if either has one, and else the day. A
   * side that named only the day still waits for it to open.
   */
  default SettlementDate orLater(SettlementDate other) {
    return switch (this) {
      case None _ -> other;
      case Day _ -> other instanceof Moment || other.epochDay() > epochDay() ? other : this;
      case Moment own ->
          other instanceof Moment theirs && theirs.epochMillis > own.epochMillis ? other : this;
    };
  }

  default void write(ByteWriter out) {
    out.writeVarint(encodedMillis());
    if (isStated()) {
      out.writeVarint((long) offsetMinutes() + Moment.MAX_OFFSET_MINUTES);
    }
  }

  static SettlementDate read(ByteReader in) {
    long millis = in.readVarint();
    return millis == 0 ? NONE : decode(millis, (int) in.readVarint() - Moment.MAX_OFFSET_MINUTES);
  }
}
