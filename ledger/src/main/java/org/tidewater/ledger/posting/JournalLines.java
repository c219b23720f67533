package org.tidewater.ledger.posting;

import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.TapeReader;
import org.tidewater.protocol.wire.ByteReader;

/** A journal's lines in order, from a checkpoint or a stretch to its end. */
public final class JournalLines implements Iterator<JournalLine> {
  private final FrozenTape tape;
  private final LineReader reader;
  private final Function<ByteReader, Optional<JournalLine>> decoder;
  private TapeReader records;
  private @Nullable JournalLine next;
  private IntUnaryOperator firstWantedFrom = IntUnaryOperator.identity();
  private long untilMillis = Long.MAX_VALUE;
  private boolean ended;

  public JournalLines(FrozenTape tape, Checkpoint from) {
    this(tape, from.address(), new LineReader(null, _ -> {}));
  }

  JournalLines(FrozenTape tape, long address, LineReader reader) {
    this.tape = tape;
    this.reader = reader;
    decoder = in -> Optional.ofNullable(reader.read(in));
    records = tape.readFrom(address);
  }

  /** It ends before the first posting of this time, whoever's that is. */
  JournalLines until(long millis) {
    untilMillis = millis;
    return this;
  }

  /**
   * From now on, it goes from the start of each stretch to the one that this gives, or ends at -1.
   */
  JournalLines skipping(IntUnaryOperator firstWanted) {
    firstWantedFrom = firstWanted;
    return this;
  }

  @Override
  public boolean hasNext() {
    while (next == null && !ended && records.hasNext()) {
      ByteReader record = records.next();
      boolean beginsStretch = record.peekByte(0) == LineFormat.STRETCH;
      JournalLine line = record.read(decoder).orElse(null);
      ended = reader.timeMillis() >= untilMillis;
      next = ended ? null : line;
      if (beginsStretch && !ended) {
        goTo(firstWantedFrom.applyAsInt(reader.stretch()));
      }
    }
    return next != null;
  }

  private void goTo(int stretch) {
    ended = stretch < 0;
    if (stretch > reader.stretch()) {
      records = tape.readFrom(Stretch.addressOf(stretch, tape));
    }
  }

  @Override
  public JournalLine next() {
    JournalLine line = hasNext() ? next : null;
    if (line == null) {
      throw new NoSuchElementException();
    }
    next = null;
    return line;
  }

  /** Straight after {@link #next}, where that line ends on the tape. */
  public long address() {
    return records.address();
  }
}
