package org.tidewater.replica.keeper;

import org.tidewater.ledger.command.CoverTag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.Position;

/** An entry as it joined a run's tail, which is saved before the entry is acknowledged. */
record TailNote(CoverTag run, Position previous, long committed, Entry entry) {
  byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    run.write(out);
    previous.write(out);
    out.writeLong(committed).writeInt(entry.term());
    return out.writeRaw(entry.body(), 0, entry.body().length).toArray();
  }

  static TailNote of(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    CoverTag run = CoverTag.read(in);
    Position previous = Position.read(in);
    return new TailNote(
        run,
        previous,
        in.readLong(),
        new Entry(in.readInt(), previous.index() + 1, in.readRaw(in.remaining())));
  }
}
