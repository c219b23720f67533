package org.tidewater.ledger.rulebook;

import java.util.Collections;
import java.util.List;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The days and hours in which dated instructions settle. A day is a number of days since 1970.
 *
 * @param zone only for people. Ledgers go by the offsets, since their JDKs' tables may differ
 * @param offsets earliest first. The first also holds before its time
 * @param weekdays a bit for each that is open, with Monday's lowest
 */
public record BusinessCalendar(
    String zone, List<Offset> offsets, int weekdays, List<Integer> holidays, Hours hours)
    implements Bulletin {
  public static final BusinessCalendar ALWAYS_OPEN =
      new BusinessCalendar(
          "UTC",
          List.of(new Offset(0, 0)),
          0x7f,
          List.of(),
          new Hours(0, Hours.LAST_SECOND, Hours.LAST_SECOND, Hours.LAST_SECOND));

  private static final int MOST_OFFSETS = 200;
  private static final int LONGEST_ZONE = 64;

  /** From this local time on, clocks are so many seconds ahead of UTC. */
  public record Offset(long fromLocalMillis, int seconds) {
    public Offset {
      if (seconds < -18 * 3_600 || seconds > 18 * 3_600) {
        throw new IllegalArgumentException("an offset is at most 18 hours");
      }
    }
  }

  /** The opening and the three cut-offs, in seconds of the local day. */
  public record Hours(int opens, int trades, int freeDeliveries, int payments) {
    static final int LAST_SECOND = 86_399;

    public Hours {
      for (int cutOff : new int[] {trades, freeDeliveries, payments}) {
        if (opens < 0 || cutOff > LAST_SECOND || cutOff < opens + 60L) {
          throw new IllegalArgumentException(
              "each cut-off is at least a minute after the opening, on the same day");
        }
      }
    }

    public int cutOff(boolean movesSecurities, boolean movesCash) {
      return !movesSecurities ? payments : movesCash ? trades : freeDeliveries;
    }
  }

  public BusinessCalendar {
    offsets = List.copyOf(offsets);
    holidays = holidays.stream().distinct().sorted().toList();
    if (weekdays < 1 || weekdays > 0x7f) {
      throw new IllegalArgumentException("at least one day of the week is open");
    }
    if (holidays.size() > MOST_ITEMS) {
      throw new IllegalArgumentException("a calendar has at most " + MOST_ITEMS + " holidays");
    }
    if (zone.length() > LONGEST_ZONE || offsets.isEmpty() || offsets.size() > MOST_OFFSETS) {
      throw new IllegalArgumentException("no time zone has such a name or such offsets");
    }
  }

  public boolean isOpen(int day) {
    // Day 0 was a Thursday.
    return (weekdays & (1 << Math.floorMod(day + 3, 7))) != 0
        && Collections.binarySearch(holidays, day) < 0;
  }

  /** The business day that is so many after this day, which need not be one. */
  public int after(int day, int businessDays) {
    for (int left = businessDays; left > 0; left -= isOpen(day) ? 1 : 0) {
      day++;
    }
    return day;
  }

  /** The first business day on which this second of the day comes after that moment. */
  public int firstOpenAfter(long millis, int second) {
    int day = after((int) (millis / SettlementDate.DAY_MILLIS) - 2, 1);
    while (millisAt(day, second) <= millis) {
      day = after(day, 1);
    }
    return day;
  }

  public long opensMillis(int day) {
    return millisAt(day, hours.opens);
  }

  /** The time for which a record date stands: that day's last cut-off for securities. */
  public long recordMillis(int day) {
    return millisAt(day, Math.max(hours.trades, hours.freeDeliveries));
  }

  /** When a date opens, or 0 if there is none. A day that has been closed opens with the next. */
  public long opensMillis(SettlementDate date) {
    return switch (date) {
      case SettlementDate.None _ -> 0;
      case SettlementDate.Day day -> opensMillis(after((int) day.epochDay() - 1, 1));
      case SettlementDate.Moment moment -> moment.epochMillis();
    };
  }

  /** The day that it is in this zone at that moment, whether or not it is open. */
  public int dayAt(long millis) {
    int day = (int) (millis / SettlementDate.DAY_MILLIS);
    return millis >= millisAt(day + 1, 0) ? day + 1 : millis >= millisAt(day, 0) ? day : day - 1;
  }

  /**
   * The last second of the day on which a time was written, or on which it falls if that is later.
   */
  public Deadline endOfDay(SettlementDate.Moment moment) {
    int day = Math.max((int) moment.epochDay(), dayAt(moment.epochMillis()));
    return new Deadline(millisAt(day, Hours.LAST_SECOND));
  }

  public long millisAt(int day, int second) {
    long localMillis = day * SettlementDate.DAY_MILLIS + 1_000L * second;
    int place = 0;
    while (place + 1 < offsets.size() && offsets.get(place + 1).fromLocalMillis <= localMillis) {
      place++;
    }
    return Math.max(1, localMillis - 1_000L * offsets.get(place).seconds);
  }

  void writeFields(ByteWriter out) {
    out.writeString(zone)
        .writeList(offsets, (one, to) -> to.writeLong(one.fromLocalMillis).writeInt(one.seconds));
    out.writeByte(weekdays).writeList(holidays, (day, to) -> to.writeInt(day));
    out.writeInt(hours.opens)
        .writeInt(hours.trades)
        .writeInt(hours.freeDeliveries)
        .writeInt(hours.payments);
  }

  static BusinessCalendar readFields(ByteReader in) {
    return new BusinessCalendar(
        in.readString(),
        in.readList(from -> new Offset(from.readLong(), from.readInt())),
        in.readByte(),
        in.readList(ByteReader::readInt),
        new Hours(in.readInt(), in.readInt(), in.readInt(), in.readInt()));
  }
}
