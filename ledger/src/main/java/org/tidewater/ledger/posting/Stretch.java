package org.tidewater.ledger.posting;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.Page;
import org.tidewater.ledger.tape.TapeReader;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * The line that begins each few pages of the journal, from which they can be read by themselves. An
 * account's first posting in a stretch says how many stretches back its last one was, and each
 * checkpoint says the same. Those links are its trail.
 *
 * @param sequence of the last posting before it; likewise {@code timeMillis}
 * @param checkpoint the address of the one that is being written, or -1
 * @param carried the last account that this checkpoint has begun to state
 */
record Stretch(
    int number, long sequence, long timeMillis, long checkpoint, @Nullable AccountPath carried) {
  /** Fewer would repeat more names, and more would make each row of a statement dearer. */
  static final int PAGES = 8;

  /** Its line follows the first one that reaches such a multiple. */
  static int bytes(int pageBytes) {
    return PAGES * Page.payloadBytes(pageBytes);
  }

  /** The number of the stretch to which a line that is appended at this address belongs. */
  static int at(long address, int pageBytes) {
    return Math.toIntExact(address / bytes(pageBytes));
  }

  /** The address of its line, which must be there. */
  static long addressOf(int number, FrozenTape tape) {
    for (long page = (long) number * PAGES; page <= tape.pageOf(tape.end()); page++) {
      for (TapeReader records = tape.readPage(page, 0); records.hasNext(); ) {
        long address = records.address();
        if (records.next().readByte() == LineFormat.STRETCH) {
          return address;
        }
      }
    }
    throw new MalformedException("the journal has no stretch " + number);
  }

  static Stretch find(int number, FrozenTape tape) {
    ByteReader line = tape.readFrom(addressOf(number, tape)).next();
    var _ = line.readByte();
    return read(line);
  }

  void write(ByteWriter out) {
    out.writeInt(number).writeLong(sequence).writeLong(timeMillis).writeLong(checkpoint);
    out.writeNullable(carried, AccountPath::write);
  }

  static Stretch read(ByteReader in) {
    return new Stretch(
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readNullable(AccountPath::read));
  }
}
