package org.tidewater.ledger.seal;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Blocks that AES encrypts each by itself, all in one call. A call costs as much as dozens of
 * blocks, which the processor works on side by side.
 */
final class Blocks {
  private static final int BYTES = 16;

  private final Cipher cipher;
  private byte[] plain = new byte[2 * BYTES];
  private byte[] encrypted = new byte[2 * BYTES];

  Blocks(Cipher cipher) {
    this.cipher = cipher;
  }

  /** No block may be skipped. */
  void set(int block, long high, long low) {
    if (block * BYTES == plain.length) {
      plain = Arrays.copyOf(plain, 2 * plain.length);
      encrypted = new byte[plain.length];
    }
    ByteWriter.putLong(plain, block * BYTES, high);
    ByteWriter.putLong(plain, block * BYTES + Long.BYTES, low);
  }

  void encrypt(int blocks) {
    try {
      cipher.update(plain, 0, blocks * BYTES, encrypted, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("whole blocks always encrypt", e);
    }
  }

  /** A step of CBC for each: it encrypts these others, each mixed with what it has just made. */
  void chain(Blocks next, int blocks) {
    byte[] mixed = next.plain;
    byte[] last = encrypted;
    for (int at = 0; at < blocks * BYTES; at++) {
      mixed[at] ^= last[at];
    }
    next.encrypt(blocks);
  }

  /** Once encrypted, as for the next. */
  long high(int block) {
    return ByteReader.longAt(encrypted, block * BYTES);
  }

  long low(int block) {
    return ByteReader.longAt(encrypted, block * BYTES + Long.BYTES);
  }
}
