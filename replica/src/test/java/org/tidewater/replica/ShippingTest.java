package org.tidewater.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.audit.Export;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.StoreStatus;
import org.tidewater.replica.answer.StoreStatus.Trouble;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.config.StoreConfig;
import org.tidewater.replica.port.Bucket;
import org.tidewater.replica.port.Sealer;
import org.tidewater.replica.seal.LedgerKey;

/** Old postings move to an object store, which may be out or wrong. */
class ShippingTest {
  private static final int POSTINGS = 600;
  private static final Limits SMALL_PAGES =
      Limits.DEFAULT.withHistory(Limits.DEFAULT.postingsMillis(), 256);

  private Rig rig = Rig.keptNetwork(1, SMALL_PAGES);
  private List<Machine> group = rig.group(Rig.CSD);
  private final MemoryBucket bucket = new MemoryBucket();

  private static final class MemoryBucket implements Bucket {
    final NavigableMap<String, byte[]> objects = new TreeMap<>();
    boolean out;
    boolean abandoned;
    boolean spoils;

    @Override
    public void put(String name, byte[] bytes) throws IOException {
      var _ = get(name, 0, 0);
      objects.put(
          name,
          spoils && name.startsWith("postings") ? Arrays.copyOf(bytes, bytes.length - 1) : bytes);
    }

    @Override
    public byte[] get(String name, long offset, int length) throws IOException {
      if (abandoned) {
        throw new InterruptedIOException();
      } else if (out) {
        throw new IOException("it is out");
      }
      byte[] all = objects.getOrDefault(name, new byte[0]);
      return Arrays.copyOfRange(
          all, (int) Math.min(offset, all.length), (int) Math.min(offset + length, all.length));
    }
  }

  @Test
  void shippedPostingsLeaveEveryDiskAndAreStillAudited() {
    writeAndShip();

    for (Machine machine : group) {
      assertThat(machine.disk.named("postings-")).hasSizeLessThan(3);
      assertThat(machine.replica().objectStore().storedBytes()).isPositive();
    }
    assertAudited();
    assertThat(bucket.objects.values())
        .noneMatch(bytes -> new String(bytes, ISO_8859_1).contains("kept"));
  }

  @Test
  void aReaderFollowsPostingsThatMoveAfterItBegan() {
    bucket.out = true;
    connect(1);
    write();
    Export begun = rig.leader(Rig.CSD).replica().inspect().export();

    bucket.out = false;
    rig.run(30_000);

    assertThat(rig.leader(Rig.CSD).disk.named("postings-")).hasSizeLessThan(3);
    assertThat(begun).hasSameSizeAs(rig.leader(Rig.CSD).replica().inspect().export());
  }

  @Test
  void aBaseKeepsItsPagesUntilTheKeeperHasIt() {
    bucket.out = true;
    connect(1);
    write();
    rig.keeper.kill();
    rig.keeper.takesNoParts = true;
    rig.keeper.start();
    rig.run(5_000);
    Machine leader = rig.leader(Rig.CSD);
    List<String> named = leader.disk.named("postings-");

    bucket.out = false;
    rig.run(30_000);
    assertThat(leader.disk.named("postings-")).containsAll(named);

    rig.keeper.takesNoParts = false;
    rig.runUntil(() -> leader.replica().keeper().state() == KeeperStatus.State.COVERED);
    Orders.write(rig, leader, "more", POSTINGS);
    rig.run(30_000);
    assertThat(leader.disk.named("postings-")).hasSizeLessThan(3);
  }

  @Test
  void aReaderThatGivesUpSaysNothingOfTheStore() {
    writeAndShip();
    bucket.abandoned = true;
    assertThatThrownBy(() -> HistoryOnDiskTest.audit(rig.leader(Rig.CSD)))
        .isInstanceOf(PageLostException.class);

    assertThat(troubles()).doesNotContain(Trouble.STORE_UNREACHABLE);
  }

  @Test
  void theAlarmStandsUntilEveryBadObjectIsPutBack() {
    writeAndShip();
    var first = bucket.objects.pollFirstEntry();
    var second = bucket.objects.pollFirstEntry();
    var pages = rig.leader(Rig.CSD).replica().inspect().postings().tape().pages();
    for (long page : List.of(0L, 16L)) {
      assertThatThrownBy(() -> pages.apply(page)).isInstanceOf(PageLostException.class);
    }

    bucket.objects.put(second.getKey(), second.getValue());
    rig.run(10_000);
    assertThat(troubles()).contains(Trouble.STORE_DAMAGED);
    bucket.objects.put(first.getKey(), first.getValue());
    rig.run(10_000);
    assertThat(troubles()).doesNotContain(Trouble.STORE_DAMAGED);
  }

