package org.tidewater.protocol.value;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import org.tidewater.protocol.wire.Sha256;

/** SHA-256 and its HMAC. One that is kept allocates nothing but its results. */
public final class Hasher {
  private static final int BYTES = 32;
  private static final int BLOCK_BYTES = 64;
  private static final long INNER_PAD = 0x3636363636363636L;
  private static final long OUTER_PAD = 0x5c5c5c5c5c5c5c5cL;

  private final MessageDigest sha256 = Sha256.newDigest();

  /** A block for a key, and then a digest. */
  private final ByteBuffer buffer = ByteBuffer.allocate(BLOCK_BYTES + BYTES);

  public HashLock hash(Secret secret) {
    put(secret, 0);
    digest(buffer.array(), BYTES);
    return new HashLock(word(0), word(1), word(2), word(3));
  }

  public HashLock hashOfSecret(byte[] bytes, int at) {
    sha256.update(bytes, at, BYTES);
    finish();
    return HashLock.at(buffer.array(), BLOCK_BYTES);
  }

  /** The hash of an array's first bytes. */
  public Secret secretOf(byte[] bytes, int length) {
    digest(bytes, length);
    return new Secret(word(0), word(1), word(2), word(3));
  }

  public long firstWordOfHash(byte[] bytes) {
    digest(bytes, bytes.length);
    return word(0);
  }

  /**
   * Of a purpose and then some bytes. The JDK's own allocates and wipes buffers for each new key.
   */
  public Secret mac(Secret key, byte purpose, byte[] over) {
    put(key, INNER_PAD);
    buffer.put(BLOCK_BYTES, purpose);
    sha256.update(buffer.array(), 0, BLOCK_BYTES + 1);
    digest(over, over.length);
    put(key, OUTER_PAD);
    digest(buffer.array(), BLOCK_BYTES + BYTES);
    return new Secret(word(0), word(1), word(2), word(3));
  }

  private void put(Secret secret, long pad) {
    buffer.putLong(0, secret.word0() ^ pad).putLong(8, secret.word1() ^ pad);
    buffer.putLong(16, secret.word2() ^ pad).putLong(24, secret.word3() ^ pad);
    buffer.putLong(32, pad).putLong(40, pad).putLong(48, pad).putLong(56, pad);
  }

  private void digest(byte[] last, int length) {
    sha256.update(last, 0, length);
    finish();
  }

  private void finish() {
    try {
      sha256.digest(buffer.array(), BLOCK_BYTES, BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException("a SHA-256 has 32 bytes", e);
    }
  }

  private long word(int place) {
    return buffer.getLong(BLOCK_BYTES + place * Long.BYTES);
  }
}
