package org.tidewater.ledger.posting;

import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.HeapShelf;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.protocol.wire.ByteWriter;

/** A journal with a sound chain and whatever lines a test gives it. */
public final class WrittenJournal {
  private final Tape tape = new Tape(Series.POSTINGS, new HeapShelf(), 512);
  private final LineCodec codec = new LineCodec();

  public void add(Line... lines) {
    for (Line line : lines) {
      ByteWriter record = new ByteWriter();
      codec.encode(line, record);
      tape.append(record);
    }
  }

  public FrozenTape freeze() {
    return tape.freeze();
  }
}
