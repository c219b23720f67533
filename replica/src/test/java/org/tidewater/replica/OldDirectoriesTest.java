package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.ReplicaStatus.Phase;
import org.tidewater.replica.wire.Frame;

/** Data directories go back past work that moved no link, and the processes' marks do not. */
class OldDirectoriesTest {
  private final Rig rig = Orders.funded(Rig.network(1));
  private final List<Machine> group = rig.group(Rig.SELLER);
  private final List<MemoryDisk> old;

  OldDirectoriesTest() {
    group.forEach(machine -> machine.keepsMark = true);
    rig.run(5_000);
    old = group.stream().map(machine -> machine.disk.backup()).toList();
  }

  @Test
  void noClientIsServedThroughAnyRestartUntilAnOperatorGivesTheWorkUp() {
    work();
    restart(this::oldDisk);
    assertWithheld();
    restart(machine -> machine.disk);
    assertWithheld();

    assertThat(group).noneMatch(machine -> machine.replica().vouchForDisk());
    giveUp();
    assertServes();
    assertThat(rig.leader(Rig.SELLER).replica().inspect().health(rig.wallMillis()).alarms())
        .containsKey(Alarm.RESTORED);
    restart(machine -> machine.disk);
    assertServes();
  }

  @Test
  void puttingTheRightOnesBackLosesNothing() {
    work();
    List<MemoryDisk> right = group.stream().map(machine -> machine.disk).toList();
    restart(this::oldDisk);
    assertWithheld();

    restart(machine -> right.get(group.indexOf(machine)));

    assertServes();
    assertThat(rig.leader(Rig.SELLER).replica().inspect().accounts(null, null, 9))
        .anyMatch(path -> path.value().equals("local"));
  }

  @Test
  void oneOldDirectoryIsOnlyBroughtUpToDate() {
    work();
    restart(machine -> machine.equals(group.getFirst()) ? oldDisk(machine) : machine.disk);

    assertServes();
  }

  @Test
  void thoseThatLackOnlyElectionsAreServedFrom() {
    restart(machine -> machine.disk);
    restart(this::oldDisk);

    assertServes();
  }

  @Test
  void theyLogNothingAndTellNoNeighbourAnythingWhateverFallsDue() {
    Orders.expectInVain(rig, Rig.SELLER, "due", 20_000);
    rig.run(2_000);
    List<MemoryDisk> withATimer = group.stream().map(machine -> machine.disk.backup()).toList();
    long lastIndex = rig.leader(Rig.SELLER).status().lastIndex();
    work();
    long sinceMillis = rig.nowMillis;
    restart(machine -> withATimer.get(group.indexOf(machine)));
    rig.group(Rig.CSD).forEach(machine -> machine.restartWith(machine.disk));
    rig.run(30_000);

    assertThat(group).allMatch(machine -> machine.status().lastIndex() <= lastIndex);
    assertThat(rig.sentSince(sinceMillis))
        .filteredOn(frame -> group.contains(frame.from()))
        .allMatch(frame -> frame.is(Frame.Hello.class));
  }

  @Test
  void aReplicaThatWasDownDuringTheWorkLearnsOfItFromItsPeers() {
    group.getFirst().kill();
    work();
    restart(this::oldDisk);
    assertWithheld();

    assertThat(group.getFirst().replica().acceptLoss()).isTrue();
    rig.run(5_000);
    assertThat(rig.findLeader(Rig.SELLER)).isNull();
  }

  @Test
  void replicasThatLoseEachOtherWhileTheParentsAreAwayStillServeNobody() {
    Orders.trade(rig, "trade");
    Orders.awaitStatus(rig, Rig.SELLER, "trade", Status.SETTLED);
    Predicate<Rig.Sent> parentsAway = frame -> !frame.from().ledger().equals(frame.to().ledger());
    rig.drop = parentsAway;
    restart(this::oldDisk);

    rig.drop = _ -> true;
    rig.run(4_000);
    rig.drop = parentsAway.or(frame -> frame.touches(group.getFirst()));
    rig.run(3_000);
    rig.drop = parentsAway;
    rig.run(15_000);

    assertWithheld();
  }

  @Test
  void emptyDisksAreNoticedToo() {
    work();
    restart(_ -> new MemoryDisk());

    assertWithheld();
  }

  @Test
  void oneRightDirectoryIsEnough() {
    work();
    Machine last = group.getLast();
    MemoryDisk right = last.disk;
    restart(this::oldDisk);
    assertWithheld();

    last.restartWith(right);
    rig.settled();

    assertServes();
    assertThat(rig.leader(Rig.SELLER).replica().inspect().accounts(null, null, 9))
        .anyMatch(path -> path.value().equals("local"));
  }

  @Test
  void damageToBothHoldersIsNoticedAndGivingUpKeepsTheBestLog() {
    for (int i = 0; i < 40; i++) {
      rig.commit(rig.leader(Rig.SELLER), Orders.open("main"));
    }
    Machine behind = rig.settled().followers(Rig.SELLER).getLast();
    rig.run(2_000);
    behind.kill();
    work();
    List<Machine> holders = group.stream().filter(machine -> !machine.equals(behind)).toList();
    holders.forEach(Machine::cutPower);
    holders.forEach(machine -> machine.disk.named("wal-").forEach(machine.disk::delete));
    restart(machine -> machine.disk);
    assertWithheld();

    holders.forEach(machine -> assertThat(machine.replica().acceptLoss()).isTrue());
    rig.settled().run(1_000);
    assertServes();
    assertThat(Orders.has(rig.leader(Rig.SELLER).replica().inspect(), "shares")).isTrue();
    restart(machine -> machine.disk);
    assertServes();
  }

