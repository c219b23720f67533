package org.tidewater.ledger.command;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Names one turn in a ledger's protection, and the keeper's run if that turn covers it. It is
 * random and used once, so it tells a referee nothing.
 */
public record CoverTag(long bits) {
  /** Before a ledger's first turn. */
  public static final CoverTag NONE = new CoverTag(0);

  /** What a referee holds for each child once it has been restored with a loss. */
  public static final CoverTag BLANK = new CoverTag(-1);

  /** Never one of the two above. */
  public static CoverTag of(long randomBits) {
    return new CoverTag(randomBits >>> 1 | 1);
  }

  public void write(ByteWriter out) {
    out.writeLong(bits);
  }

  public static CoverTag read(ByteReader in) {
    return new CoverTag(in.readLong());
  }
}
