package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Names a box, which takes one note. It looks random to all but the box's owner and one writer. */
public record Address(long bits) {
  public void write(ByteWriter out) {
    out.writeLong(bits);
  }

  public static Address read(ByteReader in) {
    return new Address(in.readLong());
  }
}
