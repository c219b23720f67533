package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.RESERVE;
import static org.tidewater.replica.Rig.SELLER;

import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.wire.PeerMessage;

/** What a start finds out stays with the disks that it is true of, and with no others. */
class LostDisksTest extends KeptNetwork {
  private final List<Machine> group = rig.group(SELLER);

  private void crashKeeper() {
    rig.run(500);
    keeper.kill();
    keeper.start();
  }

  private void loseAllButALaggingFollower(LedgerName ledger, Runnable meanwhile) {
    Machine survivor = rig.followers(ledger).getLast();
    survivor.paused = true;
    open(ledger, "confirmed");
    meanwhile.run();
    rig.group(ledger).stream()
        .filter(machine -> !machine.equals(survivor))
        .forEach(machine -> machine.restartWith(new MemoryDisk()));
    survivor.paused = false;
  }

  @Test
  void aSurvivorDoesNotMakeABrokenRunWhole() {
    loseAllButALaggingFollower(SELLER, this::crashKeeper);

    rig.runUntil(() -> status(SELLER).obstacle() == Obstacle.BROKEN_RUN);
    assertServesNobody(SELLER);
  }

  @Test
  void norDoesItStandInForTheRefereeThatTheCashRootLacks() {
    loseAllButALaggingFollower(RESERVE, () -> rig.run(500));

    rig.runUntil(() -> status(RESERVE).obstacle() == Obstacle.NO_REFEREE);
  }

  @Test
  void noRestartMakesReplicasForgetThatTheirRunWasBroken() {
    open(SELLER, "confirmed");
    crashKeeper();
    for (int millis = 0; millis < 120; millis += 3) {
      wipe(SELLER);
      rig.run(millis);
      restart(SELLER);
      rig.runUntil(() -> status(SELLER).obstacle() == Obstacle.BROKEN_RUN);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"seller", "reserve"})
  void theLastDisksServeAgainAfterEmptyOnesHaveHalted(String name) {
    LedgerName ledger = new LedgerName(name);
    List<Machine> machines = rig.group(ledger);
    open(ledger, "confirmed");
    crashKeeper();
    List<MemoryDisk> last = machines.stream().map(machine -> machine.disk).toList();
    wipe(ledger);
    await(ledger, State.HALTED);

    machines.forEach(machine -> machine.restartWith(last.get(machines.indexOf(machine))));

    assertHas(ledger, "confirmed");
  }

  @Test
  void twoRightDisksServeBesideOneThatHasHalted() {
    Machine halted = haltAndPutTwoDisksBack(SELLER);

    await(SELLER, State.COVERED);
    assertReads(SELLER, "confirmed");
    assertThat(halted.replica().fitness()).isEqualTo(Fitness.DIVERGED);
  }

  @Test
  void rightDisksServeThoughTheyReplaceOldOnesOneAtATime() {
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "confirmed");
    rig.run(6_000);
    List<MemoryDisk> right = group.stream().map(machine -> machine.disk).toList();
    keeper.kill();
    keeper.vault.files.clear();
    keeper.start();
    rollBack.run();
    await(SELLER, State.HALTED);
    rig.settled();

    for (Machine machine : group) {
      machine.restartWith(right.get(group.indexOf(machine)));
      rig.run(3_000);
    }

