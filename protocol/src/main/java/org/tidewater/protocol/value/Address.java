package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Names a box. It looks random to all but the box's owner and one writer. A box takes one note,
 * unless it is a door, which stays open and has an odd address.
 */
public record Address(long bits) {
  public static Address ofBox(long random) {
    return new Address(random & ~1L);
  }

  public static Address ofDoor(long random) {
    return new Address(random | 1);
  }

  public boolean isDoor() {
    return (bits & 1) != 0;
  }

  public void write(ByteWriter out) {
    out.writeLong(bits);
  }

  public static Address read(ByteReader in) {
    return new Address(in.readLong());
  }
}
