package org.tidewater.replica.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.config.Arrival;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;

/** All that a host keeps on disk. */
public final class Store implements Closeable {
  /** A log this many times its budget means that snapshots are not keeping up. */
  private static final int OVERRUN = 4;

  /** A ledger's history is synced once this part of a segment's size is waiting. */
  private static final int SEGMENT_PER_UNSYNCED = 16;

  /**
   * A longer log would save under a hundredth of the processor time. But every segment is first
   * written blank, and disks that allocate on demand slow down as they grow.
   */
  private static final int LOG_PER_SNAPSHOT_BYTE = 8;

  /** A longer log takes more disk, and longer to replay. */
  private static final int MOST_STRETCH = 4;

  /** Of about two million accounts. */
  private static final int LARGE_SNAPSHOT_BYTES = 32 << 20;

  /** From a batch this large, a host of one replica has better to do than wait for its sync. */
  private static final int BUSY_BATCH_BYTES = 16 << 10;

  /** Small segments make that common too. */
  private static final int SEGMENT_PER_BUSY_BATCH = 32;

  private final Disk disk;
  private final String owner;
  private final @Nullable Manifest manifest;
  private final Tuning tuning;
  private final Arrival arrival;
  private final Syncs syncs;
  private final BackgroundDiskWork diskWork;
  private final Snapshots snapshots;
  private final WriteAheadLog wal;
  private final Map<LedgerName, ReplicaStore> replicas = new LinkedHashMap<>();

  /** Differs between hosts, so that a ledger's replicas do not all pause to snapshot together. */
  private final double budgetShare;

  private long budgetBytes;

  /** How much had been logged when the latest snapshot's turn came. */
  private long turnBytes;

  private boolean reviewDue = true;
  private boolean lostManifest;

