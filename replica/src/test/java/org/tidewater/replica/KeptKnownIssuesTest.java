package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.SELLER;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;

/** As {@link KnownIssuesTest}, for ledgers that have a keeper. */
class KeptKnownIssuesTest extends KeptNetwork {
  private void assertNoReadLacksIt() {
    rig.run(10_000);
    Answer<Boolean> found =
        rig.read(
            rig.leader(SELLER),
            books -> books.accounts(null, null, 9).contains(new AccountPath("confirmed")));
    assertThat(found).isNotEqualTo(new Answer.Ok<>(false));
  }

  @Test
  @ExpectedToFail(value = "old-directories-unnoticed", withExceptions = AssertionError.class)
  void aRollbackOfEveryMachineInTheNetworkIsNoticed() {
    keeper.kill();
    ALL.forEach(ledger -> await(ledger, State.UNCOVERED));
    List<Machine> machines = ALL.stream().flatMap(ledger -> rig.group(ledger).stream()).toList();
    List<MemoryDisk> old = machines.stream().map(machine -> machine.disk.backup()).toList();
    open(SELLER, "confirmed");
    machines.forEach(machine -> machine.restartWith(old.get(machines.indexOf(machine))));

    assertNoReadLacksIt();
  }

  @Test
  @ExpectedToFail(value = "restart-needs-parents", withExceptions = AssertionError.class)
  void aNewLedgerWithAKeeperServesBeforeItsRefereeHasAnswered() {
    Rig alone = new Rig(1, 3, Rig.SMALL, SELLER).startAnewWithKeeper(true);
    alone.run(10_000);

    assertThat(alone.submit(alone.leader(SELLER), Orders.open("served")))
        .isInstanceOf(Answer.Ok.class);
  }

  @Test
  @ExpectedToFail(value = "right-disks-return-to-halt", withExceptions = AssertionError.class)
  void aRightDiskThatIsPutBackAloneDoesNotTakeOverAHalt() {
    List<Machine> group = rig.group(SELLER);
    open(SELLER, "confirmed");
    rig.run(500);
    keeper.kill();
    keeper.start();
    List<MemoryDisk> right = group.stream().map(machine -> machine.disk).toList();
    wipe(SELLER);
    await(SELLER, State.HALTED);

    for (Machine machine : group) {
      machine.restartWith(right.get(group.indexOf(machine)));
      rig.run(3_000);
    }

    assertThat(status(SELLER).state()).isEqualTo(State.COVERED);
  }

  @Test
  @ExpectedToFail(value = "restart-needs-parents", withExceptions = AssertionError.class)
  void aLedgerWithOneParentConfirmsWritesOnceItsKeeperIsBack() {
    keeper.stop();
    await(Rig.CSD, State.UNCOVERED);
    rig.group(Rig.RESERVE).forEach(Machine::kill);
    keeper.start();
    rig.run(10_000);

    assertThat(rig.submit(rig.leader(Rig.CSD), Orders.open("served")))
        .isInstanceOf(Answer.Ok.class);
  }

  /** Replicas that place no bookmarks stand in for 0.4.0. */
  @Test
  @ExpectedToFail(value = "upgrade-after-old-rebuild-halts", withExceptions = AssertionError.class)
  void aLossThatTheEarlierReleaseAcceptedDoesNotHaltTheNextUpgrade() {
    List<Machine> group = rig.group(SELLER);
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "given-up");
    rig.leader(SELLER).kill();
    rig.run(8_000);
    keeper.kill();
    keeper.vault.files.clear();
    keeper.start();
    for (Machine machine : group) {
      ReplicaConfig earlier = machine.config.replicas().getFirst().bookmarkedWith(null);
      machine.config = new HostConfig(machine.config.id(), List.of(earlier), Rig.SMALL);
    }
    rollBack.run();
    await(SELLER, State.HALTED);
    rig.runUntil(() -> rig.leader(SELLER).replica().acceptLoss());
    open(SELLER, "since");

    group.forEach(machine -> machine.placeBookmarks("seller"));
    restart(SELLER);
    rig.run(5_000);

    assertThat(status(SELLER).state()).isEqualTo(State.COVERED);
  }

  @Test
  @ExpectedToFail(
      value = "old-disks-take-grant-from-right-ones",
      withExceptions = AssertionError.class)
  void rightDisksServeAfterOldOnesHaveBeenGrantedATurn() {
    Runnable rollBack = coverSellerWithNoGrant();
    List<Machine> group = rig.group(SELLER);
    List<MemoryDisk> right = group.stream().map(machine -> machine.disk).toList();
    keeper.cutOff.add(SELLER);
    rollBack.run();
    rig.drop = frame -> group.contains(frame.from()) && frame.to().ledger().equals(Rig.CSD);
    rig.run(10_000);

    group.forEach(machine -> machine.restartWith(right.get(group.indexOf(machine))));
    keeper.cutOff.clear();
    rig.drop = _ -> false;

    assertHas(SELLER, "confirmed");
  }
}
