package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Random bits that tie a buyer's bid to its own EXPECT. A tag is used once and never goes down a
 * link: whoever knew it could expect the shares in the buyer's place, and be paid for them.
 */
public record Tag(long bits) {
  public static final Tag NONE = new Tag(0);

  public boolean isPresent() {
    return bits != 0;
  }

  public void write(ByteWriter out) {
    out.writeLong(bits);
  }

  public static Tag read(ByteReader in) {
    return new Tag(in.readLong());
  }
}
