package org.tidewater.ledger.pair;

import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Addresses and delays that every replica draws alike, and nobody outside can foresee. */
final class Draws {
  private final Ciphers ciphers;
  private Secret key = new Secret(0, 0, 0, 0);
  private long drawn;

  Draws(Ciphers ciphers) {
    this.ciphers = ciphers;
  }

  void stir(Secret entropy) {
    key = ciphers.secret(key, Ciphers.Purpose.STIR, Ciphers.bytesOf(entropy::write));
  }

  long next() {
    byte[] count = Ciphers.bytesOf(out -> out.writeLong(drawn++));
    return ciphers.secret(key, Ciphers.Purpose.DRAW, count).word0();
  }

  int below(int bound) {
    return Math.floorMod(next(), bound);
  }

  void write(ByteWriter out) {
    key.write(out.writeLong(drawn));
  }

  void restore(ByteReader in) {
    drawn = in.readLong();
    key = Secret.read(in);
  }
}
