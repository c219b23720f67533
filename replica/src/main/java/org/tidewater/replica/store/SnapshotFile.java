package org.tidewater.replica.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.log.Image;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Run;
import org.tidewater.replica.port.Disk;

/** The format of a ledger's one snapshot file, which is replaced whole. */
final class SnapshotFile {
  private static final int MAGIC = 0x5457534e; // "TWSN"
  private static final int VERSION = 1;
  private static final String SCRATCH = "unfinished-snapshot";

  private SnapshotFile() {}

  static String name(LedgerName ledger) {
    return "snapshot-" + ledger;
  }

  /** Only one may be written at a time. Returns the file's size. */
  static long write(Disk disk, LedgerName ledger, Image image) throws IOException {
    ByteWriter header = new ByteWriter().writeInt(MAGIC).writeByte(VERSION);
    ledger.write(header);
    image.position().write(header);
    image.lineage().write(header);
    header.writeInt(image.state().size());
    CRC32C crc = new CRC32C();
    long size = 0;
    disk.delete(SCRATCH);
    try (Disk.File file = disk.open(SCRATCH)) {
      size += writeBlock(file, size, header.toArray(), crc);
      for (byte[] chunk : image.state()) {
        size += writeBlock(file, size, chunk, crc);
      }
      file.sync();
    }
    disk.rename(SCRATCH, name(ledger));
    return size;
  }

  /** The checksum runs on from block to block, so blocks cannot change places unnoticed. */
  private static int writeBlock(Disk.File file, long offset, byte[] block, CRC32C crc)
      throws IOException {
    crc.update(block);
    ByteWriter prefix = new ByteWriter(Long.BYTES);
    file.write(offset, prefix.writeInt(block.length).writeInt((int) crc.getValue()).view());
    file.write(offset + Long.BYTES, ByteBuffer.wrap(block));
    return Long.BYTES + block.length;
  }

  /** Returns null if the file is damaged, and throws if it is sound but not for this reader. */
  static @Nullable Image read(Disk disk, LedgerName ledger) throws IOException {
    List<byte[]> blocks;
    try (Disk.File file = disk.open(name(ledger))) {
      blocks = readSoundBlocks(file);
    }
    if (blocks.isEmpty() || blocks.getFirst().length == 0) {
      return null;
    }
    ByteReader header = new ByteReader(blocks.removeFirst());
    if (header.readInt() != MAGIC) {
      throw new MalformedException(name(ledger) + " is not a snapshot");
    }
    header.expectVersion(VERSION, name(ledger));
    if (!LedgerName.read(header).equals(ledger)) {
      throw new MalformedException(name(ledger) + " is another ledger's snapshot");
    }
    Position position = Position.read(header);
    Image image = new Image(blocks, Lineage.read(header), Run.emptyAfter(position));
    return header.readInt() == blocks.size() ? image : null;
  }

  private static List<byte[]> readSoundBlocks(Disk.File file) throws IOException {
    List<byte[]> blocks = new ArrayList<>();
    CRC32C crc = new CRC32C();
    long size = file.size();
    long offset = 0;
    while (offset + Long.BYTES <= size) {
      ByteReader prefix = new ByteReader(file.read(offset, Long.BYTES));
      offset += Long.BYTES;
      int length = prefix.readInt();
      if (length < 0 || length > size - offset) {
        break;
      }
      byte[] block = file.read(offset, length);
      crc.update(block);
      if (prefix.readInt() != (int) crc.getValue()) {
        break;
      }
      blocks.add(block);
      offset += length;
    }
    return blocks;
  }
}
