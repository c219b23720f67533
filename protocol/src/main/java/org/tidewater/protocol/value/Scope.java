package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Who decides: the roots, or a ledger so many steps up inside one institution. */
public record Scope(int stepsUp) {
  /** A route has six ledgers at most. */
  public static final int MAX_STEPS = 5;

  public static final Scope NETWORK = new Scope(-1);

  public Scope {
    if (stepsUp < -1 || stepsUp > MAX_STEPS) {
      throw new IllegalArgumentException("internal is from 0 to " + MAX_STEPS);
    }
  }

  public static Scope internal(int stepsUp) {
    return new Scope(stepsUp < 0 ? Integer.MIN_VALUE : stepsUp);
  }

  public boolean isInternal() {
    return stepsUp >= 0;
  }

  /** The same scope as the parent sees it. */
  public Scope atParent() {
    return isInternal() ? internal(stepsUp - 1) : this;
  }

  /** The same scope as a fund below sees it. */
  public Scope atChild() {
    return isInternal() ? internal(stepsUp + 1) : this;
  }

  public void write(ByteWriter out) {
    out.writeByte(toByte());
  }

  public byte toByte() {
    return (byte) (stepsUp + 1);
  }

  public static Scope read(ByteReader in) {
    return ofByte(in.readByte());
  }

  public static Scope ofByte(int stored) {
    return stored == 0 ? NETWORK : internal(stored - 1);
  }
}
