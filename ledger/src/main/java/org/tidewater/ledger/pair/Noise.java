package org.tidewater.ledger.pair;

import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What a payer by ticket puts in a proof's place, so that no hop can tell the two kinds apart. */
final class Noise {
  private long first;
  private long second;

  /** The first two make the key. */
  void seed(long entropy) {
    if (second == 0 && entropy != 0) {
      second = first;
      first = entropy;
    }
  }

  Proof of(Attempt attempt, Ciphers ciphers) {
    return ciphers.proof(new Secret(first, second, 0, 0), attempt);
  }

  void write(ByteWriter out) {
    out.writeLong(first).writeLong(second);
  }

  void restore(ByteReader in) {
    first = in.readLong();
    second = in.readLong();
  }
}