    assertHas(SELLER, "confirmed");
  }

  @Test
  void oldDisksThatOutnumberAHaltedOneHaltInTheirTurn() {
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "early");
    rig.run(6_000);
    List<MemoryDisk> old = group.stream().map(machine -> machine.disk.backup()).toList();
    open(SELLER, "confirmed");
    keeper.kill();
    keeper.vault.files.clear();
    keeper.start();
    rollBack.run();
    await(SELLER, State.HALTED);
    rig.settled();

    group.subList(0, 2).forEach(one -> one.restartWith(old.get(group.indexOf(one))));
    rig.run(8_000);

    await(SELLER, State.HALTED);
    assertServesNobody(SELLER);
  }

  @Test
  void rightDisksThatHaveMetAHaltedOneServeOnceThatIsEmptied() {
    Machine halted = haltAndPutTwoDisksBack(SELLER);

    group.forEach(one -> one.restartWith(one.equals(halted) ? new MemoryDisk() : one.disk));

    assertHas(SELLER, "confirmed");
  }

  @Test
  void aVouchForEmptyDisksIsRefusedAndTheyLoadOnceTheKeeperIsBack() {
    open(SELLER, "confirmed");
    keeper.stop();
    group.forEach(machine -> machine.keepsMark = true);
    wipe(SELLER);
    rig.run(3_000);

    assertThat(group).noneMatch(machine -> machine.replica().vouchForDisk());
    keeper.start();
    assertHas(SELLER, "confirmed");
  }

  @Test
  void disksThatAreKnownToBeOldGoOnAskingAKeeperThatHadTheWrongDisk() {
    open(SELLER, "confirmed");
    keeper.stop();
    var right = new TreeMap<>(keeper.vault.files);
    keeper.vault.files.clear();
    keeper.start();
    group.forEach(machine -> machine.keepsMark = true);
    wipe(SELLER);
    rig.runUntil(
        () -> group.stream().allMatch(one -> one.replica().fitness() == Fitness.DISKS_OLD));

    keeper.stop();
    keeper.vault.files.clear();
    keeper.vault.files.putAll(right);
    keeper.start();

    assertHas(SELLER, "confirmed");
  }

  @Test
  void aRunThatOneReplicaHasLoadedIsWholeToThoseThatLastFoundItDamaged() {
    open(SELLER, "confirmed");
    rig.run(500);
    byte[] part = keeper.vault.of(SELLER, "base").getLast().getLast();
    part[part.length - 1] ^= 1;
    wipe(SELLER);
    rig.runUntil(() ->
        group.stream().allMatch(one -> one.replica().keeper().obstacle() == Obstacle.DAMAGED_RUN));

    part[part.length - 1] ^= 1;
    group.getFirst().restartWith(group.getFirst().disk);

    assertHas(SELLER, "confirmed");
  }

  @Test
  void machinesThatGoBackWithTheirKeeperHalt() {
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "confirmed");
    rig.run(5_500);
    keeper.kill();
    keeper.vault.files.clear();
    keeper.start();
    rollBack.run();

    rig.runUntil(() -> status(SELLER).obstacle() == Obstacle.OUTDATED);
    assertServesNobody(SELLER);
  }

  @Test
  void aBackupOfCoveredBooksIsRestoredWithItsPrecautions() throws IOException {
    MemoryDisk backup = rig.backUp(SELLER);
    open(SELLER, "lost");

    group.forEach(one -> one.restartWith(one.equals(group.getLast()) ? backup : new MemoryDisk()));

    assertTookPrecautions();
  }

  /** A start replays the blank entries of earlier elections, which are past every mark. */
  @Test
  void anAcceptedLossBringsItsPrecautionsThoughEveryLeaderDiesAsItIsElected() {
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "given-up");
    group.forEach(machine -> machine.keepsMark = true);
    keeper.kill();
    keeper.vault.files.clear();
    keeper.start();
    rollBack.run();
    rig.run(3_000);
    assertThat(group).allMatch(machine -> machine.replica().acceptLoss());

    rig.drop =
        frame ->
            group.contains(frame.from())
                && frame.peerMessage() instanceof PeerMessage.Append append
                && append.run().entries().stream().anyMatch(entry -> entry.body().length > 0);
    for (int election = 0; election < 3; election++) {
      group.forEach(machine -> machine.notices.clear());
      rig.runUntil(() -> group.stream().anyMatch(LostDisksTest::wasElected));
      rig.run(300);
      group.stream()
          .filter(LostDisksTest::wasElected)
          .forEach(one -> one.restartWith(new MemoryDisk()));
    }
    restart(SELLER);
    rig.drop = _ -> false;

    assertTookPrecautions();
  }

  private static boolean wasElected(Machine machine) {
    return machine.notices.stream().anyMatch(text -> text.contains("leads in term"));
  }

  private void assertTookPrecautions() {
    await(SELLER, State.COVERED);
    assertThat(rig.leader(SELLER).replica().inspect().health(rig.wallMillis()).alarms())
        .containsKey(Alarm.RESTORED);
  }
}
