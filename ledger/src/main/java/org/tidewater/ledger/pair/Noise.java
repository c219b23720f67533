package org.tidewater.ledger.pair;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.Sha256;

/** What a payer by ticket puts in a proof's place, so that no hop can tell the two kinds apart. */
final class Noise {
  private static final int DIGEST_BYTES = 32;

  private final MessageDigest sha256 = Sha256.newDigest();

  /** Of one length, and so short that it costs one round of the hash. */
  private final ByteBuffer block = ByteBuffer.allocate(5 * Long.BYTES);

  private long first;
  private long second;

  /** The first two make the key. */
  void seed(long entropy) {
    if (second == 0 && entropy != 0) {
      second = first;
      first = entropy;
    }
  }

  Proof of(Attempt attempt) {
    block.clear().putLong(first).putLong(second).putLong(attempt.cutoff().epochMillis());
    block.putLong(attempt.hash().word0()).putLong(attempt.hash().word1());
    sha256.update(block.array());
    try {
      sha256.digest(block.array(), 0, DIGEST_BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException("a SHA-256 has 32 bytes", e);
    }
    return new Proof(block.getLong(0));
  }

  void write(ByteWriter out) {
    out.writeLong(first).writeLong(second);
  }

  void restore(ByteReader in) {
    first = in.readLong();
    second = in.readLong();
  }
}
