package org.tidewater.ledger.migration;

import java.util.List;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Copies old bytes to a section, a field at a time. What is read from {@code in} is dropped. */
record Transcript(int version, ByteReader in, ByteWriter out) {
  static final int HASH = 32;

  /** A hash and a cut-off. */
  static final int ATTEMPT = HASH + Long.BYTES;

  /** A kind, a scope, an asset, an amount and a deadline. */
  static final int TERMS = 2 + 3 * Long.BYTES;

  Transcript bytes(int length) {
    in.share(length, (all, from, to) -> out.writeRaw(all, from, to - from));
    return this;
  }

  /** Fields that came with a version, and are zero before it. */
  Transcript bytesSince(int since, int length) {
    return version >= since ? bytes(length) : zeros(length);
  }

  Transcript zeros(int length) {
    out.writeRaw(new byte[length], 0, length);
    return this;
  }

  Transcript skip(int length) {
    var _ = in.readRaw(length);
    return this;
  }

  /** Bytes or a name, after their length. */
  Transcript text() {
    return bytes(count());
  }

  long number() {
    long number = in.readLong();
    out.writeLong(number);
    return number;
  }

  long varint() {
    long number = in.readVarint();
    out.writeVarint(number);
    return number;
  }

  boolean flag() {
    boolean flag = in.readBoolean();
    out.writeBoolean(flag);
    return flag;
  }

  /** A flag, and so many bytes if it is set. */
  Transcript optional(int length) {
    return flag() ? bytes(length) : this;
  }

  int count() {
    int count = in.readCount();
    out.writeInt(count);
    return count;
  }

  Transcript list(Runnable item) {
    for (int left = count(); left > 0; left--) {
      item.run();
    }
    return this;
  }

  Transcript list(int itemBytes) {
    return list(() -> bytes(itemBytes));
  }

  /** A list that came with a version, and is empty before it. */
  Transcript listSince(int since, int itemBytes) {
    return version >= since ? list(itemBytes) : zeros(Integer.BYTES);
  }

  void writeNumbers(List<Long> numbers) {
    out.writeList(numbers, (number, to) -> to.writeLong(number));
  }
}
