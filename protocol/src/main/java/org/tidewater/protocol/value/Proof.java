package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Shows a lock's receiver that the payer is the party it named. Only those two can make or check
 * one, and to every ledger between them it is noise.
 */
public record Proof(long bits) {
  public static final Proof NONE = new Proof(0);

  /** What a seller by ticket answers a bid with, and what the cash root looks for. */
  public Tag asTag() {
    return new Tag(bits);
  }

  public void write(ByteWriter out) {
    out.writeLong(bits);
  }

  public static Proof read(ByteReader in) {
    return new Proof(in.readLong());
  }
}
