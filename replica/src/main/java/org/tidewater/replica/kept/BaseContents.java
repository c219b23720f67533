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
  record Pages(KeptRun.Bundle bundle, Extent extent) {
    private static final int PART_BYTES = 512 << 10;

    static Pages of(long id, Extent all, int pageBytes) {
      long parts = Math.ceilDiv(all.end() - all.first(), PART_BYTES / pageBytes);
      return new Pages(new KeptRun.Bundle(id, Math.toIntExact(parts)), all);
    }

    List<PagePart> parts(int pageBytes) {
      long most = PART_BYTES / pageBytes;
      List<PagePart> parts = new ArrayList<>();
      for (long first = extent.first(); first < extent.end(); first += most) {
        Extent pages = new Extent(extent.series(), first, Math.min(extent.end(), first + most));
        parts.add(new PagePart(bundle.id(), parts.size(), pages));
      }
      return parts;
    }

    boolean overlaps(List<Extent> others) {
      return others.stream().anyMatch(extent::overlaps);
    }

    void write(ByteWriter out) {
      bundle.write(out);
      extent.write(out);
    }

    static Pages read(ByteReader in) {
      return new Pages(KeptRun.Bundle.read(in), Extent.read(in));
    }
  }

  /** One part of such a bundle. */
  record PagePart(long bundle, int part, Extent pages) {}

  /** Each tape's are in order. */
  List<PagePart> pageParts(int pageBytes) {
    return history.stream().flatMap(pages -> pages.parts(pageBytes).stream()).toList();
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
