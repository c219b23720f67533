package org.tidewater.ledger.pair;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.pair.Ciphers.Purpose;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The seals of 0.5.0, for a reader that is not yet known to speak level 3. Each is a synthetic IV
 * made with keyed SHA-256: a tag from the text, and a key stream from the tag.
 */
record OldCipher(Ciphers ciphers) {
  private static final int TAG_BYTES = 16;
  private static final int BLOCK_BYTES = 32;

  /** In place. The text follows room for the tag. */
  void sealNote(Secret key, Address address, byte[] envelope) {
    Secret tag = noteTag(key, address, envelope);
    ByteBuffer.wrap(envelope).putLong(tag.word0()).putLong(tag.word1());
    cryptNote(key, envelope);
  }

  /** Null unless it was sealed with this key, for this address. */
  byte @Nullable [] openNote(Secret key, Address address, byte[] sealed) {
    byte[] envelope = sealed.clone();
    cryptNote(key, envelope);
    Secret tag = noteTag(key, address, envelope);
    ByteBuffer borne = ByteBuffer.wrap(envelope);
    long differences = (tag.word0() ^ borne.getLong()) | (tag.word1() ^ borne.getLong());
    return differences == 0 ? Arrays.copyOfRange(envelope, TAG_BYTES, Envelope.BYTES) : null;
  }

  private Secret noteTag(Secret key, Address address, byte[] envelope) {
    ciphers
        .begin(key, Purpose.TAG)
        .writeLong(address.bits())
        .writeRaw(envelope, TAG_BYTES, Envelope.BYTES - TAG_BYTES);
    return ciphers.finish();
  }

  private void cryptNote(Secret key, byte[] envelope) {
    for (int at = TAG_BYTES; at < Envelope.BYTES; at += BLOCK_BYTES) {
      ciphers.begin(key, Purpose.STREAM).writeRaw(envelope, 0, TAG_BYTES).writeByte(at);
      mask(envelope, at, ciphers.finish());
    }
  }

  /** A parcel's is short, since only the two institutions see it. */
  long parcelTag(Secret key, long heading, Parcel.Place place, byte[] text) {
    ciphers
        .begin(key, Purpose.PARCEL_TAG)
        .writeLong(heading)
        .writeLong(place.call() ^ place.answer())
        .writeInt(place.number())
        .writeRaw(text, 0, text.length);
    return ciphers.finish().word0();
  }

  byte[] cryptParcel(Secret key, long tag, byte[] text) {
    byte[] masked = text.clone();
    for (int at = 0; at < masked.length; at += BLOCK_BYTES) {
      ciphers.begin(key, Purpose.PARCEL_STREAM).writeLong(tag).writeByte(at);
      mask(masked, at, ciphers.finish());
    }
    return masked;
  }

  private static void mask(byte[] bytes, int from, Secret block) {
    ByteWriter stream = new ByteWriter(BLOCK_BYTES);
    block.write(stream);
    for (int at = Math.min(BLOCK_BYTES, bytes.length - from) - 1; at >= 0; at--) {
      bytes[from + at] ^= stream.array()[at];
    }
  }
}
