package org.tidewater.replica.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;
import org.tidewater.replica.port.Sealer;

/**
 * A ledger's one secret, which its operator and its replicas hold and its keeper does not. Nothing
 * is encrypted with it directly: each use derives a key of its own.
 */
public final class LedgerKey {
  /** What a derived key is for. */
  public enum Use {
    /** Entries and bases, for the keeper. */
    KEEP("keep"),
    PASS("pass"),
    BOOKMARK("bookmark"),
    BACKUP("backup"),
    /** Old postings, for the object store. */
    STORE("store"),
    /** The time at which an upload began, which its client carries. */
    UPLOAD("upload");

    private final String label;

    Use(String label) {
      this.label = label;
    }
  }

  /** How much longer sealed bytes are. */
  public static final int OVERHEAD_BYTES = GcmSealer.OVERHEAD_BYTES;

  private static final int BYTES = 32;

  private final byte[] secret;

  LedgerKey(byte[] secret) {
    this.secret = secret;
  }

  public static LedgerKey draw(RandomGenerator random) {
    byte[] secret = new byte[BYTES];
    random.nextBytes(secret);
    return new LedgerKey(secret);
  }

  /** Its error does not quote the text. */
  public static LedgerKey parse(String hex) {
    if (hex.length() != 2 * BYTES || !hex.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException("a ledger key is " + 2 * BYTES + " hexadecimal digits");
    }
    return new LedgerKey(HexFormat.of().parseHex(hex));
  }

  /** The secret itself, for its file. */
  public String toHex() {
    return HexFormat.of().formatHex(secret);
  }

  /** Tells a wrong key from damage, and gives nothing of the key away. */
  public long id() {
    return ByteBuffer.wrap(derive("id", new byte[0]).getEncoded()).getLong();
  }

  /** How messages show an {@link #id}. */
  public static String nameOf(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** {@code random} must not repeat what it gave any other sealer of this key. */
  public Sealer sealer(Use use, RandomGenerator random) {
    byte[] own = new byte[GcmSealer.SALT_BYTES];
    random.nextBytes(own);
    return new GcmSealer(salt -> derive(use.label, salt), own);
  }

  /** For a reader, which has no randomness and so cannot seal. */
  public BiFunction<byte[], byte[], Optional<byte[]>> opener(Use use) {
    return new GcmSealer(salt -> derive(use.label, salt), new byte[GcmSealer.SALT_BYTES])::open;
  }

  SecretKey derive(String label, byte[] salt) {
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveKey(
              "AES",
              HKDFParameterSpec.ofExtract()
                  .addIKM(secret)
                  .addSalt(salt)
                  .thenExpand(label.getBytes(UTF_8), BYTES));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no HKDF", e);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LedgerKey that && MessageDigest.isEqual(secret, that.secret);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id());
  }

  @Override
  public String toString() {
    return nameOf(id());
  }
}
