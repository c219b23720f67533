package org.tidewater.ledger.rulebook;

import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A listed security.
 *
 * @param asset its ISIN, with its decimals
 * @param isFaceAmount whether a quantity is a nominal amount, as a bond's is, and not a number of
 *     units
 */
public record Instrument(Asset asset, boolean isFaceAmount) {
  /** ISO 20022 has room for no more. */
  private static final int MOST_FACE_DECIMALS = 5;

  public Instrument {
    if (asset.tree() != Tree.SECURITIES
        || (isFaceAmount && asset.decimals() > MOST_FACE_DECIMALS)) {
      throw new IllegalArgumentException(
          "a face amount is of an ISIN, and has at most " + MOST_FACE_DECIMALS + " decimals");
    }
  }

  long toBits() {
    return isFaceAmount ? -asset.packed() : asset.packed();
  }

  static Instrument ofBits(long bits) {
    return new Instrument(new Asset(bits < 0 ? -bits : bits), bits < 0);
  }

  void write(ByteWriter out) {
    out.writeLong(toBits());
  }

  static Instrument read(ByteReader in) {
    return ofBits(in.readLong());
  }
}
