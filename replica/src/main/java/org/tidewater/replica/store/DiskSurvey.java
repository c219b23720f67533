package org.tidewater.replica.store;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Disk;

/** How far any release's disk has come, read without applying an entry or writing a byte. */
public final class DiskSurvey {
  private final Map<LedgerName, Position> furthest = new HashMap<>();
  private final Set<LedgerName> doubted = new HashSet<>();
  private final Map<LedgerName, Pedigree> pedigrees = new HashMap<>();
  private final Set<Long> salts = new HashSet<>();
  private String owner = HostConfig.NO_OWNER;
  private boolean used;
  private boolean damaged;

  private DiskSurvey() {}

  public static DiskSurvey ofNothing() {
    return new DiskSurvey();
  }

  /** Whether it has any ledger's log or snapshot. */
  public static boolean holdsData(Disk disk) throws IOException {
    return disk.list().stream()
        .anyMatch(
            name -> name.startsWith(WriteAheadLog.PREFIX) || name.startsWith(SnapshotFile.PREFIX));
  }

  public static DiskSurvey of(Disk disk, List<LedgerName> ledgers) throws IOException {
    DiskSurvey survey = new DiskSurvey();
    try {
      survey.owner =
          requireNonNullElse(Manifest.read(disk, HostConfig.NO_OWNER), Manifest.BLANK).owner();
      for (LedgerName ledger : ledgers) {
        if (disk.list().contains(SnapshotFile.name(ledger))) {
          survey.used = true;
          SnapshotFile.Header header = SnapshotFile.header(disk, ledger);
          survey.furthest.put(ledger, header.position());
          survey.pedigree(ledger).startAt(header.position(), header.lineage());
        }
      }
      for (long number : FileNames.numbers(disk, WriteAheadLog.PREFIX)) {
        survey.scan(disk.readWhole(FileNames.numbered(WriteAheadLog.PREFIX, number)));
      }
    } catch (MalformedException e) {
      throw new IOException("cannot use this disk: " + e.getMessage(), e);
    }
    return survey;
  }

  private void scan(byte[] segment) {
    used = true;
    Consumer<ByteReader> batches = batch -> LogRecord.readAll(batch, this::note);
    if (FirstSegment.isOne(segment)) {
      damaged = FirstSegment.scan(segment, batches);
    } else {
      Segment.Scan scan = Segment.scan(segment, salts, batches);
      damaged = scan == null || scan.holed() || scan.badTail();
    }
  }

  private void note(LedgerName ledger, LogRecord record) {
    switch (record) {
      case LogRecord.Entries(long committed, EntryRun run) -> {
        reach(ledger, run.last());
        pedigree(ledger).add(run, committed);
      }
      case LogRecord.Needs(Position snapshot, long _) -> reach(ledger, snapshot);
      case LogRecord.Doubt doubt when doubt.doubted() -> doubted.add(ledger);
      case LogRecord.Doubt _ -> doubted.remove(ledger);
      case LogRecord.Voted _, LogRecord.Time _, LogRecord.Lost _, LogRecord.Unconfirmed _ -> {}
    }
  }

  private void reach(LedgerName ledger, Position position) {
    furthest.merge(ledger, position, BinaryOperator.maxBy(Position::compareTo));
  }

  private Pedigree pedigree(LedgerName ledger) {
    return pedigrees.computeIfAbsent(ledger, _ -> new Pedigree());
  }

  /** Whether the two disks cannot both be from replicas of one group. */
  public boolean contradicts(DiskSurvey other, LedgerName ledger) {
    return pedigree(ledger).contradicts(other.pedigree(ledger));
  }

  /**
   * Whether its log ends before the other's snapshot, so that no entry of theirs can be compared.
   */
  public boolean endsBeforeSnapshotOf(DiskSurvey other, LedgerName ledger) {
    return furthest(ledger).index() < other.pedigree(ledger).snapshot().index();
  }

  /** {@link HostConfig#NO_OWNER} if it does not say, as before release 0.3.0. */
  public String owner() {
    return owner;
  }

  /** Whether it has a log or a snapshot. */
  public boolean isUsed() {
    return used;
  }

  /** No log that this disk is known to have held was more up to date. */
  public Position furthest(LedgerName ledger) {
    return furthest.getOrDefault(ledger, Position.START);
  }

  /** Whether the newest segment is damaged, or the log says that an earlier start found some. */
  public boolean isDoubted(LedgerName ledger) {
    return damaged || doubted.contains(ledger);
  }
}
