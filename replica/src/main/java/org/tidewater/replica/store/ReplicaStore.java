package org.tidewater.replica.store;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.StateMachine;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Behind;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.LogReplay;
import org.tidewater.replica.log.Losses;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.Disk;

/** One replica's share of the {@link Store}. What it is given joins the next batch. */
public final class ReplicaStore {
  private static final long NO_SEGMENT = Long.MAX_VALUE;

  private final LedgerConfig config;
  private final WriteAheadLog wal;
  private final Snapshots snapshots;
  private final BackgroundDiskWork diskWork;
  private final DiskShelf shelf;
  private final Salt salt;
  private final DiskReplay diskReplay;

  private @Nullable LogReplay replay;
  private @Nullable SnapshotSource source;
  private Vote vote = Vote.NONE;
  private Losses losses = Losses.NONE;
  private boolean doubted;
  private long unconfirmedIndex;
  private int snapshotsUnderWay;
  private long timeMillis;
  private Position snapshot = Position.START;
  private long snapshotBytes;
  private long firstSnapshotPosting;
  private long oldestNeeded = NO_SEGMENT;

  /** What {@code oldestNeeded} becomes when the snapshot that is being written is durable. */
  private long oldestNeededNext = NO_SEGMENT;

  /** What the disk held when it last said so. */
  private LogRecord.Needs recorded = new LogRecord.Needs(Position.START, NO_SEGMENT);

  ReplicaStore(
      LedgerConfig config,
      WriteAheadLog wal,
      Snapshots snapshots,
      BackgroundDiskWork diskWork,
      Disk disk,
      @Nullable Behind behind,
      Salt salt) {
    this.salt = salt;
    this.config = config;
    this.wal = wal;
    this.snapshots = snapshots;
    this.diskWork = diskWork;
    this.shelf = new DiskShelf(disk, config, behind);
    this.diskReplay = new DiskReplay(disk, config, shelf, salt);
    startFromNothing();
  }

  void startFromNothing() {
    replay = new LogReplay(new Ledger(config, shelf, salt), Position.START, Lineage.NONE);
    snapshot = Position.START;
    snapshotBytes = 0;
  }

  /**
   * Starts from a snapshot in place of nothing.
   *
   * @throws PageLostException if a page is damaged that an entry is likely to need
   */
  void startFrom(LedgerImage saved, boolean checksPages) throws IOException {
    if (checksPages) {
      shelf.checkLikelyPages(saved.state().extents());
    }
    replay = thaw(saved);
    snapshot = saved.position();
    firstSnapshotPosting = firstPostingOf(saved);
    snapshotBytes = saved.state().chunks().stream().mapToLong(chunk -> chunk.length).sum();
  }

  private LogReplay thaw(LedgerImage image) {
    Ledger ledger = Ledger.restore(config, image.state().chunks(), shelf, salt);
    return new LogReplay(ledger, image.position(), image.lineage());
  }

  /** Earlier books, whose entries write only the pages that this disk lacks. It is slow. */
  public StateMachine thawToMend(List<byte[]> chunks) {
    return Ledger.restore(config, chunks, new MendingShelf(shelf), salt);
  }

  public DiskHealth health() {
    return wal.health();
  }

  public DiskShelf shelf() {
    return shelf;
  }

  /** Before its first turn. */
  public void takeSnapshotsOf(SnapshotSource books) {
    source = books;
  }

  /** Hands over what the disk held, once. */
  public LogReplay open() {
    LogReplay recovered = Objects.requireNonNull(replay);
    replay = null;
    return recovered;
  }

  /** Runs once all that the host has saved so far is durable, which may be at once. */
  public void afterSync(Runnable next) {
    wal.afterSync(next);
  }

  public Vote vote() {
    return vote;
  }

  public void save(Vote latest) {
    vote = latest;
    log(new LogRecord.Voted(latest));
  }

  /** Saves its vote again if the disk has long been idle, only so that a sync is timed. */
  public void timeIdleDisk() {
    if (wal.isUntimed()) {
      save(vote);
    }
  }

  /** The agreed time that was last saved, or 0. */
  public long timeMillis() {
    return timeMillis;
  }

  public void saveTime(long agreedMillis) {
    timeMillis = agreedMillis;
    log(new LogRecord.Time(agreedMillis));
  }

  public Losses losses() {
    return losses;
  }

  public void save(Losses found) {
    if (!found.equals(losses)) {
      losses = found;
      log(new LogRecord.Lost(found));
    }
  }

  /** What every segment begins with. */
  void saveStanding() {
    save(vote);
    log(new LogRecord.Doubt(doubted));
    saveNeeds();
    if (timeMillis != 0) {
      saveTime(timeMillis);
    }
    if (!losses.equals(Losses.NONE)) {
      log(new LogRecord.Lost(losses));
    }
    if (unconfirmedIndex != 0) {
      saveUnconfirmed(unconfirmedIndex);
    }
  }

  private void saveNeeds() {
    log(new LogRecord.Needs(snapshot, oldestNeeded));
  }

  /** Until it next may vote. */
  public void doubt() {
    doubted = true;
  }

  /**
   * Whether a start found damage that peers have not made up for since, so that the disk may lack
   * something that this replica acknowledged. It outlives restarts, and the damaged file.
   */
  public boolean isDoubted() {
    return doubted;
  }

  /** The log now holds all that this replica may have acknowledged. */
  public void endDoubt() {
    if (doubted) {
      doubted = false;
      log(new LogRecord.Doubt(false));
    }
  }

  /** Adds entries in place of any with the same or a later index. */
  public void save(EntryRun run, long committed) {
    if (!run.entries().isEmpty()) {
      log(new LogRecord.Entries(committed, run));
      needCurrentSegment();
    }
  }

