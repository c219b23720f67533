package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** D: the moment by which a trade has its outcome. */
public record Deadline(long epochMillis) {
  /** Far enough for any date, and small enough that adding margins cannot overflow. */
  private static final long LATEST_MILLIS = 1L << 47;

  public Deadline {
    checkMoment(epochMillis);
  }

  public static void checkMoment(long epochMillis) {
    if (epochMillis < 0 || epochMillis > LATEST_MILLIS) {
      throw new IllegalArgumentException("a time is between the years 1970 and 6400");
    }
  }

  public void write(ByteWriter out) {
    out.writeLong(epochMillis);
  }

  public static Deadline read(ByteReader in) {
    return new Deadline(in.readLong());
  }
}
