package org.tidewater.ledger;

import java.util.List;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.trade.Parties;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Puts a ledger's parts in a {@link Snapshot}, and takes them out in the same order. */
final class SnapshotCodec {
  /** With its header an array of a whole MiB would take two of the collector's regions. */
  private static final int CHUNK_BYTES = (1 << 20) - 1_024;

  private SnapshotCodec() {}

  static Snapshot freeze(Parts parts) {
    Parties.Snapshot open = parts.parties.freeze();
    Frozen state =
        Frozen.inOrder(
            Frozen.copyOf(parts.context::write),
            Frozen.copyOf(parts.recovery::write),
            Frozen.copyOf(parts.roster::write),
            parts.links.freeze(),
            Frozen.copyOf(parts.lag::write),
            parts.book.freeze(),
            open.state(),
            Frozen.copyOf(parts.reception.credentials()::write),
            parts.trees.freeze(open.numbers()),
            Frozen.copyOf(parts.archive::write),
            Frozen.copyOf(parts.journal::write));
    SnapshotHeader header = new SnapshotHeader(parts.extents(), parts.digest.value());
    return new Snapshot(
        header.extents(),
        chunks -> {
          chunks.accept(header.toBytes());
          ByteWriter out = ByteWriter.inChunks(CHUNK_BYTES, chunks);
          state.writeTo(out);
          chunks.accept(out.toArray());
        });
  }

  /** The parts must be new. */
  static void restore(List<byte[]> chunks, Parts parts) {
    SnapshotHeader header = SnapshotHeader.read(chunks.getFirst());
    ByteReader in =
        ByteReader.ofChunks(chunks.subList(1, chunks.size())).ofVersion(header.version());
    parts.context.restore(in);
    parts.recovery.restore(in);
    parts.roster.restore(in);
    parts.links.restore(in);
    parts.lag.restore(in);
    parts.book.restore(in);
    parts.parties.restore(in);
    parts.reception.credentials().restore(in);
    parts.trees.restore(in, parts.parties::get);
    parts.archive.restore(in);
    parts.journal.restore(in);
    parts.digest.resumeAt(header.digest());
    in.expectEnd();
  }
}
