package org.tidewater.ledger.command;

import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What one of this ledger's cards shares with one of a counterparty's. Each side's outward key is
 * the other's inward one, so nothing that a ledger sends can be turned back on it.
 *
 * @param generation of this ledger's card
 */
public record PairKey(int generation, Secret outward, Secret inward) {
  public void write(ByteWriter out) {
    outward.write(out.writeInt(generation));
    inward.write(out);
  }

  public static PairKey read(ByteReader in) {
    return new PairKey(in.readInt(), Secret.read(in), Secret.read(in));
  }
}
