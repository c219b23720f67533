package org.tidewater.replica.backup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How far the history in a backup goes. A restored ledger uses pages' numbers again, so a later
 * backup leaves pages out only where a digest shows that its tape continues this one.
 */
record Reach(List<Extent> extents, List<Head> heads) {
  record Head(Series tape, long end, String digest) {
    static Head of(Series tape, FrozenTape frozen, long end) {
      return new Head(tape, end, HexFormat.of().formatHex(frozen.digestAt(end)));
    }

    void write(ByteWriter out) {
      out.writeEnum(tape).writeLong(end).writeString(digest);
    }

    static Head read(ByteReader in) {
      return new Head(in.readEnum(Series.values()), in.readLong(), in.readString());
    }
  }

  static Reach of(Backup backup) {
    List<Head> heads = new ArrayList<>();
    backup.tapes().forEach((tape, frozen) -> heads.add(Head.of(tape, frozen, frozen.end())));
    return new Reach(backup.state().extents(), heads);
  }

  /** The pages that a later backup must carry, series by series. */
  List<Extent> newIn(Backup later) {
    return later.state().extents().stream().map(needed -> newIn(needed, later)).toList();
  }

  private Extent newIn(Extent needed, Backup later) {
    Extent had = Extent.of(needed.series(), extents);
    boolean usable =
        had.first() <= needed.first()
            && had.end() <= needed.end()
            && isContinued(needed.series().tape(), later);
    return usable
        ? new Extent(needed.series(), Math.max(needed.first(), had.end()), needed.end())
        : needed;
  }

  private boolean isContinued(Series tape, Backup later) {
    Head head = heads.stream().filter(one -> one.tape == tape).findFirst().orElseThrow();
    FrozenTape now = requireNonNull(later.tapes().get(tape));
    return head.end <= now.end()
        && now.pageOf(head.end) >= Extent.of(tape, later.state().extents()).first()
        && head.equals(Head.of(tape, now, head.end));
  }

  byte[] toBytes() {
    return new ByteWriter()
        .writeList(extents, Extent::write)
        .writeList(heads, Head::write)
        .toArray();
  }

  static Reach read(ByteReader in) {
    return new Reach(in.readList(Extent::read), in.readList(Head::read));
  }
}
