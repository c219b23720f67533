package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Ties a buyer's bid to its own EXPECT and to its seller's lock, each of which bears one. A tag is
 * used once and never goes down a link: whoever knew the EXPECT's could expect the shares in the
 * buyer's place, and be paid for them.
 */
public record Tag(long bits) {
  public static final Tag NONE = new Tag(0);

  public boolean isPresent() {
    return bits != 0;
  }

  public Tag xor(Tag other) {
    return new Tag(bits ^ other.bits);
  }

  /** {@code isOfABid} is false for an EXPECT of cash, which is sent before any bid is known. */
  public void checkFits(Kind kind, Scope scope, boolean isOfABid) {
    if (isPresent() && (kind != Kind.TRADE || scope.isInternal() || !isOfABid)) {
      throw new IllegalArgumentException("only a bid on the network, or its answer, has a tag");
    }
  }

  public void write(ByteWriter out) {
    out.writeLong(bits);
  }

  public static Tag read(ByteReader in) {
    return new Tag(in.readLong());
  }
}
