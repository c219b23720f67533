package org.tidewater.protocol.value;

import java.util.Arrays;
import java.util.HexFormat;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What a note says, sealed so that only the counterparty can open it. */
public final class Envelope {
  public static final int BYTES = 152;

  /** That of a note with room for several bodies. Every hop must speak level 3. */
  public static final int WIDE_BYTES = 512;

  private final byte[] sealed;

  /** Keeps the array. */
  public Envelope(byte[] sealed) {
    if (sealed.length != BYTES && sealed.length != WIDE_BYTES) {
      throw new IllegalArgumentException(
          "an envelope has " + BYTES + " or " + WIDE_BYTES + " bytes");
    }
    this.sealed = sealed;
  }

  public boolean isWide() {
    return sealed.length == WIDE_BYTES;
  }

  public byte[] toArray() {
    return sealed.clone();
  }

  public void write(ByteWriter out) {
    out.writeRaw(sealed, 0, sealed.length);
  }

  public static Envelope read(ByteReader in) {
    return new Envelope(in.readRaw(BYTES));
  }

  public static Envelope readWide(ByteReader in) {
    return new Envelope(in.readRaw(WIDE_BYTES));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Envelope that && Arrays.equals(sealed, that.sealed);
  }

  /** By words, since every hop folds it into its running digest. */
  @Override
  public int hashCode() {
    long sum = 0;
    for (int at = 0; at < sealed.length; at += Long.BYTES) {
      sum = 31 * sum + ByteReader.longAt(sealed, at);
    }
    return Long.hashCode(sum);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(sealed, 0, Long.BYTES);
  }
}
