package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What a ledger that decides puts on a LOCKED or a SETTLED, and only it can check. The child keeps
 * it, and shows it if that ledger loses its memory, so no child can invent an outcome.
 */
public record Seal(long bits) {
  public static final Seal NONE = new Seal(0);

  public boolean isPresent() {
    return bits != 0;
  }

  public void write(ByteWriter out) {
    out.writeLong(bits);
  }

  /**
   * What a custodian or a bank sends its child in place of a seal of its own: the root's, if that
   * root decided. The cash root is witness enough to a trade's shares.
   */
  public Seal passedDown(Kind kind, Tree tree) {
    return kind == Kind.TRADE && tree == Tree.SECURITIES ? NONE : this;
  }

  public static Seal read(ByteReader in) {
    return new Seal(in.readLong());
  }
}
