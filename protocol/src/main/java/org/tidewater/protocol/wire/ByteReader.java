package org.tidewater.protocol.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. No length is believed beyond the bytes that remain. */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int position;
  private boolean versionOne;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = Objects.checkFromIndexSize(offset, length, bytes.length);
    this.end = offset + length;
  }

  /** Notes the version of the stored format that these bytes are in, for decoders to ask. */
  public ByteReader ofVersion(int version) {
    versionOne = version == 1;
    return this;
  }

  /** Whether the first release stored these bytes, so that fields added since are absent. */
  public boolean isVersionOne() {
    return versionOne;
  }

  /** Runs a decoder on untrusted bytes, so that a value's own range check reads as malformed. */
  public <T> T read(Function<ByteReader, T> decoder) {
    try {
      return decoder.apply(this);
    } catch (IllegalArgumentException e) {
      throw new MalformedException(e);
    }
  }

  /** The next byte, from 0 to 255. */
  public int readByte() {
    return Byte.toUnsignedInt(bytes[take(1)]);
  }

  /** The byte so far ahead, which stays unread. */
  public int peekByte(int ahead) {
    if (ahead >= remaining()) {
      throw new MalformedException("wanted " + (ahead + 1) + " bytes of " + remaining());
    }
    return Byte.toUnsignedInt(bytes[position + ahead]);
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new MalformedException("not a boolean: " + value);
    }
    return value == 1;
  }

  public int readInt() {
    return (int) ByteWriter.INT.get(bytes, take(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG.get(bytes, take(Long.BYTES));
  }

  public <E extends Enum<E>> E readEnum(E[] constants) {
    int index = readByte();
    if (index >= constants.length) {
      throw new MalformedException("no such constant: " + index);
    }
    return constants[index];
  }

  public byte[] readRaw(int length) {
    int at = take(length);
    return Arrays.copyOfRange(bytes, at, at + length);
  }

  public byte[] readBytes() {
    return readRaw(readInt());
  }

  public String readString() {
    int length = readInt();
    return new String(bytes, take(length), length, StandardCharsets.UTF_8);
  }

  /** The size of a collection whose items take at least a byte each. */
  public int readCount() {
    int count = readInt();
    if (count < 0 || count > remaining()) {
      throw new MalformedException("impossible count: " + count);
    }
    return count;
  }

  public <T> List<T> readList(Function<ByteReader, T> decoder) {
    int count = readCount();
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(decoder.apply(this));
    }
    return items;
  }

  public <T> @Nullable T readNullable(Function<ByteReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  public void expectVersion(int version, String format) {
    int found = readByte();
    if (found != version) {
      throw new MalformedException(format + " has version " + found + ", not " + version);
    }
  }

  /** For a format of which every version up to {@code newest} is still read. */
  public int readVersion(int newest, String format) {
    int found = readByte();
    if (found < 1 || found > newest) {
      throw new MalformedException(format + " has version " + found + ", not 1 to " + newest);
    }
    return found;
  }

  public void expectEnd() {
    if (position != end) {
      throw new MalformedException(remaining() + " bytes left over");
    }
  }

  public int remaining() {
    return end - position;
  }

  private int take(int length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedException("wanted " + length + " bytes of " + remaining());
    }
    position += length;
    return position - length;
  }
}
