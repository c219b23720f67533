package org.tidewater.replica.seal;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.port.Sealer;

/**
 * AES-256-GCM. Each sealer encrypts with a key of its own, from a random salt, and counts its
 * nonces. A nonce made from a log's position would repeat after a rollback.
 */
final class GcmSealer implements Sealer {
  static final int SALT_BYTES = 16;
  private static final int HEAD_BYTES = SALT_BYTES + Long.BYTES;
  private static final int TAG_BYTES = 16;
  static final int OVERHEAD_BYTES = HEAD_BYTES + TAG_BYTES;
  private static final int NONCE_BYTES = 12;

  private record Salted(ByteBuffer salt, SecretKey key) {}

  private final Function<byte[], SecretKey> keys;
  private final Salted own;
  private final AtomicLong count = new AtomicLong();
  private volatile Salted lastOpened;

  /** A cipher is dear to make, and a loop must not wait for one that another thread is using. */
  private final AtomicReference<@Nullable Cipher> idle = new AtomicReference<>();

  GcmSealer(Function<byte[], SecretKey> keys, byte[] salt) {
    this.keys = keys;
    own = new Salted(ByteBuffer.wrap(salt), keys.apply(salt));
    lastOpened = own;
  }

  @Override
  public byte[] seal(byte[] context, byte[] plain) {
    byte[] sealed = new byte[plain.length + OVERHEAD_BYTES];
    ByteBuffer.wrap(sealed).put(own.salt().array()).putLong(count.getAndIncrement());
    try {
      Cipher cipher = cipher(Cipher.ENCRYPT_MODE, own, sealed, context);
      cipher.doFinal(plain, 0, plain.length, sealed, HEAD_BYTES);
      idle.set(cipher);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt", e);
    }
    return sealed;
  }

  @Override
  public Optional<byte[]> open(byte[] context, byte[] sealed) {
    if (sealed.length < OVERHEAD_BYTES) {
      return Optional.empty();
    }
    byte[] salt = Arrays.copyOf(sealed, SALT_BYTES);
    Salted theirs = lastOpened;
    if (!theirs.salt().equals(ByteBuffer.wrap(salt))) {
      theirs = new Salted(ByteBuffer.wrap(salt), keys.apply(salt));
      lastOpened = theirs;
    }
    try {
      Cipher cipher = cipher(Cipher.DECRYPT_MODE, theirs, sealed, context);
      byte[] plain = cipher.doFinal(sealed, HEAD_BYTES, sealed.length - HEAD_BYTES);
      idle.set(cipher);
      return Optional.of(plain);
    } catch (AEADBadTagException _) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot decrypt", e);
    }
  }

  @Override
  public long mask(long input) {

    byte[] salt = ByteBuffer.allocate(Long.BYTES).putLong(input).array();
    return ByteBuffer.wrap(keys.apply(salt).getEncoded()).getLong();
  }

  /** The nonce is the end of the salt, and the count. */
  private Cipher cipher(int mode, Salted salted, byte[] sealed, byte[] context)
      throws GeneralSecurityException {
    Cipher cipher = idle.getAndSet(null);
    if (cipher == null) {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    }
    cipher.init(
        mode,
        salted.key(),
        new GCMParameterSpec(Byte.SIZE * TAG_BYTES, sealed, HEAD_BYTES - NONCE_BYTES, NONCE_BYTES));
    cipher.updateAAD(context);
    return cipher;
  }
}
