package org.tidewater.protocol.value;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The depository's name for a corporate action, packed so that every name has one size. */
public record ActionId(long high, long low) implements Comparable<ActionId> {
  private static final int MAX_LENGTH = 2 * Long.BYTES;

  public ActionId {
    String text = textOf(high, low);
    check(text);
    ByteBuffer packed = pack(text);
    if (packed.getLong() != high || packed.getLong() != low) {
      throw new IllegalArgumentException("a corporate action's id is followed only by zeros");
    }
  }

  public static ActionId of(String text) {
    check(text);
    ByteBuffer packed = pack(text);
    return new ActionId(packed.getLong(), packed.getLong());
  }

  private static void check(String text) {
    if (!Names.isName(text, 0, text.length(), MAX_LENGTH)) {
      throw new IllegalArgumentException("a corporate action's id is " + Names.rule(MAX_LENGTH));
    }
  }

  private static ByteBuffer pack(String text) {
    return ByteBuffer.wrap(Arrays.copyOf(text.getBytes(StandardCharsets.US_ASCII), MAX_LENGTH));
  }

  private static String textOf(long high, long low) {
    byte[] bytes = ByteBuffer.allocate(MAX_LENGTH).putLong(high).putLong(low).array();
    int length = 0;
    while (length < MAX_LENGTH && bytes[length] != 0) {
      length++;
    }
    return new String(bytes, 0, length, StandardCharsets.US_ASCII);
  }

  public void write(ByteWriter out) {
    out.writeLong(high).writeLong(low);
  }

  public static ActionId read(ByteReader in) {
    return new ActionId(in.readLong(), in.readLong());
  }

  /** As their texts do. */
  @Override
  public int compareTo(ActionId other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  @Override
  public String toString() {
    return textOf(high, low);
  }
}
