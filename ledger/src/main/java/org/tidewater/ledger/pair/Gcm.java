package org.tidewater.ledger.pair;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Secret;

/**
 * The JDK's AES-128-GCM with a tag of 96 bits, which seals notes and parcels from level 3. A key's
 * first half is used. A nonce is given in two parts, and its caller must never repeat one.
 */
final class Gcm {
  static final int TAG_BYTES = 12;

  private static final int KEY_BYTES = 16;
  private static final int NONCE_BYTES = 12;

  private final ByteBuffer keyAndNonce = ByteBuffer.allocate(KEY_BYTES + NONCE_BYTES);
  private final byte[] lastSealed = new byte[KEY_BYTES + NONCE_BYTES];
  private @Nullable Cipher cipher;

  /** In place. The tag follows the text. */
  void seal(Secret key, long nonce, int moreNonce, byte[] bytes, int from, int textBytes) {
    byte[] next = prepare(key, nonce, moreNonce);
    if (Arrays.equals(next, lastSealed)) {
      // Only a counterparty that gives one box twice can cause this, and the JDK would throw.
      cipher = null;
    }
    System.arraycopy(next, 0, lastSealed, 0, next.length);
    try {
      start(Cipher.ENCRYPT_MODE, next).doFinal(bytes, from, textBytes, bytes, from);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The text, or null if it was sealed otherwise. {@code length} counts the tag. */
  byte @Nullable [] open(
      Secret key, long nonce, int moreNonce, byte[] bytes, int from, int length) {
    try {
      return length < TAG_BYTES
          ? null
          : start(Cipher.DECRYPT_MODE, prepare(key, nonce, moreNonce)).doFinal(bytes, from, length);
    } catch (AEADBadTagException _) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // It is made here, around a whole array.
  private byte[] prepare(Secret key, long nonce, int moreNonce) {
    keyAndNonce.clear().putLong(key.word0()).putLong(key.word1()).putLong(nonce).putInt(moreNonce);
    return keyAndNonce.array();
  }

  private Cipher start(int mode, byte[] both) throws GeneralSecurityException {
    if (cipher == null) {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    }
    cipher.init(
        mode,
        new SecretKeySpec(both, 0, KEY_BYTES, "AES"),
        new GCMParameterSpec(Byte.SIZE * TAG_BYTES, both, KEY_BYTES, NONCE_BYTES));
    return cipher;
  }
}
