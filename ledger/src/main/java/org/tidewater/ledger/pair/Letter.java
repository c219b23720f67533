package org.tidewater.ledger.pair;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * What is inside a note's seal.
 *
 * @param level the least of the links from its sender to the roots
 * @param from its sender's epoch, which changes when that ledger forgets what it has said
 * @param to the receiver's epoch as its sender knows it, or 0. The numbers count only under both
 * @param received how many bodies its sender has had
 * @param backlog how many more bodies wait for a box, up to {@link #MOST_BACKLOG}
 * @param boxes new addresses to write to its sender at
 * @param number how many bodies came before this one
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared, and its body never changes.
record Letter(
    Kind kind,
    int level,
    int from,
    int to,
    int received,
    int backlog,
    List<Address> boxes,
    int number,
    byte[] body) {
  enum Kind {
    /** It has a body, and room for one box. */
    BODY,
    /** It only gives boxes and acknowledges. */
    GRANT,
    /** The same, from a sender that has heard nothing and wants an answer. */
    ASK;

    int mostBoxes() {
      return this == BODY ? 1 : 14;
    }
  }

  static final int MOST_BACKLOG = 255;

  byte[] toText() {
    ByteWriter out = new ByteWriter(Ciphers.TEXT_BYTES);
    out.writeEnum(kind).writeByte(boxes.size()).writeByte(level);
    out.writeInt(from).writeInt(to).writeInt(received).writeByte(backlog);
    boxes.forEach(box -> box.write(out));
    out.writeInt(number).writeRaw(body, 0, body.length);
    return Arrays.copyOf(out.toArray(), Ciphers.TEXT_BYTES);
  }

  static Letter read(ByteReader in) {
    Kind kind = in.readEnum(Kind.values());
    int count = in.readByte();
    if (count > kind.mostBoxes()) {
      throw new MalformedException("too many boxes: " + count);
    }
    return new Letter(
        kind,
        in.readByte(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        in.readByte(),
        IntStream.range(0, count).mapToObj(_ -> Address.read(in)).toList(),
        in.readInt(),
        in.readRaw(kind == Kind.BODY ? Counterparty.BODY_BYTES : 0));
  }
}