  @Test
  void anIdleLedgerNeedsNoObjectThatIsPastItsKeepingTime() {
    int keepMillis = 100_000;
    rig = Rig.keptNetwork(1, Limits.DEFAULT.withHistory(keepMillis, 256));
    group = rig.group(Rig.CSD);
    writeAndShip();
    assertThat(status().storedBytes()).isPositive();

    rig.run(keepMillis);
    bucket.objects.clear();

    assertThat(HistoryOnDiskTest.audit(rig.leader(Rig.CSD)).findings().failed()).isEmpty();
  }

  @Test
  void historyThatIsWithinItsBudgetStays() {
    connect(1 << 30);
    write();

    assertThat(bucket.objects.keySet()).isNotEmpty().allMatch(name -> name.startsWith("probe"));
    assertThat(troubles()).isEmpty();
  }

  @Test
  void anEmptyDiskAndAWipedGroupNeedNoShippedPageToServe() {
    writeAndShip();
    Orders.write(rig, rig.leader(Rig.CSD), "more", POSTINGS);
    bucket.out = true;
    for (List<Machine> wiped : List.of(group.subList(0, 1), group)) {
      wiped.forEach(machine -> machine.restartWith(new MemoryDisk()));
      rig.run(15_000);
      assertThat(group)
          .allMatch(machine -> machine.status().isCaughtUp() && !machine.replica().lacksHistory());
    }
    bucket.out = false;

    assertThat(HistoryOnDiskTest.audit(group.getFirst()).postings()).isEqualTo(2 * POSTINGS);
  }

  @ParameterizedTest
  @EnumSource(names = {"STORE_UNREACHABLE", "STORE_DAMAGED"})
  void aStoreThatFailsStopsNoWorkAndIsTrustedWithNothing(Trouble trouble) {
    bucket.out = trouble == Trouble.STORE_UNREACHABLE;
    bucket.spoils = true;
    connect(1);
    write();
    assertThat(troubles()).containsOnly(trouble, Trouble.HISTORY_OVER_BUDGET);
    assertThat(status().storedBytes()).isZero();
    assertThat(status().lagBytes()).isPositive();
    assertAudited();

    bucket.out = false;
    bucket.spoils = false;
    rig.run(20_000);

    assertThat(troubles()).doesNotContain(trouble);
    assertThat(status().lagBytes()).isZero();
    assertAudited();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "another", "gone"})
  void wrongBytesAreCaughtUntilTheObjectIsPutBack(String fault) {
    writeAndShip();
    String name = bucket.objects.firstKey();
    byte[] sound = bucket.objects.get(name).clone();
    switch (fault) {
      case "flipped" -> bucket.objects.get(name)[1_000] ^= 1;
      case "another" -> bucket.objects.put(name, bucket.objects.higherEntry(name).getValue());
      default -> bucket.objects.remove(name);
    }

    assertThatThrownBy(() -> HistoryOnDiskTest.audit(rig.leader(Rig.CSD)))
        .isInstanceOf(PageLostException.class);
    rig.run(10_000);
    assertThat(troubles()).contains(Trouble.STORE_DAMAGED);

    bucket.objects.put(name, sound);
    rig.run(10_000);
    assertThat(troubles()).doesNotContain(Trouble.STORE_DAMAGED);
    assertAudited();
  }

  @Test
  void anEmptiedBucketIsNoticedThoughNobodyReads() {
    writeAndShip();
    bucket.objects.clear();

    rig.run(65_000);

    assertThat(troubles()).contains(Trouble.STORE_DAMAGED);
  }

  @Test
  void aReplicaThatHasLostItsSettingsSaysSo() {
    Machine machine = group.getFirst();
    HostConfig bare = machine.config;
    writeAndShip();

    machine.config = bare;
    machine.restartWith(machine.disk);

    assertThat(machine.replica().objectStore().troubles()).containsOnly(Trouble.STORE_UNREACHABLE);
  }

  private void connect(long budgetBytes) {
    rig.runUntil(
        () -> rig.leader(Rig.CSD).replica().keeper().state() == KeeperStatus.State.COVERED);
    Sealer sealer = LedgerKey.draw(rig.random).sealer(LedgerKey.Use.STORE, rig.random);
    for (Machine machine : group) {
      HostConfig bare = machine.config;
      ReplicaConfig shipping =
          bare.replicas().getFirst().shippingTo(new StoreConfig(bucket, sealer, budgetBytes));
      machine.config = new HostConfig(bare.id(), List.of(shipping), bare.tuning());
      machine.restartWith(machine.disk);
      rig.run(3_000);
    }
  }

  private void write() {
    Orders.write(rig, rig.leader(Rig.CSD), "kept", POSTINGS);
    rig.run(20_000);
  }

  private void writeAndShip() {
    connect(1);
    write();
    assertThat(status().lagBytes()).isZero();
  }

  private StoreStatus status() {
    return rig.leader(Rig.CSD).replica().objectStore();
  }

  private Set<Trouble> troubles() {
    return status().troubles();
  }

  private void assertAudited() {
    rig.assertAgreed(Rig.CSD);
    group.forEach(
        machine -> assertThat(HistoryOnDiskTest.audit(machine).postings()).isEqualTo(POSTINGS));
  }
}
