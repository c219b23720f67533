package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One root's leg of a trade, with its payer and its receiver, encrypted so that only that root can
 * read it. The other root keeps it, and gives it back if the first loses its memory.
 */
public record Memo(long word0, long word1, long word2) {
  public static final int BYTES = 3 * Long.BYTES;
  public static final Memo NONE = new Memo(0, 0, 0);

  public boolean isPresent() {
    return (word0 | word1 | word2) != 0;
  }

  public void write(ByteWriter out) {
    out.writeLong(word0).writeLong(word1).writeLong(word2);
  }

  public void put(byte[] bytes, int at) {
    ByteWriter.putLong(bytes, at, word0);
    ByteWriter.putLong(bytes, at + Long.BYTES, word1);
    ByteWriter.putLong(bytes, at + 2 * Long.BYTES, word2);
  }

  public static Memo at(byte[] bytes, int at) {
    return new Memo(
        ByteReader.longAt(bytes, at),
        ByteReader.longAt(bytes, at + Long.BYTES),
        ByteReader.longAt(bytes, at + 2 * Long.BYTES));
  }

  public static Memo read(ByteReader in) {
    return new Memo(in.readLong(), in.readLong(), in.readLong());
  }
}