  @Test
  void aRestoreGoesOnAndTheDisksThatItReplacedAreThenOld() throws IOException {
    MemoryDisk restored = rig.backUp(Rig.SELLER);
    work();
    restart(machine -> machine.disk);
    restart(machine -> machine.disk);
    List<MemoryDisk> replaced = group.stream().map(machine -> machine.disk).toList();

    restart(machine -> machine.equals(group.getLast()) ? restored : new MemoryDisk());
    assertThat(rig.leader(Rig.SELLER).replica().inspect().isFrozen()).isFalse();
    restart(machine -> machine.disk);
    assertServes();

    restart(machine -> replaced.get(group.indexOf(machine)));
    assertWithheld();
  }

  @Test
  void aDiskFromTheHistoryThatWasGivenUpIsNeverSplicedIn() {
    restart(machine -> machine.disk);
    for (int i = 0; i < 12; i++) {
      rig.commit(rig.leader(Rig.SELLER), Orders.open("given-up" + i));
    }
    Machine returner = rig.leader(Rig.SELLER);
    MemoryDisk former = returner.disk;
    restart(this::oldDisk);
    giveUp();
    work();

    restart(machine -> machine.equals(returner) ? former : machine.disk);

    assertThat(returner.status().phase()).isEqualTo(Phase.DIVERGED);
    assertThat(rig.leader(Rig.SELLER).replica().inspect().accounts(null, null, 99))
        .anyMatch(path -> path.value().equals("local"))
        .noneMatch(path -> path.value().startsWith("given-up"));
  }

  @Test
  void aRestoreThatIsBehindGivesNothingUp() throws IOException {
    MemoryDisk restored = rig.backUp(Rig.SELLER);
    Orders.trade(rig, "trade");
    Orders.awaitStatus(rig, Rig.SELLER, "trade", Status.SETTLED);
    rig.run(5_000);
    List<MemoryDisk> traded = group.stream().map(machine -> machine.disk.backup()).toList();
    work();
    List<MemoryDisk> right = group.stream().map(machine -> machine.disk).toList();
    restart(machine -> machine.equals(group.getLast()) ? restored : new MemoryDisk());
    assertThat(rig.leader(Rig.SELLER).replica().inspect().isFrozen()).isTrue();

    restart(machine -> traded.get(group.indexOf(machine)));
    assertWithheld();
    restart(machine -> right.get(group.indexOf(machine)));
    assertServes();
  }

  @Test
  void aMarkFromBeforeARestoreStopsNothingAfterIt() throws IOException {
    MemoryDisk restored = rig.backUp(Rig.SELLER);
    restart(machine -> machine.disk);
    restart(machine -> machine.disk);
    work();
    Machine crashed = group.getFirst();
    rig.drop = frame -> frame.touches(crashed) && !frame.is(Frame.Hello.class);
    restart(machine -> machine.equals(group.getLast()) ? restored : new MemoryDisk());
    rig.commit(rig.leader(Rig.SELLER), Orders.open("since"));
    rig.drop = _ -> false;

    restart(machine -> machine.disk);

    assertServes();
  }

  @Test
  void anOutcomeThatATimerBroughtIsMarkedToo() {
    Orders.expectInVain(rig, Rig.SELLER, "due", 20_000);
    rig.run(2_000);
    List<MemoryDisk> open = group.stream().map(machine -> machine.disk.backup()).toList();
    Orders.awaitStatus(rig, Rig.SELLER, "due", Status.EXPIRED);

    restart(machine -> open.get(group.indexOf(machine)));

    assertWithheld();
  }

  private void giveUp() {
    assertThat(group).allMatch(machine -> machine.replica().acceptLoss());
    rig.settled().run(1_000);
  }

  private void work() {
    rig.commit(rig.leader(Rig.SELLER), Orders.open("local"));
    rig.run(2_000);
  }

  private MemoryDisk oldDisk(Machine machine) {
    return old.get(group.indexOf(machine));
  }

  private void restart(Function<Machine, MemoryDisk> disk) {
    group.forEach(Machine::cutPower);
    group.forEach(machine -> machine.restartWith(disk.apply(machine)));
    rig.run(10_000);
  }

  private void assertWithheld() {
    for (Machine machine : group) {
      assertThat(rig.read(machine, _ -> 0)).isEqualTo(Rig.failed(Failure.WITHHELD));
      assertThat(rig.submit(machine, Orders.open("a"))).isEqualTo(Rig.failed(Failure.WITHHELD));
      assertThat(machine.status().isCaughtUp()).isFalse();
      assertThat(machine.warnings).anyMatch(text -> text.contains("disks are old"));
    }
  }

  private void assertServes() {
    group.forEach(machine -> rig.commit(machine, Orders.open("later")));
  }
}
