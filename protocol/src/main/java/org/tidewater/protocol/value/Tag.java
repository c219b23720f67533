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

  /** {@code isBuyers} says whether it goes with a LOCK of cash or an EXPECT of shares. */
  public void checkFits(Kind kind, Scope scope, boolean isBuyers) {
    if (isPresent() && (kind != Kind.TRADE || scope.isInternal() || !isBuyers)) {
      throw new IllegalArgumentException("only a buyer on the network has a tag");
    }
  }

  public void write(ByteWriter out) {
    out.writeLong(bits);
  }

  public static Tag read(ByteReader in) {
    return new Tag(in.readLong());
  }
}
