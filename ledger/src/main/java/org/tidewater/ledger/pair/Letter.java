package org.tidewater.ledger.pair;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What is inside a note's seal. Counts of bodies wrap around, and only their differences matter.
 *
 * @param level its sender's {@code Levels.ofNotes}
 * @param from its sender's epoch, which changes when that ledger forgets what it has said
 * @param to the receiver's epoch as its sender knows it, or 0. The numbers count only under both
 * @param received how many bodies its sender has had
 * @param number how many bodies came before this one
 * @param backlog how many more bodies wait for a box, up to {@link #MOST_BACKLOG}
 * @param boxes new addresses to write to its sender at
 * @param body padded with zeros
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared, and its arrays never change.
record Letter(
    Kind kind,
    int level,
    int from,
    int to,
    short received,
    short number,
    int backlog,
    long[] boxes,
    byte[] body) {
  enum Kind {
    BODY,
    /** It only gives boxes and acknowledges. */
    GRANT,
    /** The same, from a sender that has heard nothing and wants an answer. */
    ASK
  }

  static final int MOST_BACKLOG = 255;
  static final byte[] NO_BODY = {};

  private static final Kind[] KINDS = Kind.values();
  private static final int ROOM_BYTES = Ciphers.TEXT_BYTES - 16;

  /** It leaves room for one box. */
  static final int PARCEL_BYTES = ROOM_BYTES - Long.BYTES;

  static int boxesBeside(byte[] body) {
    return (ROOM_BYTES - body.length) / Long.BYTES;
  }

  void write(ByteWriter out) {
    out.writeEnum(kind).writeByte(level).writeInt(from).writeInt(to);
    out.writeInt((received << Short.SIZE) | Short.toUnsignedInt(number));
    out.writeByte(backlog).writeByte(boxes.length);
    for (long box : boxes) {
      out.writeLong(box);
    }
    out.writeRaw(body, 0, body.length);
  }

  static Letter read(ByteReader in) {
    Kind kind = in.readEnum(KINDS);
    int level = in.readByte();
    int from = in.readInt();
    int to = in.readInt();
    int counts = in.readInt();
    int backlog = in.readByte();
    long[] boxes = new long[in.readByte()];
    for (int i = 0; i < boxes.length; i++) {
      boxes[i] = in.readLong();
    }
    byte[] body = in.readRaw(in.remaining());
    return new Letter(
        kind,
        level,
        from,
        to,
        (short) (counts >>> Short.SIZE),
        (short) counts,
        backlog,
        boxes,
        body);
  }
}
