package org.tidewater.ledger.pair;

import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * All that is made from a key, as the SHA-256 of that key, a purpose and some fields. No purpose's
 * fields can begin with other fields of that purpose, so a hash that is extended gives nothing
 * away, and HMAC's three further rounds are not needed.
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
    PARCEL_STREAM(10),
    NOTE_KEY(11),
    SESSION_KEY(12);

    private final int number;

    Purpose(int number) {
      this.number = number;
    }
  }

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

  Secret guess(Secret key, MatchTerms terms) {
    terms.writeShared(begin(key, Purpose.GUESS));
    return finish();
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
}
