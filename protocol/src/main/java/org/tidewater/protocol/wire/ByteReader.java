package org.tidewater.protocol.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. No length is believed beyond the bytes that remain. */
public final class ByteReader {
  private byte[] bytes;
  private int end;
  private int position;

  private Iterator<ByteBuffer> laterChunks = Collections.emptyIterator();
  private long laterBytes;
  private boolean isChunked;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = Objects.checkFromIndexSize(offset, length, bytes.length);
    this.end = offset + length;
  }

  /** Reads the chunks as if they were one array, without making that array. */
  public static ByteReader ofChunks(List<ByteBuffer> chunks) {
    ByteReader reader = new ByteReader(new byte[0]);
    reader.laterChunks = chunks.iterator();
    reader.isChunked = true;
    reader.laterBytes = chunks.stream().mapToLong(ByteBuffer::remaining).sum();
    return reader;
  }

  public static long longAt(byte[] bytes, int at) {
    return (long) ByteWriter.LONG.get(bytes, at);
  }

  public static int intAt(byte[] bytes, int at) {
    return (int) ByteWriter.INT.get(bytes, at);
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
    int at = take(1);
    return Byte.toUnsignedInt(bytes[at]);
  }

  /** The byte so far ahead, which stays unread. */
  public int peekByte(int ahead) {
    require(ahead + 1);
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
    int at = take(Integer.BYTES);
    return (int) ByteWriter.INT.get(bytes, at);
  }

  public long readLong() {
    int at = take(Long.BYTES);
    return (long) ByteWriter.LONG.get(bytes, at);
  }

  public long readVarint() {
    long number = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      number |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return number;
      }
    }
    throw new MalformedException("a number is too long");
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

  /** Makes something that keeps part of an array. */
  public interface Keeper<T> {
    T keep(byte[] bytes, int from, int to);
  }

  /** The same bytes, not copied. */
  public <T> T share(int length, Keeper<T> keeper) {
    int at = take(length);
    return keeper.keep(bytes, at, at + length);
  }

  /** The same for bytes that have just been read. There are none if it reads chunks. */
  public <T> T shareLast(int length, Keeper<T> keeper) {
    return keeper.keep(bytes, isChunked ? position : position - length, position);
  }

  public byte[] readBytes() {
    return readRaw(readInt());
  }

  public String readString() {
    return readString(readInt());
  }

  /** So many bytes of UTF-8. */
  public String readString(int length) {
    int at = take(length);
    return new String(bytes, at, length, StandardCharsets.UTF_8);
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
    if (remaining() > 0) {
      throw new MalformedException(remaining() + " bytes left over");
    }
  }

  public int remaining() {
    return (int) Math.min(end - position + laterBytes, Integer.MAX_VALUE);
  }

  /** It may replace {@link #bytes}. */
  private int take(int length) {
    require(length);
    position += length;
    return position - length;
  }

  private void require(int length) {
    if (length < 0 || length > end - position) {
      joinChunks(length);
    }
  }

  private void joinChunks(int length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedException("wanted " + length + " bytes of " + remaining());
    }
    ByteWriter joined = new ByteWriter().writeRaw(bytes, position, end - position);
    while (joined.size() < length) {
      ByteBuffer chunk = laterChunks.next();
      laterBytes -= chunk.remaining();
      joined.writeRaw(chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.remaining());
    }
    bytes = joined.view().array();
    position = 0;
    end = joined.size();
  }
}
