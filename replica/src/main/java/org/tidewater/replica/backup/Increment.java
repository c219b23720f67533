package org.tidewater.replica.backup;

import java.util.List;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Which of its history a backup carries, and where the rest is. Anyone can read it.
 *
 * @param token names this backup, and holds its {@link Reach} for the ledger alone to open
 * @param follows the token of the backup that has the rest, or is empty
 */
record Increment(List<Extent> needed, List<Extent> carried, String token, String follows) {
  /** Those of some pages that it carries. */
  List<Extent> among(List<Extent> wanted) {
    return wanted.stream()
        .map(all -> new Extent(all.series(), firstCarried(all), all.end()))
        .toList();
  }

  /** Those that it leaves to the backups before it. */
  List<Extent> before(List<Extent> wanted) {
    return wanted.stream()
        .map(all -> new Extent(all.series(), all.first(), firstCarried(all)))
        .toList();
  }

  private long firstCarried(Extent wanted) {
    return Math.clamp(Extent.of(wanted.series(), carried).first(), wanted.first(), wanted.end());
  }

  void write(ByteWriter out) {
    out.writeList(needed, Extent::write).writeList(carried, Extent::write);
    out.writeString(token).writeString(follows);
  }

  static Increment read(ByteReader in) {
    return new Increment(
        in.readList(Extent::read), in.readList(Extent::read), in.readString(), in.readString());
  }
}
