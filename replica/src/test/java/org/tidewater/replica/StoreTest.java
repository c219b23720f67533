package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.Ledger;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.store.Store;

/** Recovery from torn and damaged disks, and compaction. */
class StoreTest {
  private static final Position LAST = new Position(1, 5);

  private final Rig rig = Rig.alone(3);
  private final Machine leader = rig.leader(Rig.CSD);
  private final Machine follower = rig.followers(Rig.CSD).getFirst();

  @Test
  void aTornWriteLeavesEverythingBeforeItAndIsReported() {
    Orders.write(rig, leader, "kept", 5);
    long synced = rig.settled().leader(Rig.CSD).status().lastIndex();
    follower.disk.failing = true;
    rig.commit(leader, Orders.open("torn"));
    follower.disk.failing = false;
    follower.restartWith(follower.disk);

    assertThat(follower.status().lastIndex()).isEqualTo(synced);
    assertThat(follower.warnings).singleElement().asString().contains("ends in a bad batch");
    rig.assertAgreed(Rig.CSD);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30, 400, 4095, 4096, 8191, 8200, 20_000})
  void aFlippedBitInTheLogIsReportedAndMadeGoodFromPeers(int offset) {
    Orders.write(rig, leader, "kept", 60);
    follower.disk.flipBit(follower.disk.named("wal-").getFirst(), offset);
    follower.restartWith(follower.disk);

    assertThat(follower.warnings).anyMatch(text -> text.contains("damaged"));
    rig.assertAgreed(Rig.CSD);
    follower.restartWith(follower.disk);
    assertThat(follower.status().lastIndex()).isEqualTo(leader.status().lastIndex());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 12, 100, 5000})
  void aFlippedBitInASnapshotIsReportedAndMadeGoodFromPeers(int offset) {
    Orders.write(rig, leader, "kept", 400);
    follower.disk.flipBit("snapshot-csd", offset);
    follower.restartWith(follower.disk);

    assertThat(follower.warnings).anyMatch(text -> text.contains("snapshot-csd is damaged"));
    assertThat(follower.status().appliedIndex()).isZero();
    rig.assertAgreed(Rig.CSD);
  }

  @Test
  void theLogIsShortenedOnlyOnceASnapshotIsDurable() {
    follower.backgroundHeld = true;
    Orders.write(rig, leader, "kept", 400);
    rig.settled();
    follower.restartWith(follower.disk);

    assertThat(follower.disk.named("snapshot-")).isEmpty();
    assertThat(follower.status().lastIndex()).isEqualTo(leader.status().lastIndex());
  }

  @Test
  void aReplicaRestartsFromItsOwnSnapshotAndTheDiskStaysBounded() {
    for (int i = 0; i < 2_000; i++) {
      rig.commit(leader, Orders.open("same"));
    }
    rig.settled();
    assertThat(follower.disk.list()).hasSizeLessThan(10);
    follower.restartWith(follower.disk);

    rig.assertAgreed(Rig.CSD);
    assertThat(follower.notices).noneMatch(text -> text.contains("copying"));
  }

  @Test
  void anIdleLedgersUncommittedEntriesAndVoteOutliveCompactionWithoutBlockingIt()
      throws IOException {
    MemoryDisk disk = new MemoryDisk();
    EntryRun uncommitted = entries();
    try (Store store = open(disk, Rig.CSD, Rig.SELLER)) {
      ReplicaStore idle = store.of(Rig.SELLER);
      idle.takeSnapshotsOf(
          new ConfirmedBooks(() ->
              new LedgerImage(
                  new Ledger(Rig.ledger(Rig.SELLER)).freeze(), Lineage.NONE, uncommitted)));
      idle.save(new Vote(7, 2));
      idle.save(uncommitted, 0);
      for (int term = 0; term < 10_000; term++) {
        store.collect();
        store.of(Rig.CSD).save(new Vote(term, 0));
        store.sync();
        store.maintain();
      }
    }
    assertThat(disk.list()).hasSizeLessThan(10);

    try (Store store = open(disk, Rig.CSD, Rig.SELLER)) {
      assertThat(store.of(Rig.SELLER).vote()).isEqualTo(new Vote(7, 2));
      assertThat(store.of(Rig.SELLER).open().log().last()).isEqualTo(LAST);
    }
  }

  @Test
  void aRestartDoesNotCountOnABatchWhoseSyncFailed() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    disk.forgetful = true;
    try (Store store = open(disk, Rig.CSD)) {
      store.of(Rig.CSD).save(entries(), 0);
      disk.failing = true;
      assertThatThrownBy(store::sync).isInstanceOf(IOException.class);
      disk.failing = false;
    }

    try (Store restarted = open(disk, Rig.CSD);
        Store afterPowerCut = open(disk.backup(), Rig.CSD)) {
      assertThat(restarted.of(Rig.CSD).open().log().last())
          .isEqualTo(afterPowerCut.of(Rig.CSD).open().log().last());
    }
  }

  private static EntryRun entries() {
    return new EntryRun(
        Position.START,
        LongStream.rangeClosed(1, 5).mapToObj(i -> new Entry(1, i, EntryBody.blank())).toList());
  }

  @Test
  void aSpareWithBadPagesIsNotUsedAndThenTakenForDamage() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    disk.put("spare-0000000000000000", new byte[Rig.SMALL.segmentBytes()]);
    open(disk, Rig.CSD).close();

    try (Store store = open(disk, Rig.CSD)) {
      assertThat(store.of(Rig.CSD).isDoubted()).isFalse();
    }
  }

  @Test
  void aStartSyncsEachFileThatItFindsOnce() throws IOException {
    Orders.write(rig, leader, "kept", 400);
    MemoryDisk disk = follower.disk.backup();
    disk.named("spare-").forEach(disk::delete);
    int found = disk.list().size();
    open(disk, Rig.CSD).close();

    assertThat(disk.syncs)
        .as("with a spare, the newest segment's copy, and a new one")
        .isEqualTo(found + 3);
  }

  @Test
  void aDiskThatHoldsAnotherLedgerIsRefused() {
    assertThatThrownBy(() -> open(follower.disk, Rig.SELLER))
        .hasMessageContaining("holds csd, which is not configured");
  }

  @Test
  void aLogOfAnotherVersionIsRefusedAndNotTakenForDamage() {
    String name = follower.disk.named("wal-").getFirst();
    byte[] file = follower.disk.get(name);
    file[4] = 3;
    CRC32C crc = new CRC32C();
    crc.update(file, 0, 21);
    ByteBuffer.wrap(file).putInt(21, (int) crc.getValue());
    follower.disk.put(name, file);

    assertThatThrownBy(() -> open(follower.disk, Rig.CSD)).hasMessageContaining("version 3, not 2");
  }

  private Store open(MemoryDisk disk, LedgerName... ledgers) throws IOException {
    List<HostId> members = Rig.hosts(Rig.CSD, 3);
    List<ReplicaConfig> replicas =
        Stream.of(ledgers).map(name -> Rig.replica(Rig.ledger(name), members)).toList();
    Background atOnce =
        (work, completion) -> {
          work.run();
          completion.run();
        };
    Ports ports =
        new Ports(
            follower,
            (_, _) -> {},
            disk,
            _ -> new SplittableRandom(rig.random.nextLong()),
            atOnce,
            follower);
    Store store = new Store(new HostConfig(members.getFirst(), replicas, Rig.SMALL), ports);
    store.begin();
    return store;
  }
}
