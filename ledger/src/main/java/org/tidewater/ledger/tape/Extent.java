package org.tidewater.ledger.tape;

import java.util.List;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A run of one tape's sealed pages, from {@code first} up to but without {@code end}. */
public record Extent(Series series, long first, long end) {
  private static final Series[] SERIES = Series.values();

  public Extent {
    if (first < 0 || end < first) {
      throw new IllegalArgumentException("an extent runs forward from page 0 or later");
    }
  }

  /** The one of a series among a ledger's. */
  public static Extent of(Series series, List<Extent> all) {
    return all.stream().filter(extent -> extent.series == series).findFirst().orElseThrow();
  }

  public boolean isEmpty() {
    return first == end;
  }

  public boolean contains(long page) {
    return page >= first && page < end;
  }

  public boolean overlaps(Extent other) {
    return series == other.series && first < other.end && other.first < end;
  }

  public void write(ByteWriter out) {
    out.writeEnum(series).writeLong(first).writeLong(end);
  }

  public static Extent read(ByteReader in) {
    return new Extent(in.readEnum(SERIES), in.readLong(), in.readLong());
  }
}
