package org.tidewater.ledger.pair;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One body of a trunk: a kind, a pair's number, and a text under that pair's own seal. The seal is
 * a synthetic IV, as in {@link Ciphers}. Its tag is short, since only the two institutions see it.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared, and its array never changes.
record Parcel(byte[] bytes) {
  enum Kind {
    BODY,
    /** The start of a body that is too long for one. */
    PART,
    /** A call, its answer, or a greeting. */
    SIGNAL,
    /** Not sealed: a parcel for this pair could not be passed down. */
    RETURN
  }

  /** Sealed, but not sent. So a parcel opens only for a reader that expects just this one. */
  record Place(long session, int number) {
    static final Place ANY = new Place(0, 0);
  }

  /** What the {@link Letter} that brought it said of the other institution. */
  record Postmark(int level, int backlog) {
    static final Postmark NONE = new Postmark(0, 0);
  }

  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final int PAIR_BITS = 46;
  private static final int TAG_AT = 6;
  private static final int LENGTH_AT = TAG_AT + Long.BYTES;
  private static final int TEXT_AT = LENGTH_AT + 1;
  static final int TEXT_BYTES = Letter.PARCEL_BYTES - TEXT_AT;

  /** The same at both ends. */
  static long pairOf(Address oneDoor, Address otherDoor) {
    return (oneDoor.bits() ^ otherDoor.bits()) >>> (Long.SIZE - PAIR_BITS);
  }

  /** What that pair's circuit is called inside this institution. */
  static long circuitOf(long pair, CardKey otherInstitution) {
    return pair ^ otherInstitution.word0();
  }

  static Parcel seal(Ciphers ciphers, Secret key, Kind kind, long pair, Place place, byte[] text) {
    Parcel parcel = blank(kind, pair);

    long tag = parcel.tag(ciphers, key, place, text);
    ByteBuffer.wrap(parcel.bytes)
        .putLong(TAG_AT, tag)
        .put(LENGTH_AT, (byte) text.length)
        .put(TEXT_AT, crypt(ciphers, key, tag, text));
    return parcel;
  }

  private static Parcel blank(Kind kind, long pair) {
    byte[] bytes = new byte[Letter.PARCEL_BYTES];
    ByteBuffer.wrap(bytes).putLong(((long) KINDS.indexOf(kind) << PAIR_BITS | pair) << Short.SIZE);
    return new Parcel(bytes);
  }

  Parcel returned() {
    return blank(Kind.RETURN, pair());
  }

  Kind kind() {
    return KINDS.get((int) (heading() >>> PAIR_BITS));
  }

  long pair() {
    return heading() & ((1L << PAIR_BITS) - 1);
  }

  private int end() {
    return Math.min(bytes.length, TEXT_AT + Byte.toUnsignedInt(bytes[LENGTH_AT]));
  }

  /** Without its padding, which leaves a note more room for boxes. */
  byte[] toBody() {
    return Arrays.copyOf(bytes, end());
  }

  static Parcel of(byte[] body) {
    return new Parcel(Arrays.copyOf(body, Letter.PARCEL_BYTES));
  }

  private long heading() {
    return ByteBuffer.wrap(bytes).getLong() >>> Short.SIZE;
  }

  /** Null unless it was sealed with this key, for this place. */
  byte @Nullable [] open(Ciphers ciphers, Secret key, Place place) {
    long tag = ByteBuffer.wrap(bytes).getLong(TAG_AT);
    byte[] text = crypt(ciphers, key, tag, Arrays.copyOfRange(bytes, TEXT_AT, end()));
    return tag(ciphers, key, place, text) == tag ? text : null;
  }

  private long tag(Ciphers ciphers, Secret key, Place place, byte[] text) {
    ciphers
        .begin(key, Ciphers.Purpose.PARCEL_TAG)
        .writeLong(heading())
        .writeLong(place.session())
        .writeInt(place.number())
        .writeRaw(text, 0, text.length);
    return ciphers.finish().word0();
  }

  private static byte[] crypt(Ciphers ciphers, Secret key, long tag, byte[] text) {
    ByteWriter stream = new ByteWriter(Envelope.BYTES);
    while (stream.size() < text.length) {
      ciphers.begin(key, Ciphers.Purpose.PARCEL_STREAM).writeLong(tag).writeByte(stream.size());
      ciphers.finish().write(stream);
    }
    byte[] masked = Arrays.copyOf(stream.toArray(), text.length);
    for (int at = 0; at < text.length; at++) {
      masked[at] ^= text[at];
    }
    return masked;
  }

  /** For a link inside the institution. */
  Envelope wrap(Postmark postmark) {
    byte[] contents = Arrays.copyOf(bytes, Envelope.BYTES);
    contents[bytes.length] = (byte) postmark.level();
    contents[bytes.length + 1] = (byte) postmark.backlog();
    return new Envelope(contents);
  }

  static Parcel in(Envelope contents) {
    return of(contents.toArray());
  }

  static Postmark postmarkOn(Envelope contents) {
    ByteReader in = new ByteReader(contents.toArray(), Letter.PARCEL_BYTES, 2);
    return new Postmark(in.readByte(), in.readByte());
  }
}
