package org.tidewater.protocol.value;

import java.util.Arrays;
import java.util.HexFormat;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What a note says, sealed so that only the counterparty can open it. */
public final class Envelope {
  public static final int BYTES = 152;

  private final byte[] sealed;

  /** Keeps the array. */
  public Envelope(byte[] sealed) {
    if (sealed.length != BYTES) {
      throw new IllegalArgumentException("an envelope has " + BYTES + " bytes");
    }
    this.sealed = sealed;
  }

  public byte[] toArray() {
    return sealed.clone();
  }

  public void write(ByteWriter out) {
    out.writeRaw(sealed, 0, BYTES);
  }

  public static Envelope read(ByteReader in) {
    return new Envelope(in.readRaw(BYTES));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Envelope that && Arrays.equals(sealed, that.sealed);
  }

  /** By words, since every hop folds it into its running digest. */
  @Override
  public int hashCode() {
    long sum = 0;
    for (int at = 0; at < BYTES; at += Long.BYTES) {
      sum = 31 * sum + ByteReader.longAt(sealed, at);
    }
    return Long.hashCode(sum);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(sealed, 0, Long.BYTES);
  }
}
