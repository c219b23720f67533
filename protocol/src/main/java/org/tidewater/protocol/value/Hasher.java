package org.tidewater.protocol.value;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import org.tidewater.protocol.wire.Sha256;

/** Hashes secrets. One that is kept allocates nothing but the hashes. */
public final class Hasher {
  private static final int BYTES = 32;

  private final MessageDigest sha256 = Sha256.newDigest();
  private final ByteBuffer buffer = ByteBuffer.allocate(BYTES);

  public HashLock hash(Secret secret) {
    buffer.putLong(0, secret.word0()).putLong(8, secret.word1());
    buffer.putLong(16, secret.word2()).putLong(24, secret.word3());
    sha256.update(buffer.array());
    try {
      sha256.digest(buffer.array(), 0, BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException("a SHA-256 has 32 bytes", e);
    }
    return new HashLock(
        buffer.getLong(0), buffer.getLong(8), buffer.getLong(16), buffer.getLong(24));
  }
}
