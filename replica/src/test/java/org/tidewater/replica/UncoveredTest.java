package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.CSD;
import static org.tidewater.replica.Rig.RESERVE;
import static org.tidewater.replica.Rig.SELLER;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;

/** Machines that go back while the keeper is out never serve without what a client was told. */
class UncoveredTest extends KeptNetwork {
  /** The cash root's watermarks would give its old disks away, had they arrived. */
  UncoveredTest() {
    rig.drop =
        frame ->
            frame.from().ledger().equals(RESERVE)
                && frame.to().ledger().equals(CSD)
                && frame.is(LinkFrame.Messages.class);
  }

  private void uncover() {
    keeper.kill();
    ALL.forEach(ledger -> await(ledger, State.UNCOVERED));
    rig.runUntil(() -> rig.nowMillis % 1_000 == 50);
  }

  private void assertHalts(LedgerName ledger) {
    rig.run(10_000);
    assertServesNobody(ledger);
    keeper.start();
    await(ledger, State.HALTED);
  }

  private static boolean hasIt(LedgerReader books) {
    return books.accounts(null, null, 99).contains(new AccountPath("lost"));
  }

  /** Returns a follower that has applied a write, for whose answer nobody waits. */
  private Machine writeUnanswered() {
    Machine follower = rig.followers(SELLER).getFirst();
    follower.replica().submit(List.of(Orders.open("lost")), _ -> {});
    rig.runUntil(() -> hasIt(follower.replica().inspect()));
    return follower;
  }

  /** One more entry, and the leader would refuse its vote to the follower that it has invited. */
  @ParameterizedTest
  @FieldSource("ALL")
  void noTagIsLoggedWhileAnInvitationIsOnItsWay(LedgerName ledger) {
    uncover();
    Machine leader = rig.leader(ledger);
    rig.drop = sent -> sent.is(PeerMessage.Invitation.class);
    leader.replica().handOver(rig.followers(ledger).getFirst().status().replica());
    long lastIndex = leader.status().lastIndex();

    rig.run(280);
    assertThat(leader.status().lastIndex()).isEqualTo(lastIndex);

    rig.run(200);
    assertThat(leader.status().lastIndex()).isGreaterThan(lastIndex);
  }

  @ParameterizedTest
  @FieldSource("ALL")
  void disksFromJustBeforeAnAnsweredWriteHalt(LedgerName ledger) {
    uncover();
    Runnable rollBack = snapshot(ledger);
    rig.commit(rig.followers(ledger).getFirst(), Orders.open("lost"));
    rollBack.run();
    assertHalts(ledger);
  }

  /** To machines whose clocks stood still while they were replaced, no time has passed. */
  @ParameterizedTest
  @FieldSource("ALL")
  void machinesThatAreShutOutAnswerNothingEvenWithinTheirLease(LedgerName ledger) {
    uncover();
    Machine leader = rig.leader(ledger);
    rig.drop = frame -> frame.from().ledger().equals(ledger) != frame.to().ledger().equals(ledger);
    rig.run(5);
    List<Answer<?>> answers = new ArrayList<>();

    leader.replica().readFresh(Set.of(), LedgerReader::nowMillis, answers::add);
    rig.run(50);
    leader.replica().submit(List.of(Orders.open("late")), answers::add);

    rig.runUntil(() -> answers.size() == 2);
    assertThat(answers).allMatch(Answer.Failed.class::isInstance);
  }

  @Test
  void disksThatLackWhatAReadHasShownHalt() {
    uncover();
    Runnable rollBack = snapshot(SELLER);
    assertThat(rig.read(writeUnanswered(), UncoveredTest::hasIt)).isEqualTo(new Answer.Ok<>(true));
    rollBack.run();
    assertHalts(SELLER);
  }

  @Test
  void orWhatAStreamWasAllowedToTell() {
    uncover();
    Runnable rollBack = snapshot(SELLER);
    List<Boolean> allowed = new ArrayList<>();
    writeUnanswered().replica().whenConfirmed(allowed::add);
    rig.runUntil(() -> allowed.contains(true));
    rollBack.run();
    assertHalts(SELLER);
  }

  @Test
  void aCashRootThatGoesBackToBeforeItWasUncoveredHalts() {
    Runnable rollBack = snapshot(RESERVE);
    keeper.cutOff.add(RESERVE);
    open(RESERVE, "lost");
    rollBack.run();
    keeper.cutOff.clear();
    assertHalts(RESERVE);
  }

