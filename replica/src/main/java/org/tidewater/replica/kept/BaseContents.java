package org.tidewater.replica.kept;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.wire.KeptRun;

/**
 * What is in a base's bundles. A page of history never changes, so it is sent only once, and later
 * bases name the bundle that it went in.
 *
 * @param state has a part for each chunk of the snapshot
 */
record BaseContents(Lineage lineage, KeptRun.Bundle state, long stateBytes, List<Pages> history) {
  /** A bundle whose parts are those pages in order, a few in each. */
  record Pages(KeptRun.Bundle bundle, List<Extent> extents) {
    private static final int PART_BYTES = 512 << 10;

    static Pages of(long id, List<Extent> extents, int pageBytes) {
      return new Pages(new KeptRun.Bundle(id, cut(extents, pageBytes).size()), extents);
    }

    /** The pages of each part. */
    static List<Extent> cut(List<Extent> extents, int pageBytes) {
      int most = Math.max(1, PART_BYTES / pageBytes);
      List<Extent> parts = new ArrayList<>();
      for (Extent all : extents) {
        for (long first = all.first(); first < all.end(); first += most) {
          parts.add(new Extent(all.series(), first, Math.min(all.end(), first + most)));
        }
      }
      return parts;
    }

    boolean overlaps(List<Extent> others) {
      return extents.stream().anyMatch(own -> others.stream().anyMatch(own::overlaps));
    }

    void write(ByteWriter out) {
      bundle.write(out);
      out.writeList(extents, Extent::write);
    }

    static Pages read(ByteReader in) {
      return new Pages(KeptRun.Bundle.read(in), in.readList(Extent::read));
    }
  }

  /** One part of such a bundle. */
  record PagePart(long bundle, int part, Extent pages) {}

  /** Each tape's are in order. */
  List<PagePart> pageParts(int pageBytes) {
    List<PagePart> all = new ArrayList<>();
    for (Pages pages : history) {
      List<Extent> parts = Pages.cut(pages.extents(), pageBytes);
      for (int part = 0; part < parts.size(); part++) {
        all.add(new PagePart(pages.bundle().id(), part, parts.get(part)));
      }
    }
    return all;
  }

  List<KeptRun.Bundle> bundles() {
    return Stream.concat(Stream.of(state), history.stream().map(Pages::bundle)).toList();
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    lineage.write(out);
    state.write(out);
    return out.writeLong(stateBytes).writeList(history, Pages::write).toArray();
  }

  static BaseContents read(ByteReader in) {
    return new BaseContents(
        Lineage.read(in), KeptRun.Bundle.read(in), in.readLong(), in.readList(Pages::read));
  }
}
