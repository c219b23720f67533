package org.tidewater.ledger.seal;

import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One side's word that it will go on in parts. It cannot take that back.
 *
 * @param least the smallest part that it will take
 * @param reference as in its {@link Mark}, hidden for all the parts alike
 */
public record PartOffer(Leg least, PartKey key, long reference) {
  /** The secret of the part with this number. */
  public static Secret secretOf(
      int part, PartOffer issuer, PartOffer taker, int link, Hasher hasher) {
    return Mark.settling(
        issuer.key.stem(part, link, hasher),
        new Mark(0, issuer.reference),
        Mark.of(hasher.hash(taker.key.stem(part, 0, hasher)), taker.reference));
  }

  public void write(ByteWriter out) {
    out.writeLong(key.high()).writeLong(key.low()).writeVarint(reference);
    out.writeVarint(least.asset().packed()).writeVarint(least.amount().units());
  }

  public static PartOffer read(ByteReader in) {
    PartKey key = new PartKey(in.readLong(), in.readLong());
    long reference = in.readVarint();
    return new PartOffer(
        new Leg(new Asset(in.readVarint()), new Amount(in.readVarint())), key, reference);
  }
}
