package org.tidewater.ledger.archive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.ledger.tape.TapeReader;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * 0.4.0 kept no record of the versions that an amendment replaced, so only its outcome stops a copy
 * of one. This reads once through the outcomes that a tape held at the upgrade, to find those.
 */
final class OldAmendments {

  private final Tape tape;
  private long nextPage;
  private long endPage;
  private long readMillis;

  OldAmendments(Tape tape) {
    this.tape = tape;
  }

  /** Its own section, if the books have one, then says how far it has really come. */
  void tapeRestored() {
    nextPage = tape.extent().first();
    endPage = tape.start() == tape.end() ? nextPage : tape.pageFor(0) + 1;
  }

  /** Reads a page in each millisecond at most. Returns whether all have been read. */
  boolean readOn(long nowMillis, BiConsumer<StoredOutcome, byte[]> found) {

    if (nextPage < endPage && nowMillis > readMillis) {
      readMillis = nowMillis;
      for (byte[] record : recordsOn(nextPage++)) {
        StoredOutcome outcome =
            requireNonNull(
                StoredOutcome.read(new ByteReader(record), (_, _, _) -> true, Abridgement.BRIEF));
        if (outcome.instruction().order().amendment() > 0) {
          found.accept(outcome, record);
        }
      }
    }
    return nextPage >= endPage;
  }

  /** Copies, since the tape may be appended to as they are handled. */
  private List<byte[]> recordsOn(long page) {
    List<byte[]> records = new ArrayList<>();
    for (TapeReader reader = tape.readPage(page); reader.hasNext(); ) {
      ByteReader record = reader.next();
      records.add(record.readRaw(record.remaining()));
    }
    return records;
  }

  void write(ByteWriter out) {
    out.writeVarint(nextPage).writeVarint(endPage).writeVarint(readMillis);
  }

  void restore(ByteReader in) {
    nextPage = in.readVarint();
    endPage = in.readVarint();
    readMillis = in.readVarint();
  }
}
