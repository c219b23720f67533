package org.tidewater.ledger;

import java.util.List;
import java.util.function.Consumer;
import org.tidewater.ledger.migration.Migrations;
import org.tidewater.ledger.migration.VersionFour;
import org.tidewater.ledger.migration.VersionSix;
import org.tidewater.ledger.section.StoredSections;

/** Puts a ledger's {@link Parts#sections} in a {@link Snapshot}, and takes them out. */
final class SnapshotCodec {
  private SnapshotCodec() {}

  static Snapshot freeze(Parts parts) {
    parts.journal.catchUp();
    Consumer<Consumer<byte[]>> sections = StoredSections.freeze(parts.sections());
    SnapshotHeader header = new SnapshotHeader(parts.extents(), parts.digest.value());
    return new Snapshot(
        header.extents(),
        chunks -> {
          chunks.accept(header.toBytes());
          sections.accept(chunks);
        });
  }

  /** The parts must be new. */
  static void restore(List<byte[]> chunks, Parts parts) {
    SnapshotHeader header = SnapshotHeader.read(chunks.getFirst());
    List<byte[]> books = chunks.subList(1, chunks.size());
    StoredSections stored =
        header.version() == SnapshotHeader.VERSION
            ? StoredSections.of(books)
            : Migrations.open(header.version(), books, parts.context.config());
    stored.restore(parts.sections());
    VersionFour.complete(header.version(), parts.parties.naming(), parts.reception);
    VersionSix.complete(header.version(), parts.actions);
    parts.digest.resumeAt(header.digest());
  }
}
