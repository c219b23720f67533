package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.Ledger;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.store.Store;

/** A start doubts a disk that lacks what it once held, and no other. */
class MissingFilesTest {
  private static final Position COPIED = new Position(2, 3);

  private final Machine machine = Rig.alone(3).leader(Rig.CSD);
  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void theNewestSegment() throws IOException {
    run(disk, _ -> {});
    run(disk, replica -> replica.save(entries(), 0));
    disk.delete(disk.named("wal-").getLast());

    assertDoubtedUntilMended();
  }

  @Test
  void theOldestSegmentOfAQuietLedger() throws IOException {
    run(disk, replica -> replica.save(entries(), 0));
    run(disk, _ -> {});
    disk.delete(disk.named("wal-").getFirst());

    assertDoubtedUntilMended();
  }

  @Test
  void everySegment() throws IOException {
    run(disk, replica -> replica.save(entries(), 0));
    disk.named("wal-").forEach(disk::delete);

    assertDoubtedUntilMended();
  }

  @Test
  void theManifest() throws IOException {
    run(disk, replica -> replica.save(entries(), 0));
    disk.named("manifest-").forEach(disk::delete);

    assertDoubtedUntilMended();
  }

  @Test
  void aSnapshotThatNoEntryFollows() throws IOException {
    run(disk, replica -> replica.install(image(COPIED), _ -> {}));
    disk.delete("snapshot-csd");

    assertDoubtedUntilMended();
  }

  @Test
  void aSnapshotThatAnOlderOneHasReplaced() throws IOException {
    run(disk, replica -> replica.install(image(new Position(1, 1)), _ -> {}));
    byte[] older = disk.get("snapshot-csd");
    run(disk, replica -> replica.install(image(COPIED), _ -> {}));
    disk.put("snapshot-csd", older);

    assertDoubtedUntilMended();
  }

  @Test
  void aSnapshotThatWasRestoredAndNeverRun() throws IOException {
    Store.seed(disk, Rig.CSD, image(COPIED), HostConfig.NO_OWNER, false);
    assertThat(isDoubted(disk.backup())).isFalse();
    disk.delete("snapshot-csd");

    assertDoubtedUntilMended();
  }

  @Test
  void aDiskThatAnotherNetworkRestoredAndNeverRanIsRefused() throws IOException {
    Store.seed(disk, Rig.CSD, image(COPIED), "a test network", false);
    Ports ports = new Ports(machine, (_, _) -> {}, disk, _ -> random.split(), machine, machine);

    assertThatThrownBy(() -> new Store(machine.config.ownedBy("the real one"), ports))
        .hasMessageContaining("it is another network's");
  }

  @Test
  void theEndOfAnEarlierDoubtDoesNotCoverNewDamage() throws IOException {
    run(disk, _ -> {});
    disk.named("manifest-").forEach(disk::delete);
    run(
        disk,
        replica -> {
          replica.endDoubt();
          replica.install(image(COPIED), _ -> {});
        });
    assertThat(isDoubted(disk.backup())).isFalse();
    disk.flipBit("snapshot-csd", 30);

    assertThat(isDoubted(disk)).isTrue();
  }

  @Test
  void entriesThatACopyMadeVoidAreNoLoss() throws IOException {
    run(disk, replica -> replica.save(entries(), 0));
    run(disk, replica -> replica.install(image(COPIED), _ -> {}));

    assertThat(isDoubted(disk)).isFalse();
  }

