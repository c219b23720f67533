package org.tidewater.replica.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Disk;

/**
 * Whose a disk is, and how far its log has come. The newest segment's number is in the file's name,
 * so that a roll costs only a rename. That segment says what else there should be.
 *
 * @param owner {@link HostConfig#NO_OWNER} if no start or backup has said yet
 * @param seeds what the disk was given before it had a log
 */
record Manifest(long newestSegment, String owner, List<Seed> seeds) {
  record Seed(LedgerName ledger, Position snapshot, boolean doubted) {
    void write(ByteWriter out) {
      ledger.write(out);
      snapshot.write(out);
      out.writeBoolean(doubted);
    }

    static Seed read(ByteReader in) {
      return new Seed(LedgerName.read(in), Position.read(in), in.readBoolean());
    }
  }

  static final Manifest BLANK = new Manifest(0, HostConfig.NO_OWNER, List.of());

  private static final String PREFIX = "manifest-";
  private static final String SCRATCH = "unfinished-manifest";
  private static final int MAGIC = 0x54574d46; // "TWMF"
  private static final int VERSION = 1;

  /**
   * Returns null if it is missing or damaged. There are several only if one folder was copied over
   * another, and then each must be this owner's.
   */
  static @Nullable Manifest read(Disk disk, String owner) throws IOException {
    Manifest newest = null;
    for (long number : FileNames.numbers(disk, PREFIX)) {
      newest = decode(number, disk.readWhole(name(number)));
      if (newest != null && newest.isAnothersThan(owner)) {
        throw new MalformedException(
            "it is another network's: its operator was founded with the authority %s, and this one with %s; put the right data directory in its place, or move it aside"
                .formatted(newest.owner, owner));
      }
    }
    return newest;
  }

  private boolean isAnothersThan(String other) {
    return !owner.equals(other)
        && !owner.equals(HostConfig.NO_OWNER)
        && !other.equals(HostConfig.NO_OWNER);
  }

  private static @Nullable Manifest decode(long number, byte[] file) {
    int length = file.length - Integer.BYTES;
    ByteBuffer bytes = ByteBuffer.wrap(file);
    if (length <= Integer.BYTES
        || bytes.getInt(0) != MAGIC
        || bytes.getInt(length) != LogPage.checksum(bytes.slice(0, length))) {
      return null;
    }
    ByteReader in = new ByteReader(file, Integer.BYTES, length - Integer.BYTES);
    in.expectVersion(VERSION, "the manifest");
    return new Manifest(number, in.readString(), in.readList(Seed::read));
  }

  Manifest with(Seed seed, String seedsOwner) {
    return new Manifest(
        newestSegment,
        owner.equals(HostConfig.NO_OWNER) ? seedsOwner : owner,
        Stream.concat(seeds.stream(), Stream.of(seed)).toList());
  }

  /** Makes it the disk's only one. */
  void write(Disk disk) throws IOException {
    ByteWriter out = new ByteWriter().writeInt(MAGIC).writeByte(VERSION).writeString(owner);
    out.writeList(seeds, Seed::write);
    disk.delete(SCRATCH);
    try (Disk.File file = disk.open(SCRATCH)) {
      file.write(0, out.writeInt(LogPage.checksum(out.view())).view());
      file.sync();
    }
    disk.rename(SCRATCH, name(newestSegment));
    for (long number : FileNames.numbers(disk, PREFIX)) {
      if (number != newestSegment) {
        disk.delete(name(number));
      }
    }
  }

  /** Once the later segment is durable, and before anything in it is acknowledged. */
  static void advance(Disk disk, long from, long to) throws IOException {
    if (from != to) {
      disk.rename(name(from), name(to));
    }
  }

  static boolean isAlone(Disk disk) throws IOException {
    return FileNames.numbers(disk, PREFIX).size() == 1;
  }

  private static String name(long number) {
    return FileNames.numbered(PREFIX, number);
  }
}
