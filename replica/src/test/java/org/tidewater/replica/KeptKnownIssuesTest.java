package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.SELLER;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.AccountPath;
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
  @ExpectedToFail(value = "right-disks-return-to-halt", withExceptions = AssertionError.class)
  void twoRightDisksServeBesideOneThatHasHalted() {
    haltAndPutTwoDisksBack(SELLER);

    await(SELLER, State.COVERED);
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
