package org.tidewater.ledger;

import java.util.List;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A snapshot's first chunk: the pages of history that go with it.
 *
 * @param version the layout of the rest: tagged sections, or before version 4 an earlier release's
 *     books
 * @param digest the running digest, which even a refusal moves, and so is no part of the books
 */
record SnapshotHeader(int version, List<Extent> extents, long digest) {
  static final int VERSION = 7;

  SnapshotHeader(List<Extent> extents, long digest) {
    this(VERSION, extents, digest);
  }

  byte[] toBytes() {
    return new ByteWriter()
        .writeByte(version)
        .writeList(extents, Extent::write)
        .writeLong(digest)
        .toArray();
  }

  static SnapshotHeader read(byte[] chunk) {
    ByteReader in = new ByteReader(chunk);
    int version = in.readVersion(VERSION, "the ledger's snapshot");
    if (version == 1) {
      in.readInt(); // The size of the rest, which a writer that streams cannot know.
    }
    return new SnapshotHeader(version, in.readList(Extent::read), version == 1 ? 0 : in.readLong());
  }
}