  /**
   * Recovers. Damage is reported and survived, but a disk meant for another reader is refused. The
   * log stays as it is until {@link #begin}.
   */
  public Store(HostConfig config, Ports ports) throws IOException {
    disk = ports.disk();
    owner = config.owner();
    tuning = config.tuning();
    arrival = config.arrival();
    diskWork = new BackgroundDiskWork(ports.background());
    int busyBytes = Math.min(BUSY_BATCH_BYTES, tuning.segmentBytes() / SEGMENT_PER_BUSY_BATCH);
    syncs =
        new Syncs(ports.background(), ports.clock(), config.replicas().size() > 1 ? 0 : busyBytes);
    snapshots = new Snapshots(ports.disk(), diskWork, syncs);
    syncFound(ports.disk());
    wal = new WriteAheadLog(ports, diskWork, syncs, tuning.segmentBytes());
    budgetShare = ports.randomness().stream("compaction").nextDouble(0.75, 1);
    budgetBytes = tuning.logBytes();
    try {
      manifest = Manifest.read(disk, owner);
      for (ReplicaConfig replica : config.replicas()) {
        ReplicaStore store =
            new ReplicaStore(
                replica.ledger(),
                wal,
                snapshots,
                diskWork,
                ports.disk(),
                ports.background().newBehind(),
                new Salt(ports.randomness().stream("salt/" + replica.name()).nextLong()));
        replicas.put(replica.name(), store);
      }
      recover(ports.observer());
    } catch (MalformedException e) {
      throw new IOException("cannot use this disk: " + e.getMessage(), e);
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /**
   * A start's own doubts come last, or the log's record that an earlier one ended would end them.
   */
  private void recover(Observer observer) throws IOException {
    Set<String> files = new HashSet<>(disk.list());
    Set<ReplicaStore> damaged = new HashSet<>();
    boolean used = WriteAheadLog.isOn(disk);
    Manifest known = Objects.requireNonNullElse(manifest, Manifest.BLANK);
    for (Manifest.Seed seed : known.seeds()) {
      recover(seed.ledger(), new LogRecord.Needs(seed.snapshot(), Long.MAX_VALUE));
      recover(seed.ledger(), new LogRecord.Doubt(seed.doubted()));
    }
    for (Map.Entry<LedgerName, ReplicaStore> replica : replicas.entrySet()) {
      replica.getValue().shelf().widenOldFiles();
      if (files.contains(SnapshotFile.name(replica.getKey()))) {
        used = true;
        if (!readSnapshot(replica.getKey(), observer)) {
          damaged.add(replica.getValue());
        }
      }
    }
    if (wal.recover(
        known.newestSegment(),
        batch ->
            LogRecord.readAll(batch, (name, record) -> replay(name, record, damaged, observer)))) {
      damaged.addAll(replicas.values());
    }
    lostManifest = used && manifest == null;
    if (lostManifest) {
      observer.warn("the manifest is damaged or missing, so other files may be missing too");
      damaged.addAll(replicas.values());
    }
    replicas.forEach((name, replica) -> {
      if (damaged.contains(replica)) {
        replica.doubt();
      } else if (replica.lostSnapshot()) {
        replica.doubt();
        observer.warn(
            SnapshotFile.name(name) + " is missing or old; what it held must come from peers");
      } else if (replica.lostEntries()) {
        replica.doubt();
        observer.warn(name + ": part of the log is lost, and must come from peers");
      } else if (!arrival.synced() && replica.lostHistory()) {
        replica.doubt();
        observer.warn(name + ": a file of history is missing or short, and must come from peers");
      }
    });
  }

  /** Begins a segment, before which nothing can be synced. */
  public void begin() throws IOException {
    Manifest known = Objects.requireNonNullElse(manifest, Manifest.BLANK);
    // In place of a lost one it names the segment to come, so a crash now cannot end the doubt.
    long named = lostManifest ? wal.nextSegment() : known.newestSegment();
    if (manifest == null || !known.owner().equals(owner) || !Manifest.isAlone(disk)) {
      new Manifest(named, owner, known.seeds()).write(disk);
    }
    replicas.values().forEach(ReplicaStore::saveStanding);
    wal.begin(named);
  }

  /**
   * What a killed process wrote, or an operator copied in, can be readable yet not durable. A spare
   * is synced when it is used.
   */
  private void syncFound(Disk disk) throws IOException {
    for (String name : disk.list()) {
      if (arrival.synced() ? name.startsWith(WriteAheadLog.PREFIX) : !SpareSegments.isSpare(name)) {
        try (Disk.File file = disk.open(name)) {
          file.sync();
        }
      }
    }
    disk.syncNames();
  }

  /** Returns whether it was sound. */
  private boolean readSnapshot(LedgerName ledger, Observer observer) throws IOException {
    String file = SnapshotFile.name(ledger);
    LedgerImage saved = SnapshotFile.read(disk, ledger);
    if (saved == null) {
      observer.warn(file + " is damaged; what it held must come from peers");
      return false;
    }
    try {
      of(ledger).startFrom(saved, !arrival.synced());
      return true;
    } catch (PageLostException e) {
      refuseSnapshot(ledger, e, observer);
      return false;
    }
  }

  private void refuseSnapshot(LedgerName ledger, PageLostException cause, Observer observer)
      throws IOException {
    String file = SnapshotFile.name(ledger);
    // Its pages will be written again with no sync, so no later start may count on them.
    disk.rename(file, Disk.SET_ASIDE + file);
    observer.warn(
        ledger + ": " + cause.getMessage() + "; what " + file + " held must come from peers");
  }

  /** An entry may need an old page that the start has not checked. */
  private void replay(
      LedgerName ledger, LogRecord record, Set<ReplicaStore> damaged, Observer observer) {
    try {
      recover(ledger, record);
    } catch (PageLostException e) {
      of(ledger).startFromNothing();
      damaged.add(of(ledger));
      try {
        refuseSnapshot(ledger, e, observer);
      } catch (IOException failed) {
        throw new UncheckedIOException(failed);
      }
    }
  }

  /** Opens a ledger's snapshot, and changes nothing. A host may be running on the disk. */
  public static LedgerReader peek(Disk disk, LedgerConfig ledger, Salt salt) throws IOException {
    return new DiskReplay(disk, ledger, new DiskShelf(disk, ledger), salt).fromSnapshot().ledger();
  }

  /** Whether no host has run on this disk, and it does not hold that ledger. */
  public static boolean isUnused(Disk disk, LedgerName ledger) throws IOException {
    return !WriteAheadLog.isOn(disk) && !disk.list().contains(SnapshotFile.name(ledger));
  }

  /**
   * Gives an unused disk a ledger to start from, whose pages must be durable on it already.
   *
   * @param owner whose ledger it is, if that is known; otherwise the first start claims the disk
   * @param doubted whether it may lack something that this replica has acknowledged
   */
  public static void seed(
      Disk disk, LedgerName ledger, LedgerImage image, String owner, boolean doubted)
      throws IOException {
    Manifest before = Objects.requireNonNullElse(Manifest.read(disk, owner), Manifest.BLANK);
    before.with(new Manifest.Seed(ledger, image.position(), doubted), owner).write(disk);
    SnapshotFile.write(disk, ledger, image);
  }

  private void recover(LedgerName name, LogRecord record) {
    ReplicaStore replica = replicas.get(name);
    if (replica == null) {
      throw new MalformedException("it holds " + name + ", which is not configured on this host");
    }
    replica.recover(arrival.stops().isEmpty() ? record : replica.withoutEarlierRules(record));
  }

  public ReplicaStore of(LedgerName ledger) {
    return Objects.requireNonNull(replicas.get(ledger));
  }

  /** Follows up finished background work. It opens a turn. */
  public void collect() throws IOException {
    syncs.collect();
    reviewDue |= diskWork.collect();
  }

  /** Whether no sync is under way. */
  public boolean isIdle() {
    return syncs.isIdle();
  }

  /** Runs once all that has been saved so far is durable, which may be at once. */
  public void afterSync(Runnable next) {
    syncs.afterSync(next);
  }

  /** Begins to make all that was saved durable. Only while {@link #isIdle}. */
  public void sync() throws IOException {
    if (wal.batch().size() == 0) {
      return;
    }
    if (wal.shouldRoll()) {
      roll();
    } else {
      wal.sync();
    }
  }

  /** When it next needs a turn, unless background work ends first. */
  public long dueMillis() {
    return syncs.dueMillis();
  }

  /** Takes one step of upkeep. */
  public void maintain() {
    if (reviewDue) {
      reviewDue = false;
      compact();
      syncHistoryAhead();
    }
  }

  /**
   * Left to the kernel or the next snapshot, a busy host's history is written in gigabytes at once,
   * and the log's syncs wait behind it.
   */
  private void syncHistoryAhead() {
    if (snapshots.isIdle()) {
      List<DiskShelf.Unsynced> due =
          replicas.values().stream()
              .map(ReplicaStore::shelf)
              .filter(
                  shelf -> shelf.unsyncedBytes() >= tuning.segmentBytes() / SEGMENT_PER_UNSYNCED)
              .map(DiskShelf::takeUnsynced)
              .toList();
      if (!due.isEmpty()) {
        snapshots.syncAhead(due);
      }
    }
  }

  /** Every segment starts with every vote, so no segment is kept for a vote's sake. */
  private void roll() throws IOException {
    replicas.values().forEach(ReplicaStore::saveStanding);
    wal.roll(true);
    reviewDue = true;
  }

  private void compact() {
    long oldest = wal.oldestSegment();
    if (oldest == wal.segment()) {
      return;
    }
    long snapshotBytes = 0;
    int holders = 0;
    ReplicaStore holder = null;
    for (ReplicaStore replica : replicas.values()) {
      snapshotBytes += replica.snapshotBytes();
      holders += replica.oldestNeededSegment() <= wal.segment() ? 1 : 0;
      if (replica.oldestNeededSegment() <= oldest) {
        holder = replica;
      }
    }
    budgetBytes = budgetFor(snapshotBytes);
    if (holder == null) {
      wal.releaseOldest(budgetBytes);
    } else if (snapshots.isIdle() && isTurnDue(holders)) {
      holder.compact();
    }
  }

  /**
   * Replicas take evenly spaced turns, one each while a budget's worth is logged. Left until the
   * log was full, all of them would sync their history and write their snapshots in one rush.
   */
  private boolean isTurnDue(int holders) {
    long roundBytes = (long) (budgetBytes * budgetShare);
    long nextTurnBytes = turnBytes + roundBytes / holders;
    if (wal.earlierBytes() <= roundBytes && wal.writtenBytes() < nextTurnBytes) {
      return false;
    }
    turnBytes =
        Math.clamp(nextTurnBytes, wal.writtenBytes() - tuning.segmentBytes(), wal.writtenBytes());
    return true;
  }

  /**
   * Never less than the snapshots, which keeps their share of all writing to about half. But one
   * large ledger replays all of it on one thread, so it gets half as much.
   */
  private long budgetFor(long snapshotBytes) {
    long mostBytes = Math.max(MOST_STRETCH * tuning.logBytes(), snapshotBytes);
    boolean isLarge = replicas.size() == 1 && snapshotBytes > LARGE_SNAPSHOT_BYTES;
    return Math.clamp(
        LOG_PER_SNAPSHOT_BYTE * snapshotBytes,
        tuning.logBytes(),
        isLarge ? mostBytes / 2 : mostBytes);
  }

  /** Whether new work should be refused until compaction has caught up. */
  public boolean isOverrun() {
    return wal.earlierBytes() > OVERRUN * budgetBytes;
  }

  public DiskHealth health() {
    return syncs.health();
  }

  public long syncs() {
    return syncs.count();
  }

  public long syncMillis() {
    return syncs.totalMillis();
  }

  public long loggedBytes() {
    return wal.writtenBytes();
  }

  public long snapshots() {
    return snapshots.written();
  }

  @Override
  public void close() throws IOException {
    replicas.values().forEach(replica -> replica.shelf().closeFiles());
    wal.close();
  }
}
