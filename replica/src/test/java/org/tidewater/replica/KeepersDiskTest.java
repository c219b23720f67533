package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.SELLER;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.answer.KeeperStatus.State;

/** A keeper acknowledges only what is on its disk. */
class KeepersDiskTest extends KeptNetwork {
  @Test
  void aWriteWaitsForASlowSyncAndTheLedgerStaysCovered() {
    keeper.vault.heldBack = new ArrayList<>();
    List<Answer<?>> answers = new ArrayList<>();
    rig.leader(SELLER).replica().submit(List.of(Orders.open("slow")), answers::add);
    rig.run(450);
    assertThat(answers).isEmpty();

    keeper.vault.heldBack.forEach(Runnable::run);
    keeper.vault.heldBack = null;
    rig.run(100);

    assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
    assertThat(status(SELLER).state()).isEqualTo(State.COVERED);
  }

  @Test
  void aKeeperWhoseSyncsStaySlowIsGivenUpUntilItIsPromptAgain() {
    keeper.vault.heldBack = new ArrayList<>();
    for (int write = 0; write < 200; write++) {
      rig.leader(SELLER).replica().submit(List.of(Orders.open("slow" + write)), _ -> {});
      rig.run(10);
      if (write % 18 == 0) {
        keeper.vault.heldBack.forEach(Runnable::run);
        keeper.vault.heldBack.clear();
      }
    }

    assertThat(status(SELLER))
        .isEqualTo(new KeeperStatus(State.UNCOVERED, 0, Obstacle.KEEPER_SLOW));

    keeper.vault.heldBack.forEach(Runnable::run);
    keeper.vault.heldBack = null;
    await(SELLER, State.COVERED);
  }

  @Test
  void aKeeperThatIsNoSlowerThanTheFollowersIsKept() {
    rig.latencyMillis = 150;
    rig.run(10_000);
    await(SELLER, State.COVERED);
    rig.leader(SELLER).warnings.clear();

    for (int write = 0; write < 10; write++) {
      keeper.unanswered.add(SELLER);
      rig.leader(SELLER).replica().submit(List.of(Orders.open("slow" + write)), _ -> {});
      rig.run(350);
      assertThat(status(SELLER).obstacle()).isNull();
      keeper.unanswered.clear();
      rig.run(650);
    }

    assertThat(rig.leader(SELLER).warnings).noneMatch(text -> text.contains("without its keeper"));
  }

  @Test
  void aRunThatIsSlowToOpenIsNotReplacedByAnother() {
    keeper.kill();
    open(SELLER, "uncovered");
    keeper.opened.clear();
    keeper.vault.heldBack = new ArrayList<>();
    keeper.start();

    rig.run(6_000);

    assertThat(keeper.opened.get(SELLER)).hasSize(1);
    keeper.vault.heldBack.forEach(Runnable::run);
    keeper.vault.heldBack = null;
    await(SELLER, State.COVERED);
  }

  @Test
  void aKeeperWhoseDiskHangsIsGivenUp() {
    keeper.vault.heldBack = new ArrayList<>();
    long sinceMillis = rig.nowMillis;

    open(SELLER, "meanwhile");

    // Its referee has the same keeper, and must give it up in turn.
    assertThat(rig.nowMillis - sinceMillis).isLessThan(2 * 750);
    assertThat(status(SELLER).state()).isEqualTo(State.UNCOVERED);
  }

  @Test
  void oneThatCrashesAsEveryDiskIsLostStillHasAllThatWasConfirmed() {
    open(SELLER, "first");
    open(SELLER, "last");
    keeper.kill();
    keeper.vault.of(SELLER, "log").forEach(List::clear);
    keeper.start();
    wipe(SELLER);

    await(SELLER, State.HALTED);

    assertThat(rig.leader(SELLER).replica().inspect().accounts(null, null, 9))
        .map(AccountPath::value)
        .contains("first", "last");
  }
}