  @Test
  void soDoesALedgerWhoseKeeperHasNeverAnswered() {
    Rig unkept = new Rig(1, 3, Rig.SMALL, CSD, RESERVE, SELLER);
    unkept.keeper.kill();
    unkept.startAnewWithKeeper(true).run(5_050);
    List<Machine> group = unkept.group(SELLER);
    List<MemoryDisk> old = group.stream().map(machine -> machine.disk.backup()).toList();
    unkept.commit(unkept.leader(SELLER), Orders.open("lost"));
    group.forEach(machine -> machine.restartWith(old.get(group.indexOf(machine))));
    unkept.run(10_000);

    assertThat(unkept.read(group.getFirst(), UncoveredTest::hasIt))
        .isInstanceOf(Answer.Failed.class);
  }

  @Test
  void aCashRootThatLacksALaterRunWaitsForItsKeeper() {
    uncover();
    Runnable rollBack = snapshot(RESERVE);
    keeper.start();
    await(RESERVE, State.COVERED);
    open(RESERVE, "later");
    keeper.stop();
    rollBack.run();
    assertHalts(RESERVE);

    rig.runUntil(() -> rig.leader(RESERVE).replica().acceptLoss());
    assertHas(RESERVE, "later");
  }

  @Test
  void soDoBooksFromBeforeTheirFirstTurnWhileTheRefereeIsSilent() {
    Rig young = new Rig(1, 3, Rig.SMALL, CSD, RESERVE, SELLER);
    young.keeper.cutOff.add(SELLER);
    List<Machine> group = young.startAnewWithKeeper(true).group(SELLER);
    List<MemoryDisk> old = group.stream().map(machine -> machine.disk.backup()).toList();
    young.keeper.cutOff.clear();
    young.run(5_000);
    young.commit(young.leader(SELLER), Orders.open("lost"));

    young.keeper.cutOff.add(SELLER);
    young.drop = frame -> frame.is(LinkFrame.Swap.class);
    group.forEach(machine -> machine.restartWith(old.get(group.indexOf(machine))));
    young.run(5_000);
    young.keeper.cutOff.clear();
    young.drop = _ -> false;
    young.run(10_000);

    assertThat(young.read(group.getFirst(), UncoveredTest::hasIt)).isEqualTo(new Answer.Ok<>(true));
  }

  @Test
  void aLeaderThatIsOnlyCutOffFromItsPeersDoesNotSayThatTheLedgerHalts() {
    Machine deposed = rig.leader(SELLER);
    rig.drop = frame -> frame.touches(deposed) && frame.from().ledger().equals(frame.to().ledger());
    deposed.paused = true;
    keeper.stop();
    keeper.start();
    rig.run(3_000);
    open(SELLER, "later");
    await(SELLER, State.COVERED);
    deposed.paused = false;
    rig.run(10_000);

    assertThat(deposed.warnings).noneMatch(text -> text.contains("halts"));
  }

  @ParameterizedTest
  @CsvSource({"seller, reserve", "reserve, csd"})
  void nothingIsAnsweredFromTheMomentThatTheRefereeIsOutToo(LedgerName ledger, LedgerName above) {
    uncover();
    rig.group(above).forEach(Machine::kill);
    assertThat(rig.submit(rig.leader(ledger), Orders.open("untold")))
        .isEqualTo(Rig.failed(Failure.UNKNOWN_OUTCOME));
    assertThat(status(ledger).obstacle()).isEqualTo(Obstacle.REFEREE_SILENT);
    assertThat(rig.group(ledger)).noneMatch(machine -> machine.replica().isOpen());

    rig.group(above).forEach(Machine::start);
    open(ledger, "told");
  }

  @Test
  void aCashRootThatRestartsWithoutTheDepositoryNeedsOneVouch() {
    rig.group(CSD).forEach(Machine::kill);
    restart(RESERVE);
    rig.run(5_000);
    assertThat(rig.leader(RESERVE).replica().vouchForDisk()).isTrue();
    open(RESERVE, "vouched");
  }

  @Test
  void disksThatLackNothingServeAfterAPowerCut() {
    uncover();
    for (int millis = 0; millis < 220; millis += 20) {
      ALL.forEach(ledger -> open(ledger, "kept"));
      rig.run(millis);
      ALL.forEach(this::restart);
    }
    ALL.forEach(ledger -> open(ledger, "served"));
  }

  @ParameterizedTest
  @FieldSource("ALL")
  void noWriteOrReadTakesHalfASecondFromAKeepersFailureToItsReturn(LedgerName ledger) {
    keeper.kill();
    for (int i = 0; i < 60; i++) {
      Machine machine = rig.group(ledger).get(i % 3);
      long sinceMillis = rig.nowMillis;
      rig.commit(machine, Orders.open("meanwhile"));
      Rig.valueOf(rig.read(machine, LedgerReader::nowMillis));
      assertThat(rig.nowMillis - sinceMillis).isLessThan(500);
      rig.run(7 * i % 200);
      if (i == 30) {
        keeper.start();
      }
    }
    assertHas(ledger, "meanwhile");
  }
}
