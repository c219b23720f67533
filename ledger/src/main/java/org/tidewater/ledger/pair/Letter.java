package org.tidewater.ledger.pair;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * What is inside a note's seal. Counts of bodies wrap around, and only their differences matter.
 *
 * @param level its sender's {@code Levels.ofNotes}
 * @param takesWide whether wide notes can reach its sender. Only a note under GCM says so
 * @param from its sender's epoch, which changes when that ledger forgets what it has said
 * @param to the receiver's epoch as its sender knows it, or 0. The numbers count only under both
 * @param received how many bodies its sender has had
 * @param number how many bodies came before these
 * @param backlog how many more notes wait for a box, up to {@link #MOST_BACKLOG}
 * @param boxes new addresses to write to its sender at
 * @param bodies one at most under the old cipher. Zeros fill the rest of the note
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared, and its array never changes.
record Letter(
    Kind kind,
    int level,
    boolean takesWide,
    int from,
    int to,
    short received,
    short number,
    int backlog,
    long[] boxes,
    List<Parcel> bodies) {
  enum Kind {
    BODY,
    /** It only gives boxes and acknowledges. */
    GRANT,
    /** The same, from a sender that has heard nothing and wants an answer. */
    ASK
  }

  /** How a note is sealed. */
  enum Form {
    /** For a reader that may run 0.5.0. */
    OLD(Envelope.BYTES),
    NARROW(Envelope.BYTES),
    WIDE(Envelope.WIDE_BYTES);

    private final int bytes;

    Form(int bytes) {
      this.bytes = bytes;
    }

    /** For boxes and bodies. */
    int room() {
      return bytes - SEAL_BYTES - HEAD_BYTES;
    }
  }

  static final int MOST_BACKLOG = 255;

  /** A wide note has room for so many of the longest, and for their boxes. */
  static final int BODIES_A_WIDE_NOTE = 4;

  /** The old tag, or a salt before the text and GCM's tag after it. */
  private static final int SEAL_BYTES = Integer.BYTES + Gcm.TAG_BYTES;

  private static final int HEAD_BYTES = 16;

  /** It leaves a narrow note room for one box. */
  static final int PARCEL_BYTES = Envelope.BYTES - SEAL_BYTES - HEAD_BYTES - Long.BYTES;

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** The rest of its byte counts the bodies after the first. */
  private static final int KIND_BITS = 2;

  /** In the byte of the level. */
  private static final int TAKES_WIDE = 0x80;

  /**
   * The nonce is the address, which takes one note, and a salt. That differs even if a ledger that
   * went back in time writes to the same box with the same draw.
   */
  Message.Note seal(Post post, Secret key, Address address, Form form) {
    byte[] envelope = new byte[form.bytes];
    if (form == Form.OLD) {
      write(new ByteWriter(envelope, SEAL_BYTES));
      post.oldCipher.sealNote(key, address, envelope);
    } else {
      int salt = (int) (post.draws.next() ^ post.context.nowMillis());
      ByteBuffer.wrap(envelope).putInt(salt);
      write(new ByteWriter(envelope, Integer.BYTES));
      post.gcm.seal(
          keyOf(post, key), address.bits(), salt, envelope, Integer.BYTES, form.bytes - SEAL_BYTES);
    }
    return new Message.Note(address, new Envelope(envelope));
  }

  /**
   * Null unless it was sealed with this key, for its address. Nothing outside the seal shows its
   * cipher, so the likelier is tried first.
   *
   * @throws MalformedException if its text makes no sense
   */
  static @Nullable Letter open(Post post, Secret key, Message.Note note, boolean isLikelyOld) {
    byte[] sealed = note.envelope().toArray();
    boolean mayBeOld = !note.envelope().isWide();
    byte[] text =
        mayBeOld && isLikelyOld ? post.oldCipher.openNote(key, note.address(), sealed) : null;
    if (text == null && post.speaksThirdLevel() && !note.address().isDoor()) {
      int salt = ByteReader.intAt(sealed, 0);
      int length = sealed.length - Integer.BYTES;
      text =
          post.gcm.open(
              keyOf(post, key), note.address().bits(), salt, sealed, Integer.BYTES, length);
    }
    if (text == null && mayBeOld && !isLikelyOld) {
      text = post.oldCipher.openNote(key, note.address(), sealed);
    }
    return text == null ? null : read(new ByteReader(text));
  }

  private static Secret keyOf(Post post, Secret trunkKey) {
    post.ciphers.begin(trunkKey, Ciphers.Purpose.NOTE_KEY);
    return post.ciphers.finish();
  }

  private void write(ByteWriter out) {
    out.writeByte(KINDS.indexOf(kind) | Math.max(0, bodies.size() - 1) << KIND_BITS);
    out.writeByte(level | (takesWide ? TAKES_WIDE : 0)).writeInt(from).writeInt(to);
    out.writeInt((received << Short.SIZE) | Short.toUnsignedInt(number));
    out.writeByte(backlog).writeByte(boxes.length);
    for (long box : boxes) {
      out.writeLong(box);
    }
    for (Parcel body : bodies) {
      out.writeRaw(body.bytes(), 0, body.bytes().length);
    }
  }

  private static Letter read(ByteReader in) {
    int first = in.readByte();
    if (first % (1 << KIND_BITS) >= KINDS.size()) {
      throw new MalformedException("no such kind of letter");
    }
    Kind kind = KINDS.get(first % (1 << KIND_BITS));
    int level = in.readByte();
    int from = in.readInt();
    int to = in.readInt();
    int counts = in.readInt();
    int backlog = in.readByte();
    long[] boxes = new long[in.readByte()];
    for (int i = 0; i < boxes.length; i++) {
      boxes[i] = in.readLong();
    }
    List<Parcel> bodies = new ArrayList<>(1);
    while (kind == Kind.BODY && bodies.size() <= first >>> KIND_BITS) {
      bodies.add(Parcel.read(in));
    }
    return new Letter(
        kind,
        level & ~TAKES_WIDE,
        (level & TAKES_WIDE) != 0,
        from,
        to,
        (short) (counts >>> Short.SIZE),
        (short) counts,
        backlog,
        boxes,
        bodies);
  }
}
