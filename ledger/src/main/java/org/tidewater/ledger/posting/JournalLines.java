package org.tidewater.ledger.posting;

import java.util.Iterator;
import java.util.NoSuchElementException;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.TapeReader;

/** A journal's lines in order, from a checkpoint to its end. */
public final class JournalLines implements Iterator<JournalLine> {
  private final TapeReader records;
  private final LineReader reader = new LineReader();

  public JournalLines(FrozenTape tape, Checkpoint from) {
    records = tape.readFrom(from.address());
  }

  @Override
  public boolean hasNext() {
    return records.hasNext();
  }

  @Override
  public JournalLine next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return records.next().read(reader::read);
  }

  /** Straight after {@link #next}, where that line ends on the tape. */
  public long address() {
    return records.address();
  }
}
