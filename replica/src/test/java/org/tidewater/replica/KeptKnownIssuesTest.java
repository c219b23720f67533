package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.SELLER;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Revision;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.KeeperStatus.State;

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
  void aRestrictionFailsSafeThoughTheMarksAndTheParentsHaveLostItToo() throws IOException {
    List<Machine> group = rig.group(SELLER);
    rig.run(2_000);
    group.forEach(machine -> machine.keepsMark = true);
    restart(SELLER);
    group.forEach(machine -> machine.keepsMark = false);
    await(SELLER, State.COVERED);
    Map<Machine, MemoryDisk> restored = new HashMap<>();
    for (LedgerName ledger : ALL) {
      rig.group(ledger).forEach(machine -> restored.put(machine, new MemoryDisk()));
      restored.put(rig.group(ledger).getLast(), rig.backUp(ledger));
    }
    rig.commit(rig.leader(SELLER), new Command.RequireTotals(true, Revision.ANY));
    emptyKeeper();

    ALL.forEach(ledger -> rig.group(ledger).forEach(one -> one.restartWith(restored.get(one))));
    rig.run(5_000);
    ALL.forEach(ledger -> rig.leader(ledger).replica().rebuild());
    await(SELLER, State.COVERED);

    assertThat(rig.leader(SELLER).replica().inspect().closures().isDraining()).isTrue();
  }

  @Test
  @ExpectedToFail(value = "absent-referee-stops-writes", withExceptions = AssertionError.class)
  void aLedgerConfirmsWritesWhileItsKeeperAndItsRefereeAreOut() {
    rig.group(Rig.RESERVE).forEach(Machine::kill);
    keeper.stop();

    assertConfirmsAWrite(SELLER);
  }

  @Test
  @ExpectedToFail(value = "absent-referee-stops-writes", withExceptions = AssertionError.class)
  void aCoveredLedgerConfirmsWritesOnceItsKeeperHasRestarted() {
    rig.group(Rig.RESERVE).forEach(Machine::kill);
    keeper.stop();
    keeper.start();

    assertConfirmsAWrite(SELLER);
  }

  private void assertConfirmsAWrite(LedgerName ledger) {
    rig.run(10_000);
    assertThat(rig.submit(rig.leader(ledger), Orders.open("served"))).isInstanceOf(Answer.Ok.class);
  }

  @Test
  @ExpectedToFail(value = "absent-referee-stops-writes", withExceptions = AssertionError.class)
  void aLedgerWithOneParentConfirmsWritesOnceItsKeeperIsBack() {
    keeper.stop();
    await(Rig.CSD, State.UNCOVERED);
    rig.group(Rig.RESERVE).forEach(Machine::kill);
    keeper.start();

    assertConfirmsAWrite(Rig.CSD);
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
