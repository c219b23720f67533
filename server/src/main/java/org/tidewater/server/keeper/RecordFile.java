package org.tidewater.server.keeper;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.port.Network;
import org.tidewater.server.disk.PrivateFiles;

/**
 * One file of numbered records, and those that are still to be written to it. The keeper's loop
 * adds and reads, and one other thread writes.
 *
 * <p>Each record's head has its number and a checksum of its own. So after damage the later records
 * are found again, and a damaged file is never taken for a short one. A file that is written over
 * another salts that checksum, so that none of the other's records is found.
 */
final class RecordFile {
  /** Number, length, the record's checksum and the head's. */
  static final int HEAD_BYTES = 4 * Integer.BYTES;

  /** A root's files have millions of records, so only one in this many has its offset noted. */
  private static final int ANCHOR_EVERY = 64;

  private static final int BUFFER_BYTES = 64 << 10;

  private record Head(int number, int length, int checksum) {
    /** Null unless a sound head starts at the buffer's position. */
    static @Nullable Head at(ByteBuffer bytes, int salt) {
      int start = bytes.position();
      Head head = new Head(bytes.getInt(start), bytes.getInt(start + 4), bytes.getInt(start + 8));
      return (crc(bytes.slice(start, 12)) ^ salt) == bytes.getInt(start + 12)
              && head.length >= 0
              && head.length <= Network.MAX_PACKET_BYTES
          ? head
          : null;
    }

    byte[] toBytes(int salt) {
      ByteBuffer bytes = ByteBuffer.allocate(HEAD_BYTES);
      bytes.putInt(number).putInt(length).putInt(checksum);
      return bytes.putInt(crc(bytes.slice(0, 12)) ^ salt).array();
    }
  }

  private final Path path;
  private final Path folder;
  private final int salt;
  private final NavigableMap<Integer, Long> anchors = new TreeMap<>();
  private final List<byte[]> unwritten = new ArrayList<>();
  private int written;
  private long writtenBytes;

  /** Where the last read ended, since a restore reads in order. */
  private Map.Entry<Integer, Long> cursor = Map.entry(0, 0L);

  /** One that is not on the disk yet. */
  RecordFile(Path path) {
    this(path, 0);
  }

  RecordFile(Path path, int salt) {
    this.salt = salt;
    this.path = path;
    this.folder = requireNonNull(path.getParent());
  }

  /** Finds a file's records. What follows the last whole one is a torn write, and is cut off. */
  static RecordFile open(Path path) throws IOException {
    return open(path, 0);
  }

  /** The same with that salt, unless it begins with a record that has none. */
  static RecordFile openSalted(Path path, int salt) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      byte[] first = Arrays.copyOf(in.readNBytes(HEAD_BYTES), HEAD_BYTES);
      return open(path, Head.at(ByteBuffer.wrap(first), 0) == null ? salt : 0);
    }
  }

  private static RecordFile open(Path path, int salt) throws IOException {
    RecordFile file = new RecordFile(path, salt);
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      file.scan(channel);
      channel.truncate(file.writtenBytes);
    }
    return file;
  }

  private void scan(FileChannel channel) throws IOException {
    ByteBuffer window = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
    long windowStart = 0;
    long size = channel.size();
    for (long offset = 0; offset + HEAD_BYTES <= size; ) {
      if (offset + HEAD_BYTES > windowStart + window.limit()) {
        windowStart = offset;
        fill(channel, window.clear().limit((int) Math.min(BUFFER_BYTES, size - offset)), offset);
      }
      Head head = Head.at(window.position((int) (offset - windowStart)), salt);
      if (head == null || head.number() < written) {
        offset++;
      } else if (offset + HEAD_BYTES + head.length() > size) {
        return;
      } else {
        note(head.number(), offset, head.length());
        offset = writtenBytes;
      }
    }
  }

  private void note(int number, long offset, int length) {
    if (number % ANCHOR_EVERY == 0 || offset != writtenBytes) {
      anchors.put(number, offset);
    }
    written = number + 1;
    writtenBytes = offset + HEAD_BYTES + length;
  }

  Path path() {
    return path;
  }

  Path folder() {
    return folder;
  }

  boolean isSalted() {
    return salt != 0;
  }

  synchronized boolean isNew() {
    return written == 0;
  }

  synchronized int count() {
    return written + unwritten.size();
  }

  synchronized int unwritten() {
    return unwritten.size();
  }

  synchronized void add(byte[] record) {
    unwritten.add(record);
  }

  /** Writes the first of those that are waiting, without a sync. */
  void write(int count) throws IOException {
    List<byte[]> records;
    synchronized (this) {
      records = List.copyOf(unwritten.subList(0, count));
    }
    int bytes = records.stream().mapToInt(record -> HEAD_BYTES + record.length).sum();
    // One that has been lost must not be made anew.
    try (FileChannel channel =
            isNew()
                ? PrivateFiles.forWriting(path)
                : FileChannel.open(path, StandardOpenOption.WRITE);
        OutputStream out =
            new BufferedOutputStream(
                Channels.newOutputStream(channel.position(writtenBytes)),
                Math.min(bytes, BUFFER_BYTES))) {
      int number = written;
      for (byte[] record : records) {
        out.write(new Head(number++, record.length, crc(ByteBuffer.wrap(record))).toBytes(salt));
        out.write(record);
      }
    }
    synchronized (this) {
      records.forEach(record -> note(written, writtenBytes, record.length));
      unwritten.subList(0, count).clear();
    }
  }

  byte[] read(int number) throws IOException {
    Map.Entry<Integer, Long> from;
    synchronized (this) {
      if (number < 0 || number >= count()) {
        throw new IOException(path + " has no record " + number);
      } else if (number >= written) {
        return unwritten.get(number - written);
      }
      from =
          cursor.getKey() == number && !anchors.containsKey(number)
              ? cursor
              : anchors.floorEntry(number);
    }
    if (from == null) {
      throw damaged(number);
    }
    try (FileChannel channel = FileChannel.open(path)) {
      long offset = from.getValue();
      for (int next = from.getKey(); ; next++) {
        Head head = Head.at(fill(channel, ByteBuffer.allocate(HEAD_BYTES), offset), salt);
        if (head == null || head.number() != next) {
          throw damaged(number);
        }
        offset += HEAD_BYTES + head.length();
        if (next == number) {
          ByteBuffer record =
              fill(channel, ByteBuffer.allocate(head.length()), offset - head.length());
          if (crc(record) != head.checksum()) {
            throw damaged(number);
          }
          cursor = Map.entry(number + 1, offset);
          return record.array();
        }
      }
    }
  }

  private IOException damaged(int number) {
    return new IOException("record " + number + " of " + path + " is damaged");
  }

  private ByteBuffer fill(FileChannel channel, ByteBuffer into, long offset) throws IOException {
    while (into.hasRemaining()) {
      if (channel.read(into, offset + into.position()) < 0) {
        throw new IOException(path + " has been cut short");
      }
    }
    return into.flip();
  }

  private static int crc(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
