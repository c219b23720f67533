package org.tidewater.ledger.pair;

import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Addresses and delays that every replica draws alike, and nobody outside can foresee. */
final class Draws {
  private final Ciphers ciphers;
  private Secret key = new Secret(0, 0, 0, 0);
  private long drawn;

  /** One hash gives four draws. */
  private Secret block = key;

  Draws(Ciphers ciphers) {
    this.ciphers = ciphers;
  }

  void stir(Secret entropy) {
    entropy.write(ciphers.begin(key, Ciphers.Purpose.STIR));
    key = ciphers.finish();
    fill();
  }

  long next() {
    int place = (int) (drawn % 4);
    if (place == 0) {
      fill();
    }
    drawn++;
    return switch (place) {
      case 0 -> block.word0();
      case 1 -> block.word1();
      case 2 -> block.word2();
      default -> block.word3();
    };
  }

  private void fill() {
    ciphers.begin(key, Ciphers.Purpose.DRAW).writeLong(drawn / 4);
    block = ciphers.finish();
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
    fill();
  }
}
