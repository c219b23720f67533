package org.tidewater.replica.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.Snapshot;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Disk;

/**
 * The format of a ledger's one snapshot file, which is replaced whole: a header, the snapshot's
 * chunks, and an empty block. Version 1 had their number in the header, and no empty block.
 */
final class SnapshotFile {
  static final String PREFIX = "snapshot-";

  private static final int MAGIC = 0x5457534e; // "TWSN"
  private static final int VERSION = 2;
  private static final String SCRATCH = "unfinished-snapshot";

  /** The log's syncs wait behind whatever the disk has been given, so it is given little. */
  private static final int SYNC_BYTES = 4 << 20;

  private final Disk.File file;
  private final CRC32C crc = new CRC32C();
  private long size;
  private long synced;

  private SnapshotFile(Disk.File file) {
    this.file = file;
  }

  static String name(LedgerName ledger) {
    return PREFIX + ledger;
  }

  /** Only one may be written at a time. Returns the file's size. */
  static long write(Disk disk, LedgerName ledger, LedgerImage image) throws IOException {
    ByteWriter header = new ByteWriter().writeInt(MAGIC).writeByte(VERSION);
    ledger.write(header);
    image.position().write(header);
    image.lineage().write(header);
    long size;
    disk.delete(SCRATCH);
    try (Disk.File file = disk.open(SCRATCH)) {
      SnapshotFile out = new SnapshotFile(file);
      out.add(header.toArray());
      image.state().writeTo(out::add);
      out.add(new byte[0]);
      file.sync();
      size = out.size;
    }
    disk.rename(SCRATCH, name(ledger));
    return size;
  }

  /** The checksum runs on from block to block, so blocks cannot change places unnoticed. */
  private void add(byte[] block) throws IOException {
    crc.update(block);
    ByteWriter prefix = new ByteWriter(Long.BYTES);
    file.write(size, prefix.writeInt(block.length).writeInt((int) crc.getValue()).view());
    file.write(size + Long.BYTES, ByteBuffer.wrap(block));
    size += Long.BYTES + block.length;
    if (size - synced >= SYNC_BYTES) {
      file.sync();
      synced = size;
    }
  }

  /** Returns null if the file is damaged, and throws if it is sound but not for this reader. */
  static @Nullable LedgerImage read(Disk disk, LedgerName ledger) throws IOException {
    List<byte[]> blocks = readSoundBlocks(disk, ledger, Integer.MAX_VALUE);
    if (blocks.isEmpty() || blocks.getFirst().length == 0) {
      return null;
    }
    ByteReader header = new ByteReader(blocks.removeFirst());
    int version = readVersion(header, ledger);
    Position position = Position.read(header);
    Lineage lineage = Lineage.read(header);
    boolean whole =
        version == 1
            ? header.readInt() == blocks.size()
            : blocks.size() > 1 && blocks.removeLast().length == 0;
    return whole
        ? new LedgerImage(Snapshot.of(blocks), lineage, EntryRun.emptyAfter(position))
        : null;
  }

  record Header(Position position, Lineage lineage) {}

  /** Reads only that. It is at {@link Position#START} if it is damaged. */
  static Header header(Disk disk, LedgerName ledger) throws IOException {
    List<byte[]> blocks = readSoundBlocks(disk, ledger, 1);
    if (blocks.isEmpty() || blocks.getFirst().length == 0) {
      return new Header(Position.START, Lineage.NONE);
    }
    ByteReader header = new ByteReader(blocks.getFirst());
    readVersion(header, ledger);
    return new Header(Position.read(header), Lineage.read(header));
  }

  private static int readVersion(ByteReader header, LedgerName ledger) {
    if (header.readInt() != MAGIC) {
      throw new MalformedException(name(ledger) + " is not a snapshot");
    }
    int version = header.readVersion(VERSION, name(ledger));
    if (!LedgerName.read(header).equals(ledger)) {
      throw new MalformedException(name(ledger) + " is another ledger's snapshot");
    }
    return version;
  }

  private static List<byte[]> readSoundBlocks(Disk disk, LedgerName ledger, int most)
      throws IOException {
    try (Disk.File file = disk.open(name(ledger))) {
      return readSoundBlocks(file, most);
    }
  }

  private static List<byte[]> readSoundBlocks(Disk.File file, int most) throws IOException {
    List<byte[]> blocks = new ArrayList<>();
    CRC32C crc = new CRC32C();
    long size = file.size();
    long offset = 0;
    while (offset + Long.BYTES <= size && blocks.size() < most) {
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
