package org.tidewater.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growing buffer that encoders append to. {@link ByteReader} is its mirror. */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final VarHandle LOW_FIRST =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The bit of each byte of a varint that says that another follows. */
  private static final long MORE = 0x8080808080808080L;

  private byte[] bytes;
  private int size;
  private @Nullable Consumer<byte[]> chunks;
  private int mostBytes = Integer.MAX_VALUE - 8;

  public ByteWriter() {
    this(256);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  /** One that goes on from this place in an array, and moves to a copy if it outgrows that. */
  public ByteWriter(byte[] bytes, int size) {
    this.bytes = bytes;
    this.size = size;
  }

  /** One that hands over what it has whenever it is full. The caller takes the last part. */
  public static ByteWriter inChunks(int chunkBytes, Consumer<byte[]> chunks) {
    ByteWriter writer = new ByteWriter(Math.min(256, chunkBytes));
    writer.mostBytes = chunkBytes;
    writer.chunks = chunks;
    return writer;
  }

  public ByteWriter writeByte(int value) {
    int at = extend(1);
    bytes[at] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeInt(int value) {
    int at = extend(Integer.BYTES);
    INT.set(bytes, at, value);
    return this;
  }

  public ByteWriter writeLong(long value) {
    int at = extend(Long.BYTES);
    LONG.set(bytes, at, value);
    return this;
  }

  /** Seven bits a byte, lowest first. The number is taken as unsigned. */
  public ByteWriter writeVarint(long number) {
    if (number >>> 56 == 0 && bytes.length - size >= Long.BYTES) {
      // In one store, since a loop's end would be mispredicted for nearly every number.
      int last = (Long.SIZE - 1 - Long.numberOfLeadingZeros(number | 1)) / 7;
      LOW_FIRST.set(
          bytes, size, Long.expand(number, ~MORE) | (MORE & ~(-1L << (Byte.SIZE * last))));
      size += last + 1;
      return this;
    }
    long rest = number;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      writeByte((int) rest | 0x80);
    }
    return writeByte((int) rest);
  }

  /** Writes the constant's position, so constants of a stored enum are only ever appended. */
  @SuppressWarnings("EnumOrdinal")
  public ByteWriter writeEnum(Enum<?> value) {
    return writeByte(value.ordinal());
  }

  /** Appends bytes with no length before them. */
  public ByteWriter writeRaw(byte[] source, int offset, int length) {
    for (int done = 0; done < length; ) {
      int part = Math.min(length - done, mostBytes);
      int at = extend(part);
      System.arraycopy(source, offset + done, bytes, at, part);
      done += part;
    }
    return this;
  }

  public ByteWriter writeBytes(byte[] value) {
    return writeInt(value.length).writeRaw(value, 0, value.length);
  }

  public ByteWriter writeString(String value) {
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public <T> ByteWriter writeList(Collection<T> items, BiConsumer<T, ByteWriter> encoder) {
    writeInt(items.size());
    for (T item : items) {
      encoder.accept(item, this);
    }
    return this;
  }

  public <T> ByteWriter writeNullable(@Nullable T value, BiConsumer<T, ByteWriter> encoder) {
    writeBoolean(value != null);
    if (value != null) {
      encoder.accept(value, this);
    }
    return this;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  /** Drops the first bytes. */
  public void discard(int length) {
    size -= length;
    System.arraycopy(bytes, length, bytes, 0, size);
  }

  public byte[] copy(int from, int to) {
    return Arrays.copyOfRange(bytes, from, to);
  }

  /** The bytes so far, not copied: valid until the next write. */
  public ByteBuffer view() {
    return ByteBuffer.wrap(bytes, 0, size);
  }

  /** The same, as the whole array that they begin. */
  public byte[] array() {
    return bytes;
  }

  public void copyTo(byte[] target, int at) {
    System.arraycopy(bytes, 0, target, at, size);
  }

  /** Writes a varint of the length and then UTF-8. Text that is ASCII costs no array. */
  public ByteWriter writeShortText(String text) {
    int length = text.length();
    int all = length;
    if (length < bytes.length - size) {
      for (int i = 0; i < length; i++) {
        all |= text.charAt(i);
        bytes[size + 1 + i] = (byte) text.charAt(i);
      }
      if (all <= Byte.MAX_VALUE) {
        bytes[size] = (byte) length;
        size += 1 + length;
        return this;
      }
    }
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    return writeVarint(encoded.length).writeRaw(encoded, 0, encoded.length);
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  public static void putLong(byte[] bytes, int at, long value) {
    LONG.set(bytes, at, value);
  }

  public static void putInt(byte[] bytes, int at, int value) {
    INT.set(bytes, at, value);
  }

  public static void putLongs(
      byte[] bytes, int at, long first, long second, long third, long fourth) {
    putLong(bytes, at, first);
    putLong(bytes, at + Long.BYTES, second);
    putLong(bytes, at + 2 * Long.BYTES, third);
    putLong(bytes, at + 3 * Long.BYTES, fourth);
  }

  /** Appends four words, such as a hash's. */
  public ByteWriter writeLongs(long first, long second, long third, long fourth) {
    if (bytes.length - size < 4 * Long.BYTES) {
      return writeLong(first).writeLong(second).writeLong(third).writeLong(fourth);
    }
    int at = extend(4 * Long.BYTES);
    putLongs(bytes, at, first, second, third, fourth);
    return this;
  }

  /**
   * Appends so many bytes, which the caller must set in the {@link #array}. Returns their place.
   */
  public int extend(int length) {
    if (length > bytes.length - size) {
      makeRoom(length);
    }
    size += length;
    return size - length;
  }

  private void makeRoom(int length) {
    if (chunks != null && length > mostBytes - size) {
      chunks.accept(toArray());
      size = 0;
    }
    int needed = Math.addExact(size, length);
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, needed, mostBytes));
    }
  }
}
