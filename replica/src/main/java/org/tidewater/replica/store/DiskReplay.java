package org.tidewater.replica.store;

import java.io.IOException;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.LogReplay;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Disk;

/**
 * Works a running replica's books out again from its disk, as a start would, and writes nothing.
 * Damage to its memory cannot have reached those.
 *
 * @param shelf has every page that the replay would write, since the running books wrote them
 */
record DiskReplay(Disk disk, LedgerConfig config, DiskShelf shelf, Salt salt) {
  /** Empty if the disk has lost something on the way to that committed entry. */
  OptionalLong digestAt(Position entry, long firstSegment) throws IOException {
    try {
      LogReplay replay = fromSnapshot();
      Set<Long> salts = new HashSet<>();
      for (long number : FileNames.numbers(disk, WriteAheadLog.PREFIX)) {
        if (number >= firstSegment) {
          byte[] segment = disk.readWhole(FileNames.numbered(WriteAheadLog.PREFIX, number));
          var _ = Segment.scan(segment, salts, batch -> add(batch, replay, entry.index()));
        }
      }
      replay.add(EntryRun.emptyAfter(replay.log().last()), entry.index());
      return replay.applied().equals(entry)
          ? OptionalLong.of(replay.ledger().digest())
          : OptionalLong.empty();
    } catch (PageLostException _) {
      return OptionalLong.empty();
    }
  }

  LogReplay fromSnapshot() throws IOException {
    Shelf readOnly =
        new Shelf() {
          @Override
          public void write(Series series, long page, byte[] bytes) {}

          @Override
          public byte[] read(Series series, long page) {
            byte[] bytes = shelf.find(series, page);
            if (bytes == null) {
              throw new PageLostException(series, page);
            }
            return bytes;
          }
        };
    LedgerImage saved =
        disk.list().contains(SnapshotFile.name(config.name()))
            ? SnapshotFile.read(disk, config.name())
            : null;
    return saved == null
        ? new LogReplay(new Ledger(config, readOnly, salt), Position.START, Lineage.NONE)
        : new LogReplay(
            Ledger.restore(config, saved.state().chunks(), readOnly, salt),
            saved.position(),
            saved.lineage());
  }

  private void add(ByteReader batch, LogReplay replay, long lastIndex) {
    LogRecord.readAll(
        batch,
        (ledger, record) -> {
          if (ledger.equals(config.name())
              && record instanceof LogRecord.Entries(long committed, EntryRun run)) {
            replay.add(
                EntryBody.afterOtherRules(run, config.rules()), Math.min(committed, lastIndex));
          }
        });
  }
}
