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
 * One body of a trunk: a kind, a pair's number, and a text under that pair's own seal. Under either
 * cipher it is a heading, eight bytes of the tag, a length, and the rest. So an institution that
 * runs 0.5.0 carries both.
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

  /**
   * Sealed, but not sent. So a parcel opens only for a reader that expects just this one.
   *
   * @param call with {@code answer}, the two halves of a session
   */
  record Place(long call, long answer, int number) {
    static final Place ANY = new Place(0, 0, 0);
  }

  /** What the {@link Letter} that brought it said of the other institution. */
  record Postmark(int level, int backlog, boolean isWide) {
    static final Postmark NONE = new Postmark(0, 0, false);
  }

  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final int PAIR_BITS = 46;
  private static final int TAG_AT = 6;
  private static final int LENGTH_AT = TAG_AT + Long.BYTES;
  private static final int TEXT_AT = LENGTH_AT + 1;

  /** In the length. 0.5.0 takes such a parcel for one of the greatest length. */
  private static final int BY_GCM = 0x80;

  static final int OLD_TEXT_BYTES = Letter.PARCEL_BYTES - TEXT_AT;

  /** By how much the tag is longer than the old one. */
  static final int LONGER_BYTES = Gcm.TAG_BYTES - Long.BYTES;

  static final int TEXT_BYTES = OLD_TEXT_BYTES - LONGER_BYTES;

  /** The same at both ends. */
  static long pairOf(Address oneDoor, Address otherDoor) {
    return (oneDoor.bits() ^ otherDoor.bits()) >>> (Long.SIZE - PAIR_BITS);
  }

  /** What that pair's circuit is called inside this institution. */
  static long circuitOf(long pair, CardKey otherInstitution) {
    return pair ^ otherInstitution.word0();
  }

  /** Each session has a key of its own, so its numbers serve as nonces. */
  static Parcel seal(Post post, Secret key, Kind kind, long pair, Place place, byte[] text) {
    long heading = headingOf(kind, pair);
    byte[] sealed = Arrays.copyOf(text, text.length + Gcm.TAG_BYTES);
    post.gcm.seal(keyOf(post, key, place), heading, place.number(), sealed, 0, text.length);
    int length = text.length + LONGER_BYTES;
    return of(heading, ByteReader.longAt(sealed, length), BY_GCM, sealed, length);
  }

  static Parcel sealAsOfOld(Post post, Secret key, Kind kind, long pair, Place place, byte[] text) {
    long heading = headingOf(kind, pair);
    long tag = post.oldCipher.parcelTag(key, heading, place, text);
    return of(heading, tag, 0, post.oldCipher.cryptParcel(key, tag, text), text.length);
  }

  private static Secret keyOf(Post post, Secret pairKey, Place place) {
    post.ciphers
        .begin(pairKey, Ciphers.Purpose.SESSION_KEY)
        .writeLong(place.call())
        .writeLong(place.answer());
    return post.ciphers.finish();
  }

  private static long headingOf(Kind kind, long pair) {
    return (long) KINDS.indexOf(kind) << PAIR_BITS | pair;
  }

  private static Parcel of(long heading, long tag, int flag, byte[] rest, int length) {
    byte[] bytes = new byte[TEXT_AT + length];
    ByteBuffer.wrap(bytes)
        .putLong(0, heading << Short.SIZE)
        .putLong(TAG_AT, tag)
        .put(LENGTH_AT, (byte) (flag | length))
        .put(TEXT_AT, rest, 0, length);
    return new Parcel(bytes);
  }

  Parcel returned() {
    return of(headingOf(Kind.RETURN, pair()), 0, 0, bytes, 0);
  }

  Kind kind() {
    return KINDS.get((int) (heading() >>> PAIR_BITS));
  }

  long pair() {
    return heading() & ((1L << PAIR_BITS) - 1);
  }

  private long heading() {
    return ByteReader.longAt(bytes, 0) >>> Short.SIZE;
  }

  boolean isByGcm() {
    return (bytes[LENGTH_AT] & BY_GCM) != 0;
  }

  /** Null unless it was sealed with this key, for this place. */
  byte @Nullable [] open(Post post, Secret key, Place place) {
    int length = bytes.length - TEXT_AT;
    if (isByGcm()) {
      byte[] sealed = Arrays.copyOfRange(bytes, TEXT_AT, bytes.length + Long.BYTES);
      System.arraycopy(bytes, TAG_AT, sealed, length, Long.BYTES);
      return post.gcm.open(
          keyOf(post, key, place), heading(), place.number(), sealed, 0, sealed.length);
    }
    long tag = ByteReader.longAt(bytes, TAG_AT);
    byte[] text =
        post.oldCipher.cryptParcel(key, tag, Arrays.copyOfRange(bytes, TEXT_AT, bytes.length));
    return post.oldCipher.parcelTag(key, heading(), place, text) == tag ? text : null;
  }

  static Parcel read(ByteReader in) {
    int length = in.peekByte(LENGTH_AT) & (BY_GCM - 1);
    return new Parcel(in.readRaw(TEXT_AT + Math.min(length, OLD_TEXT_BYTES)));
  }

  /** 0.5.0 may have stored it with padding. */
  static Parcel restore(ByteReader in) {
    return read(new ByteReader(in.readBytes()));
  }

  void store(ByteWriter out) {
    out.writeBytes(bytes);
  }

  /** For a link inside the institution. */
  Envelope wrap(Postmark postmark) {
    byte[] contents = Arrays.copyOf(bytes, Envelope.BYTES);
    contents[Letter.PARCEL_BYTES] = (byte) postmark.level();
    contents[Letter.PARCEL_BYTES + 1] = (byte) postmark.backlog();
    contents[Letter.PARCEL_BYTES + 2] = (byte) (postmark.isWide() ? 1 : 0);
    return new Envelope(contents);
  }

  static Parcel in(Envelope contents) {
    return read(new ByteReader(contents.toArray()));
  }

  static Postmark postmarkOn(Envelope contents) {
    ByteReader in = new ByteReader(contents.toArray(), Letter.PARCEL_BYTES, 3);
    return new Postmark(in.readByte(), in.readByte(), in.readByte() != 0);
  }
}
