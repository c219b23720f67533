package org.tidewater.replica.ship;

import java.io.UncheckedIOException;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.view.OldPostings;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.answer.StoreStatus;
import org.tidewater.replica.answer.StoreStatus.Trouble;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.config.StoreConfig;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.store.ReplicaStore;

/**
 * Keeps a ledger's history within its budget. The leader moves the oldest file of postings to the
 * object store and logs that, after which each replica lets it go. Every replica tries the store
 * now and then, so that a fault shows before a statement needs it. See journal/object-store.md.
 */
public final class Shipper {
  /** The rest of the budget is for an outage of the store, and for files that await a snapshot. */
  private static final int FILLED_PERCENT = 75;

  private static final int RETRY_MILLIS = 2_000;
  private static final int CHECK_MILLIS = 60_000;
  private static final int LOOK_MILLIS = 500;

  /** A busy ledger writes a snapshot sooner by itself. */
  private static final int SNAPSHOT_MILLIS = 10_000;

  /** Its replica. */
  public interface Owner {
    LedgerReader inspect();

    ReplicaStatus status();

    void submit(
        List<? extends Command.Request> requests,
        BooleanSupplier awaited,
        Consumer<Answer<List<Result>>> done);
  }

  private final Owner replica;
  private final ReplicaStore disk;
  private final Ports ports;
  private final Runnable wake;
  private final long budgetBytes;
  private final long tag;

  /** Null if none is configured. */
  private final @Nullable StoredPostings store;

  /** Pages that have been read back must not be put again, since the log may name them by then. */
  private long readBackEnd;

  private boolean busy;
  private boolean probed;
  private long lookMillis;
  private long checkMillis;
  private long snapshotMillis;

  public Shipper(
      Owner replica, ReplicaConfig config, ReplicaStore disk, Ports ports, Runnable wake) {
    this.replica = replica;
    this.disk = disk;
    this.ports = ports;
    this.wake = wake;
    StoreConfig settings = config.store();
    budgetBytes = settings == null ? 0 : settings.budgetBytes();
    tag = settings == null ? 0 : ports.randomness().stream("ship/" + config.name()).nextLong();
    Consumer<String> warn =
        what -> ports.observer().warn(config.name() + ": the object store " + what);
    store = settings == null ? null : new StoredPostings(settings, disk.shelf(), warn);
    if (store != null) {
      disk.shelf().readAfarBy(store::reader);
    }
  }

  /** Lets books that no replica runs read their shipped postings. */
  public static void connect(DiskShelf shelf, StoreConfig settings) {
    shelf.readAfarBy(new StoredPostings(settings, shelf, _ -> {})::reader);
  }

  /** Even a group at rest has turns, so it needs no timer. */
  public void step(long nowMillis) {
    if (store == null || busy || nowMillis < lookMillis) {
      return;
    }
    lookMillis = nowMillis + LOOK_MILLIS;
    Extent due = due();
    letFilesGo(due.first(), nowMillis);
    if (!due.isEmpty() && replica.status().isLeader() && replica.status().isCaughtUp()) {
      ship(
          store,
          new Extent(
              Series.POSTINGS, due.first(), disk.shelf().endOfFile(Series.POSTINGS, due.first())));
    } else if (nowMillis >= checkMillis || store.isUnreachable() || store.damaged().isPresent()) {
      checkMillis = nowMillis + CHECK_MILLIS;
      check(store, nowMillis);
    }
  }

  /** The postings that are over the budget. The two newest files always stay. */
  private Extent due() {
    Extent older = disk.shelf().olderFiles(Extent.of(Series.POSTINGS, replica.inspect().extents()));
    long excess =
        Math.ceilDiv(historyBytes() - budgetBytes / 100 * FILLED_PERCENT, disk.shelf().pageBytes());
    return new Extent(
        Series.POSTINGS,
        older.first(),
        Math.clamp(older.first() + excess, older.first(), older.end()));
  }

  private long historyBytes() {
    return replica.inspect().extents().stream().mapToLong(this::bytesOf).sum();
  }

  private long bytesOf(Extent pages) {
    return (pages.end() - pages.first()) * disk.shelf().pageBytes();
  }

  /** Files go only after a snapshot, which is worth writing if it frees more than its own size. */
  private void letFilesGo(long firstPage, long nowMillis) {
    long freedBytes = (firstPage - disk.firstSnapshotPosting()) * disk.shelf().pageBytes();
    if (freedBytes <= disk.snapshotBytes()
        || disk.isWritingSnapshot()
        || !replica.status().isCaughtUp()) {
      snapshotMillis = nowMillis + SNAPSHOT_MILLIS;
    } else if (nowMillis >= snapshotMillis) {
      disk.snapshot(() -> {});
    }
  }

  private void ship(StoredPostings to, Extent pages) {
    boolean isThere = pages.end() == readBackEnd;
    call(
        () -> isThere || to.ship(tag, pages, disk.shelf()),
        () -> {
          readBackEnd = pages.end();
          busy = true;
          replica.submit(
              List.of(new Command.Shipped(tag, pages.first(), pages.end())),
              () -> replica.status().isLeader(),
              _ -> {
                busy = false;
                lookMillis = due().first() >= pages.end() ? 0 : lookMillis;
                wake.run();
              });
        });
  }

  private void check(StoredPostings at, long nowMillis) {
    OldPostings old = replica.inspect().oldPostings();
    Extent shipped = old.shipped();
    at.forgetDamageOutside(shipped);
    OptionalLong suspect = at.damaged();
    if (!probed || (shipped.isEmpty() && at.isUnreachable())) {
      call(
          () -> at.probe(tag),
          () -> {
            probed = true;
            checkMillis = 0;
          });
    } else if (!shipped.isEmpty()) {
      long any = Math.floorMod(Salt.NONE.of(tag, nowMillis), shipped.end() - shipped.first());
      long page = suspect.orElse(shipped.first() + any);
      long itsTag = old.tags().applyAsLong(page);
      call(() -> !at.fetch(itsTag, page, 1).isEmpty(), () -> {});
    }
  }

  private void call(BooleanSupplier work, Runnable onSuccess) {
    busy = true;
    boolean[] worked = {false};
    ports
        .background()
        .executeApart(
            () -> {
              try {
                worked[0] = work.getAsBoolean();
              } catch (PageLostException | UncheckedIOException _) {
                // This disk's own fault. The page is being mended, or the host is about to halt.
              }
            },
            () -> {
              busy = false;
              lookMillis = ports.clock().monotonicMillis() + RETRY_MILLIS;
              if (worked[0]) {
                onSuccess.run();
              }
            });
  }

  public StoreStatus status() {
    long storedBytes = bytesOf(replica.inspect().oldPostings().shipped());
    if (store == null) {
      return new StoreStatus(
          0, storedBytes, 0, 0, storedBytes == 0 ? Set.of() : Set.of(Trouble.STORE_UNREACHABLE));
    }
    Set<Trouble> troubles = EnumSet.noneOf(Trouble.class);
    if (store.isUnreachable()) {
      troubles.add(Trouble.STORE_UNREACHABLE);
    }
    if (store.damaged().isPresent()) {
      troubles.add(Trouble.STORE_DAMAGED);
    }
    if (historyBytes() > budgetBytes) {
      troubles.add(Trouble.HISTORY_OVER_BUDGET);
    }
    return new StoreStatus(budgetBytes, storedBytes, bytesOf(due()), store.failures(), troubles);
  }
}