  @Test
  void aCrashBetweenAnyTwoChangesOfNamesRaisesNoDoubt() throws IOException {
    Moments moments = new Moments(disk);
    run(moments, replica -> replica.save(entries(), 0));
    try (Store store = open(moments)) {
      ReplicaStore replica = store.of(Rig.CSD);
      replica.takeSnapshotsOf(new ConfirmedBooks(() -> image(new Position(2, 4))));
      replica.install(image(COPIED), _ -> {});
      for (int term = 0; term < 300; term++) {
        store.collect();
        replica.save(new Vote(term, 0));
        if (term == 5) {
          replica.save(new EntryRun(COPIED, List.of(new Entry(2, 4, EntryBody.blank()))), 4);
        }
        store.sync();
        store.maintain();
      }
      assertThat(store.snapshots()).isEqualTo(2);
    }

    assertThat(moments.seen).hasSizeGreaterThan(50);
    for (MemoryDisk crashed : moments.seen) {
      assertThat(isDoubted(crashed)).as("%s", crashed.list()).isFalse();
    }
  }

  @Test
  void aBatchThatAFailedStartLeftInTheCacheIsWrittenAgain() throws IOException {
    MemoryDisk killed;
    Position last;
    try (Store store = open(disk)) {
      killed = disk.backup();
      store.of(Rig.CSD).save(entries(), 0);
      store.sync();
    }
    String segment = disk.named("wal-").getLast();
    killed.putInCache(segment, disk.get(segment));
    killed.forgetful = true;
    killed.failing = true;
    try (Disk.File file = killed.open(segment)) {
      assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
    }
    killed.failing = false;

    try (Store restarted = open(killed)) {
      last = restarted.of(Rig.CSD).open().log().last();
    }
    try (Store afterPowerCut = open(killed.backup())) {
      assertThat(afterPowerCut.of(Rig.CSD).open().log().last()).isEqualTo(last);
    }
  }

  private void assertDoubtedUntilMended() throws IOException {
    Moments moments = new Moments(disk);
    assertThat(isDoubted(moments)).isTrue();
    assertThat(machine.warnings).isNotEmpty();
    for (MemoryDisk crashed : moments.seen) {
      assertThat(isDoubted(crashed)).as("after a crash of that start").isTrue();
    }
    assertThat(isDoubted(disk)).as("after another start").isTrue();
    run(disk, ReplicaStore::endDoubt);
    assertThat(isDoubted(disk)).as("once mended").isFalse();
  }

  private boolean isDoubted(Disk found) throws IOException {
    try (Store store = open(found)) {
      return store.of(Rig.CSD).isDoubted();
    }
  }

  private void run(Disk on, Consumer<ReplicaStore> work) throws IOException {
    try (Store store = open(on)) {
      work.accept(store.of(Rig.CSD));
      for (int turn = 0; turn < 2; turn++) {
        store.collect();
        store.sync();
      }
    }
  }

  private static EntryRun entries() {
    return new EntryRun(
        Position.START,
        LongStream.rangeClosed(1, 5).mapToObj(i -> new Entry(1, i, EntryBody.blank())).toList());
  }

  private static LedgerImage image(Position position) {
    return new LedgerImage(
        new Ledger(Rig.ledger(Rig.CSD)).freeze(), Lineage.NONE, EntryRun.emptyAfter(position));
  }

  private Store open(Disk on) throws IOException {
    Ports ports =
        new Ports(
            machine,
            (_, _) -> {},
            on,
            _ -> random.split(),
            (work, completion) -> {
              work.run();
              completion.run();
            },
            machine);
    Store store = new Store(machine.config, ports);
    store.begin();
    return store;
  }

  /** Remembers what is durable after each rename and deletion. */
  private static final class Moments implements Disk {
    final List<MemoryDisk> seen = new ArrayList<>();
    private final MemoryDisk disk;

    Moments(MemoryDisk disk) {
      this.disk = disk;
    }

    @Override
    public List<String> list() {
      return disk.list();
    }

    @Override
    public File open(String name) {
      return disk.open(name);
    }

    @Override
    public void rename(String from, String to) {
      disk.rename(from, to);
      seen.add(disk.backup());
    }

    @Override
    public void delete(String name) {
      disk.delete(name);
      seen.add(disk.backup());
    }

    @Override
    public void syncNames() {}
  }
}
