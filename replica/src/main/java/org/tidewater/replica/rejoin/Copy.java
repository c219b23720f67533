package org.tidewater.replica.rejoin;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.Snapshot;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;

/**
 * A peer's whole log from some point on.
 *
 * @param image has no state if the log reaches back to what the asker had applied
 */
public record Copy(int term, long committed, LedgerImage image) {
  private static final int PART_BYTES = 1 << 20;

  /** A heading, then each chunk of state, then the entries in runs. It is slow. */
  List<byte[]> toParts() {
    List<byte[]> state = image.state().chunks();
    List<byte[]> parts = new ArrayList<>();
    ByteWriter heading = new ByteWriter().writeInt(term).writeLong(committed);
    image.lineage().write(heading);
    parts.add(heading.writeInt(state.size()).toArray());
    parts.addAll(state);
    for (EntryRun run : image.tail().split(PART_BYTES)) {
      ByteWriter out = new ByteWriter();
      run.write(out);
      parts.add(out.toArray());
    }
    return parts;
  }

  static Copy fromParts(List<byte[]> parts) {
    ByteReader heading = new ByteReader(parts.getFirst());
    int term = heading.readInt();
    long committed = heading.readLong();
    Lineage lineage = Lineage.read(heading);
    int firstRun = 1 + heading.readInt();
    List<EntryRun> runs =
        parts.stream().skip(firstRun).map(part -> EntryRun.read(new ByteReader(part))).toList();
    List<Entry> entries = runs.stream().flatMap(run -> run.entries().stream()).toList();
    EntryRun tail = new EntryRun(runs.getFirst().previous(), entries);
    return new Copy(
        term,
        committed,
        new LedgerImage(Snapshot.of(List.copyOf(parts.subList(1, firstRun))), lineage, tail));
  }
}