  /** Notes how much is committed of the log, which ends at {@code last}. */
  public void saveCommitted(Position last, long committed) {
    log(new LogRecord.Entries(committed, EntryRun.emptyAfter(last)));
  }

  /**
   * Replaces the snapshot and the log with a peer's, whose pages are on the shelf already, and then
   * hands over the result.
   */
  public void install(LedgerImage image, Consumer<LogReplay> done) {
    snapshotsUnderWay++;
    snapshots.write(
        config.name(),
        image,
        shelf,
        () -> thaw(image),
        (installed, bytes) -> {
          noteSnapshot(image, bytes, NO_SEGMENT);
          done.accept(installed);
        });
  }

  /** Gives the digest that a start would have at an applied entry, if the disk is a witness. */
  public void replayTo(Position applied, Consumer<OptionalLong> digest) {
    snapshots.meanwhile(ended -> replayNow(applied, digest.andThen(_ -> ended.run())));
  }

  /** Only while no snapshot can be written. */
  void replayNow(Position applied, Consumer<OptionalLong> digest) {
    long firstSegment = oldestNeeded;
    boolean isWitness = unconfirmedIndex == 0 || unconfirmedIndex < snapshot.index();
    diskWork.run(
        () -> isWitness ? diskReplay.digestAt(applied, firstSegment) : OptionalLong.empty(),
        digest);
  }

  /** Does work that is too long for the loop. {@code done} runs as a later turn opens. */
  public <T> void inBackground(Supplier<T> work, Consumer<T> done) {
    diskWork.run(work::get, done);
  }

  /** Frees every earlier segment of this replica's records, even of uncommitted entries. */
  void compact() {
    snapshot(() -> {});
  }

  public boolean isWritingSnapshot() {
    return snapshotsUnderWay > 0;
  }

  /** The same, and only while none is being written. {@code done} runs once it is durable. */
  public void snapshot(Runnable done) {
    snapshotsUnderWay++;
    SnapshotSource books = Objects.requireNonNull(source);
    LedgerImage image = books.freeze();
    oldestNeededNext = NO_SEGMENT;
    save(image.tail(), image.position().index());
    snapshots.meanwhile(new SnapshotCheck(this, books, image.position())::finish);
    snapshots.write(
        config.name(),
        image,
        shelf,
        () -> image,
        (_, bytes) -> {
          noteSnapshot(image, bytes, oldestNeededNext);
          done.run();
        });
  }

  /** The last entry of any snapshot that may be of wrong books, or 0. */
  public long unconfirmedIndex() {
    return unconfirmedIndex;
  }

  /** A majority has had the same books at that entry, and so at every earlier one. */
  public void confirmed(long index) {
    if (unconfirmedIndex != 0 && index >= unconfirmedIndex) {
      saveUnconfirmed(0);
    }
  }

  void saveUnconfirmed(long index) {
    unconfirmedIndex = index;
    log(new LogRecord.Unconfirmed(index));
  }

  /** Acknowledging the snapshot and letting segments go both wait for the record's sync. */
  private void noteSnapshot(LedgerImage image, long bytes, long oldestSegment) {
    snapshotsUnderWay--;
    snapshot = image.position();
    firstSnapshotPosting = firstPostingOf(image);
    snapshotBytes = bytes;
    oldestNeeded = oldestSegment;
    shelf.closeFiles();
    saveNeeds();
  }

  /** What earlier rules wrote is in the snapshot, or must come from a peer. */
  LogRecord withoutEarlierRules(LogRecord record) {
    return record instanceof LogRecord.Entries(long committed, EntryRun run)
        ? new LogRecord.Entries(committed, EntryBody.afterOtherRules(run, config.rules()))
        : record;
  }

  void recover(LogRecord record) {
    switch (record) {
      case LogRecord.Voted voted -> vote = voted.vote();
      case LogRecord.Doubt doubt -> doubted = doubt.doubted();
      case LogRecord.Lost lost -> losses = lost.losses();
      case LogRecord.Unconfirmed(long index) -> unconfirmedIndex = index;
      case LogRecord.Needs needs -> recorded = needs;
      case LogRecord.Time time -> timeMillis = time.agreedMillis();
      case LogRecord.Entries(long committed, EntryRun run) -> {
        if (Objects.requireNonNull(replay).add(run, committed)) {
          needCurrentSegment();
        }
      }
    }
  }

  /** Whether recovery found no snapshot, or an older one, where the disk once had one. */
  boolean lostSnapshot() {
    return snapshot.index() < recorded.snapshot().index();
  }

  /** Whether recovery found the beginning of the log gone. */
  boolean lostEntries() {
    return recorded.oldestSegment() < wal.oldestSegment();
  }

  /** Whether recovery found a file of history missing or cut short. */
  boolean lostHistory() {
    return !shelf.lacking(Objects.requireNonNull(replay).ledger().extents()).isEmpty();
  }

  long oldestNeededSegment() {
    return oldestNeeded;
  }

  /** The oldest page of postings that the durable snapshot needs. */
  public long firstSnapshotPosting() {
    return firstSnapshotPosting;
  }

  private static long firstPostingOf(LedgerImage image) {
    return Extent.of(Series.POSTINGS, image.state().extents()).first();
  }

  public long snapshotBytes() {
    return snapshotBytes;
  }

  private void log(LogRecord record) {
    record.write(config.name(), wal.batch());
  }

  private void needCurrentSegment() {
    oldestNeeded = Math.min(oldestNeeded, wal.segment());
    oldestNeededNext = Math.min(oldestNeededNext, wal.segment());
  }
}
