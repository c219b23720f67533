package org.tidewater.ledger.pair;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Consumer;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * All that is made from a key, by HMAC-SHA256 of a purpose and some bytes.
 *
 * <p>A seal is a synthetic IV: the tag is a MAC of the address and the text, and is also where
 * AES-CTR starts. So it needs no nonce, which a ledger that went back in time would repeat.
 */
final class Ciphers {
  /** Both sides of a pair must agree on these numbers, whatever their releases. */
  enum Purpose {
    DOOR(1),
    GUESS(2),
    PROOF(3),
    TAG(4),
    STREAM(5),
    DRAW(6),
    STIR(7);

    private final byte number;

    Purpose(int number) {
      this.number = (byte) number;
    }
  }

  private static final int TAG_BYTES = 16;
  static final int TEXT_BYTES = Envelope.BYTES - TAG_BYTES;

  private static final byte[] NOTHING = {};

  private final Hasher hasher;
  private final ByteWriter scratch = new ByteWriter(48);

  /** Most ledgers never need it. */
  private @Nullable Cipher stream;

  Ciphers(Hasher hasher) {
    this.hasher = hasher;
  }

  Secret secret(Secret key, Purpose purpose, byte[] over) {
    return hasher.mac(key, purpose.number, over);
  }

  Address door(Secret key) {
    return Address.ofDoor(secret(key, Purpose.DOOR, NOTHING).word0());
  }

  Proof proof(Secret key, Attempt attempt) {
    scratch.clear();
    attempt.write(scratch);
    return new Proof(secret(key, Purpose.PROOF, scratch.toArray()).word0());
  }

  Message.Note seal(Secret key, Address address, byte[] text) {
    byte[] tag = tag(key, address, text);
    byte[] sealed = Arrays.copyOf(tag, Envelope.BYTES);
    System.arraycopy(crypt(key, tag, text), 0, sealed, TAG_BYTES, TEXT_BYTES);
    return new Message.Note(address, new Envelope(sealed));
  }

  /** Null unless it was sealed with this key, for its address. */
  byte @Nullable [] open(Secret key, Message.Note note) {
    ByteReader sealed = new ByteReader(note.envelope().toArray());
    byte[] tag = sealed.readRaw(TAG_BYTES);
    byte[] text = crypt(key, tag, sealed.readRaw(TEXT_BYTES));
    return MessageDigest.isEqual(tag, tag(key, note.address(), text)) ? text : null;
  }

  private byte[] tag(Secret key, Address address, byte[] text) {
    byte[] over = bytesOf(out -> out.writeLong(address.bits()).writeRaw(text, 0, TEXT_BYTES));
    return Arrays.copyOf(mac(key, Purpose.TAG, over), TAG_BYTES);
  }

  private byte[] crypt(Secret key, byte[] tag, byte[] text) {
    try {
      if (stream == null) {
        stream = Cipher.getInstance("AES/CTR/NoPadding");
      }
      stream.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(mac(key, Purpose.STREAM, NOTHING), "AES"),
          new IvParameterSpec(tag));
      return stream.doFinal(text);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no AES-CTR", e);
    }
  }

  private byte[] mac(Secret key, Purpose purpose, byte[] over) {
    scratch.clear();
    secret(key, purpose, over).write(scratch);
    return scratch.toArray();
  }

  static byte[] bytesOf(Consumer<ByteWriter> value) {
    ByteWriter out = new ByteWriter();
    value.accept(out);
    return out.toArray();
  }
}
