package org.tidewater.replica.backup;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.CRC32C;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A backup's framing: a mark and a version, then blocks. The checksum runs on from block to block,
 * so none can be lost or moved unnoticed.
 */
final class Blocks {
  private static final int MAGIC = 0x5457424b; // "TWBK"
  private static final int VERSION = 4;
  private static final int MAX_BLOCK_BYTES = 16 << 20;

  private Blocks() {}

  static IOException damaged() {
    return new IOException("the backup is damaged");
  }

  static final class Writer {
    private final DataOutputStream out;
    private final CRC32C crc = new CRC32C();

    Writer(OutputStream stream) throws IOException {
      this(stream, MAGIC);
    }

    Writer(OutputStream stream, int magic) throws IOException {
      out = new DataOutputStream(stream);
      out.writeInt(magic);
      out.writeByte(VERSION);
      crc.update(VERSION);
    }

    void write(byte[] block) throws IOException {
      crc.update(block);
      out.write(new ByteWriter().writeInt(block.length).writeInt((int) crc.getValue()).toArray());
      out.write(block);
    }
  }

  /** Throws an {@link IOException} that says what is wrong with the stream. */
  static final class Reader {
    private final InputStream in;
    private final int version;
    private final CRC32C crc = new CRC32C();

    Reader(InputStream in) throws IOException {
      this(in, MAGIC);
    }

    Reader(InputStream in, int magic) throws IOException {
      this.in = in;
      ByteReader start = new ByteReader(take(Integer.BYTES + 1));
      if (start.readInt() != magic) {
        throw new IOException("this is not a backup");
      }
      version = start.readByte();
      if (version < 1 || version > VERSION) {
        throw new IOException(
            "the backup has version " + version + ", and this release reads 1 to " + VERSION);
      }
      // Or one flipped bit would have it read as an earlier version.
      if (!isBefore(3)) {
        crc.update(version);
      }
    }

    boolean isBefore(int later) {
      return version < later;
    }

    byte[] read() throws IOException {
      ByteReader prefix = new ByteReader(take(Long.BYTES));
      int length = prefix.readInt();
      if (length < 0 || length > MAX_BLOCK_BYTES) {
        throw damaged();
      }
      byte[] block = take(length);
      crc.update(block);
      if (prefix.readInt() != (int) crc.getValue()) {
        throw damaged();
      }
      return block;
    }

    void expectEnd() throws IOException {
      if (in.read() >= 0) {
        throw damaged();
      }
    }

    private byte[] take(int count) throws IOException {
      byte[] bytes = in.readNBytes(count);
      if (bytes.length < count) {
        throw new IOException("the backup is cut short");
      }
      return bytes;
    }
  }
}
