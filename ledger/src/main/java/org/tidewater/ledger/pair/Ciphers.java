package org.tidewater.ledger.pair;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * All that is made from a key, as the SHA-256 of that key, a purpose and some fields. No purpose's
 * fields can begin with other fields of that purpose, so a hash that is extended gives nothing
 * away, and HMAC's three further rounds are not needed.
 *
 * <p>A seal is a synthetic IV: its tag is made from the address and the text, and its key stream
 * from the tag and a counter. So it needs no nonce, which a ledger that went back in time would
 * repeat.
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
    STIR(7),
    TRUNK(8),
    PARCEL_TAG(9),
    PARCEL_STREAM(10);

    private final int number;

    Purpose(int number) {
      this.number = number;
    }
  }

  private static final int TAG_BYTES = 16;
  static final int TEXT_BYTES = Envelope.BYTES - TAG_BYTES;

  private final Hasher hasher;
  private final ByteWriter input = new ByteWriter(Envelope.BYTES + 32);

  Ciphers(Hasher hasher) {
    this.hasher = hasher;
  }

  /** Write the fields to this, and then {@link #finish}. */
  ByteWriter begin(Secret key, Purpose purpose) {
    input.clear();
    key.write(input);
    return input.writeByte(purpose.number);
  }

  Secret finish() {
    return hasher.secretOf(input.array(), input.size());
  }

  Address door(Secret key) {
    begin(key, Purpose.DOOR);
    return Address.ofDoor(finish().word0());
  }

  Proof proof(Secret key, Attempt attempt) {
    return new Proof(proofs(key, attempt).word0());
  }

  /** Its proof is another, since a bidder has not seen its seller's shares. */
  BidProof bidProof(Secret key, Attempt attempt) {
    Secret proofs = proofs(key, attempt);
    return new BidProof(new Proof(proofs.word1()), new Tag(proofs.word2()));
  }

  /** Half of the hash and 48 bits of time are as much as fits in one round. */
  private Secret proofs(Secret key, Attempt attempt) {
    long millis = attempt.cutoff().epochMillis();
    begin(key, Purpose.PROOF)
        .writeLong(attempt.hash().word0())
        .writeLong(attempt.hash().word1())
        .writeInt((int) millis)
        .writeByte((int) (millis >>> 32) & 0xff)
        .writeByte((int) (millis >>> 40) & 0xff);
    return finish();
  }

  /** The text is padded with zeros. */
  Message.Note seal(Secret key, Address address, ByteBuffer text) {
    ByteBuffer sealed = ByteBuffer.allocate(Envelope.BYTES).position(TAG_BYTES).put(text);
    Secret tag = tag(key, address, sealed);
    crypt(key, sealed.putLong(0, tag.word0()).putLong(Long.BYTES, tag.word1()));
    return new Message.Note(address, new Envelope(sealed.array()));
  }

  /** Null unless it was sealed with this key, for its address. */
  @Nullable ByteReader open(Secret key, Message.Note note) {
    ByteBuffer sealed = ByteBuffer.wrap(note.envelope().toArray());
    crypt(key, sealed);
    Secret tag = tag(key, note.address(), sealed);
    long differences =
        (tag.word0() ^ sealed.getLong(0)) | (tag.word1() ^ sealed.getLong(Long.BYTES));
    return differences == 0 ? new ByteReader(sealed.array(), TAG_BYTES, TEXT_BYTES) : null;
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each is made here, around a whole array.
  private Secret tag(Secret key, Address address, ByteBuffer plain) {
    begin(key, Purpose.TAG)
        .writeLong(address.bits())
        .writeRaw(plain.array(), TAG_BYTES, TEXT_BYTES);
    return finish();
  }

  private void crypt(Secret key, ByteBuffer sealed) {
    for (int at = TAG_BYTES; at < Envelope.BYTES; at += 4 * Long.BYTES) {
      begin(key, Purpose.STREAM)
          .writeLong(sealed.getLong(0))
          .writeLong(sealed.getLong(Long.BYTES))
          .writeByte(at);
      Secret stream = finish();
      mask(sealed, at, stream.word0());
      mask(sealed, at + Long.BYTES, stream.word1());
      mask(sealed, at + 2 * Long.BYTES, stream.word2());
      mask(sealed, at + 3 * Long.BYTES, stream.word3());
    }
  }

  private static void mask(ByteBuffer sealed, int at, long stream) {
    if (at < Envelope.BYTES) {
      sealed.putLong(at, sealed.getLong(at) ^ stream);
    }
  }
}
