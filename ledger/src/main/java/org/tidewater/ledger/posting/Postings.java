package org.tidewater.ledger.posting;

import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.tidewater.ledger.tape.FrozenTape;

/**
 * A ledger's journal up to some moment. Reading it touches the disk and not the ledger, so it
 * belongs on another thread than the ledger's.
 *
 * @param checkpoints oldest first, and at least one
 */
public record Postings(FrozenTape tape, List<Checkpoint> checkpoints) {
  /** The earliest time at which a statement can open. It is 0 until something has been dropped. */
  public long keptFromMillis() {
    return checkpoints.getFirst().fromMillis();
  }

  /** Who did what from one moment, which must be kept, until just before another. */
  public Stream<JournalLine.Acted> actions(long fromMillis, long toMillis) {
    Iterable<JournalLine> lines =
        () -> new JournalLines(tape, checkpointFor(fromMillis)).until(toMillis);
    return StreamSupport.stream(lines.spliterator(), false)
        .filter(JournalLine.Acted.class::isInstance)
        .map(JournalLine.Acted.class::cast)
        .filter(acted -> acted.timeMillis() >= fromMillis);
  }

  /** The newest checkpoint from which a statement can open at this time, which must be kept. */
  public Checkpoint checkpointFor(long fromMillis) {
    return checkpoints.reversed().stream()
        .filter(checkpoint -> checkpoint.fromMillis() <= fromMillis)
        .findFirst()
        .orElseThrow();
  }
}
