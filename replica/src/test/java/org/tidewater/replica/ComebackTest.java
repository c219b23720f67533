package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.BUYER;
import static org.tidewater.replica.Rig.CSD;
import static org.tidewater.replica.Rig.RESERVE;
import static org.tidewater.replica.Rig.SELLER;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.ClockAlarm;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.cover.Turns;
import org.tidewater.replica.wire.PeerMessage;

/** Ledgers that start on empty or old disks, with a keeper to ask. */
class ComebackTest extends KeptNetwork {
  private void awaitBlocked(LedgerName ledger, Obstacle obstacle) {
    rig.runUntil(() ->
        rig.group(ledger).stream().allMatch(one -> one.replica().keeper().obstacle() == obstacle));
  }

  private void acceptLoss(LedgerName ledger) {
    assertThat(rig.leader(ledger).replica().vouchForDisk()).isFalse();
    assertThat(rig.leader(ledger).replica().acceptLoss()).isTrue();
  }

  private void resume(LedgerName ledger) {
    assertThat(rig.leader(ledger).replica().inspect().closures().isDraining()).isTrue();
    rig.commit(rig.leader(ledger), new Command.Restrict(null, false, Revision.ANY));
  }

  @ParameterizedTest
  @ValueSource(strings = {"seller", "buyer", "csd"})
  void aLedgerThatIsWipedInTheMiddleOfATradeLosesNothing(String name) {
    LedgerName ledger = new LedgerName(name);
    open(ledger, "local");
    Orders.trade(rig, "open");
    rig.run(12);
    wipe(ledger);

    assertHas(ledger, "local");
    Orders.awaitStatus(rig, SELLER, "open", Status.SETTLED);
    Orders.awaitStatus(rig, BUYER, "open", Status.SETTLED);
    assertThat(rig.leader(ledger).replica().inspect().health(rig.wallMillis()).alarms()).isEmpty();
  }

  @Test
  void neighboursThatAreWipedTogetherLoseNothing() {
    assertTrades("before");
    List.of(SELLER, BUYER, CSD).forEach(this::wipe);
    List.of(SELLER, BUYER, CSD).forEach(ledger -> assertHas(ledger, "main"));
    assertTrades("after");
  }

  @Test
  void itComesBackFromLaterBasesWithItsHistory() {
    Orders.write(rig, rig.leader(CSD), "issue-", 4_000);
    assertThat(keeper.vault.of(CSD, "base")).hasSizeGreaterThan(2);
    wipe(CSD);

    assertHas(CSD, "main");
    for (Machine machine : rig.group(CSD)) {
      LedgerReader books = machine.replica().inspect();
      assertThat(IntStream.range(0, 4_000)).allMatch(i -> Orders.has(books, "issue-" + i));
    }
    restart(CSD);
    assertHas(CSD, "main");
  }

  @Test
  void machinesThatGoBackToASnapshotAreBroughtForward() {
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "later");
    rollBack.run();
    assertHas(SELLER, "later");
  }

  /** Some of these disks hold entries beyond the base, and do not call the base committed. */
  @Test
  void noLogGetsShorterWhileItIsBroughtForward() {
    List<Machine> group = rig.group(SELLER);
    List<List<MemoryDisk>> moments = new ArrayList<>();
    keeper.stop();
    await(SELLER, State.UNCOVERED);
    rig.latencyMillis = 40;
    keeper.vault.files.clear();
    keeper.start();
    while (keeper.vault.of(SELLER, "base").isEmpty()) {
      assertThat(moments).hasSizeLessThan(5_000);
      rig.leader(SELLER).replica().submit(List.of(Orders.open("a" + moments.size())), _ -> {});
      rig.run(10);
      moments.add(group.stream().map(machine -> machine.disk.backup()).toList());
    }
    rig.latencyMillis = 1;
    await(SELLER, State.COVERED);
    open(SELLER, "last");
    long end = rig.leader(SELLER).status().appliedIndex();
    rig.drop = sent -> sent.from().ledger().equals(SELLER) && sent.is(PeerMessage.Raft.class);

    for (List<MemoryDisk> disks : moments.reversed().stream().limit(40).toList()) {
      group.forEach(machine -> machine.restartWith(disks.get(group.indexOf(machine))));
      List<Long> held = group.stream().map(machine -> machine.status().lastIndex()).toList();
      rig.runUntil(() -> {
        assertThat(group).allMatch(one -> one.status().lastIndex() >= held.get(group.indexOf(one)));
        return group.stream().allMatch(machine -> machine.status().lastIndex() >= end);
      });
    }
    rig.drop = _ -> false;
    assertHas(SELLER, "last");
  }

  @Test
  void theyWaitForAKeeperThatCoveredThem() {
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "later");
    keeper.stop();
    rollBack.run();
    awaitBlocked(SELLER, Obstacle.KEEPER_SILENT);
    assertServesNobody(SELLER);

    keeper.start();
    assertHas(SELLER, "later");
  }

  @Test
  void soDoEmptyDisksHoweverLateItIs() {
    open(SELLER, "local");
    keeper.cutOff.add(SELLER);
    wipe(SELLER);
    rig.run(30_000);
    awaitBlocked(SELLER, Obstacle.KEEPER_SILENT);

    keeper.cutOff.clear();
    assertHas(SELLER, "local");
  }

  @Test
  void anOperatorCanVouchInThePlaceOfAKeeperThatIsGone() {
    open(SELLER, "local");
    keeper.kill();
    restart(SELLER);
    awaitBlocked(SELLER, Obstacle.KEEPER_SILENT);
    rig.group(SELLER).forEach(machine -> assertThat(machine.replica().vouchForDisk()).isTrue());
    await(SELLER, State.UNCOVERED);
    assertTrades("after");
  }

  @Test
  void aPowerCutOfEverythingNeedsNoOperator() {
    open(SELLER, "local");
    keeper.kill();
    keeper.start();
    ALL.forEach(this::restart);
    ALL.forEach(ledger -> assertHas(ledger, "main"));
    assertTrades("after");
  }

  @Test
  void booksThatLackAnUncoveredSpellHaltUntilAnOperatorGivesItUp() {
    open(SELLER, "kept");
    keeper.cutOff.add(SELLER);
    open(SELLER, "lost");
    wipe(SELLER);
    keeper.cutOff.clear();
    awaitBlocked(SELLER, Obstacle.OUTDATED);
    assertServesNobody(SELLER);
    restart(SELLER);
    awaitBlocked(SELLER, Obstacle.OUTDATED);

    acceptLoss(SELLER);
    assertHas(SELLER, "kept");
    resume(SELLER);
    rig.submit(rig.leader(SELLER), new Command.ClearAlarms(Revision.ANY));
    assertTrades("after");
  }

  @Test
  void soDoThoseFromABrokenRun() {
    open(SELLER, "kept");
    rig.run(500);
    keeper.kill();
    keeper.start();
    wipe(SELLER);
    awaitBlocked(SELLER, Obstacle.BROKEN_RUN);
    assertServesNobody(SELLER);

    acceptLoss(SELLER);
    assertHas(SELLER, "kept");
  }

  @Test
  void theCashRootAsksItsOperatorAndEveryNeighbourAndLosesNothing() {
    assertTrades("before");
    open(RESERVE, "local");
    wipe(RESERVE);
    awaitBlocked(RESERVE, Obstacle.NO_REFEREE);
    acceptLoss(RESERVE);
    assertHas(RESERVE, "local");
    resume(RESERVE);
    assertTrades("after");

    // It has forgotten its children's tags, and they take new ones.
    keeper.stop();
    keeper.start();
    open(SELLER, "turned");
    await(SELLER, State.COVERED);
    wipe(SELLER);
    assertHas(SELLER, "turned");
  }

  @Test
  void aWrongKeyIsNamedAndDisturbsNothing() {
    open(SELLER, "local");
    rig.group(SELLER).forEach(machine -> machine.useKey("another"));
    wipe(SELLER);
    awaitBlocked(SELLER, Obstacle.WRONG_KEY);

    rig.group(SELLER).forEach(machine -> machine.useKey(SELLER.value()));
    restart(SELLER);
    assertHas(SELLER, "local");
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "base"})
  void aDamagedRunIsNamedAndNeverServed(String kind) {
    open(SELLER, "local");
    rig.run(500);
    byte[] record = keeper.vault.of(SELLER, kind).getLast().getLast();
    record[record.length - 1] ^= 1;
    wipe(SELLER);
    awaitBlocked(SELLER, Obstacle.DAMAGED_RUN);
    assertServesNobody(SELLER);
    assertThat(rig.group(SELLER)).noneMatch(machine -> machine.replica().vouchForDisk());

    record[record.length - 1] ^= 1;
    assertHas(SELLER, "local");
  }

  @ParameterizedTest
  @CsvSource({"log, true", "log, false", "base, true", "base, false"})
  void soIsAClosedRunThatHasLostItsEnd(String kind, boolean wiped) {
    Runnable disaster = wiped ? () -> wipe(SELLER) : snapshot(SELLER);
    open(SELLER, "local");
    rig.run(500);
    keeper.stop();
    List<byte[]> file = keeper.vault.of(SELLER, kind).getLast();
    byte[] end = file.removeLast();
    disaster.run();
    keeper.start();
    rig.run(10_000);

    assertThat(rig.group(SELLER))
        .extracting(one -> one.replica().keeper().obstacle())
        .containsOnly(Obstacle.DAMAGED_RUN);

    keeper.stop();
    file.add(end);
    keeper.start();
    assertHas(SELLER, "local");
  }

  @Test
  void aKeeperThatHoldsNothingDoesNotMakeANewLedgerOfIt() {
    keeper.kill();
    keeper.vault.files.clear();
    keeper.start();
    wipe(SELLER);
    rig.run(10_000);
    assertServesNobody(SELLER);
  }

  @Test
  void aRestoreThatIsInterruptedAtAnyMomentLosesNothing() {
    for (int millis = 0; millis < 120; millis += 3) {
      open(SELLER, "local-" + millis);
      wipe(SELLER);
      rig.run(millis);
      restart(SELLER);
      assertHas(SELLER, "local-" + millis);
    }
  }

  @Test
  void oldMachinesThatStillRunAreShutOut() {
    open(SELLER, "local");
    List<Machine> old = rig.replaceBeside(SELLER);
    assertHas(SELLER, "local");
    rig.run(3_000);

    for (Machine machine : old) {
      assertThat(rig.submit(machine, Orders.open("late"))).isEqualTo(Rig.failed(Failure.WITHHELD));
      assertThat(machine.replica().keeper().state()).isEqualTo(State.HALTED);
    }
    open(SELLER, "new");
  }

  @Test
  void twoOfThreeGoOnAfterOneOfThemRestarts() {
    Machine follower = rig.followers(SELLER).getFirst();
    open(SELLER, "local");
    Machine gone = rig.leader(SELLER);
    gone.kill();
    follower.restartWith(follower.disk);
    assertHas(SELLER, "local");

    gone.start();
    assertHas(SELLER, "local");
  }

  @Test
  void theyWaitForTheThirdIfTheKeeperShowsThatTheRestartedDiskIsOld() {
    rig.run(2_000);
    List<Machine> followers = rig.followers(SELLER);
    Machine restarted = followers.getLast();
    MemoryDisk old = restarted.disk.backup();
    followers.getFirst().paused = true;
    open(SELLER, "local");
    rig.run(500);
    Machine gone = rig.leader(SELLER);
    gone.kill();
    restarted.restartWith(old);
    followers.getFirst().paused = false;
    rig.run(20_000);
    assertThat(rig.findLeader(SELLER)).isNull();
    assertThat(restarted.replica().vouchForDisk()).isFalse();

    gone.start();
    assertHas(SELLER, "local");
  }

  @Test
  void theyDoNotIfTheLedgerWasUncovered() {
    keeper.cutOff.add(SELLER);
    open(SELLER, "local");
    List<Machine> followers = rig.followers(SELLER);
    rig.leader(SELLER).kill();
    followers.getLast().restartWith(followers.getLast().disk);
    keeper.cutOff.clear();
    rig.run(20_000);
    assertThat(rig.findLeader(SELLER)).isNull();
  }

  @Test
  void aLedgerThatRestartsWholeServesWhileItsOtherParentIsAway() {
    rig.group(CSD).forEach(Machine::kill);
    restart(SELLER);
    rig.run(5_000);
    open(SELLER, "served");
  }

  @Test
  void ifItsRefereeIsAwayItNeedsAnOperatorsWord() {
    rig.group(RESERVE).forEach(Machine::kill);
    restart(SELLER);
    rig.run(5_000);
    assertServesNobody(SELLER);

    assertThat(rig.leader(SELLER).replica().vouchForDisk()).isTrue();
    open(SELLER, "vouched");
    rig.group(RESERVE).forEach(Machine::start);
    rig.run(10_000);
    wipe(SELLER);
    assertHas(SELLER, "vouched");
  }

  @Test
  void theKeepersClockKeepsRootsThatShareAnErrorFromLoggingIt() {
    List<Machine> roots =
        Stream.concat(rig.group(CSD).stream(), rig.group(RESERVE).stream()).toList();
    for (Machine machine : roots) {
      machine.clockErrorMillis = 3_600_000;
      machine.restartWith(machine.disk);
    }
    rig.run(5_000);
    assertThat(rig.leader(RESERVE).replica().clockAlarms())
        .contains(ClockAlarm.NEIGHBOUR_TIME_DIFFERS);
    roots.forEach(machine -> machine.clockErrorMillis = 0);
    rig.run(30_000);

    assertThat(rig.leader(RESERVE).replica().inspect().nowMillis())
        .isLessThanOrEqualTo(rig.wallMillis());
    assertTrades("after");
  }

  @Test
  void aVouchFailsIfTheReplicasOwnMarkShowsThatItsDiskIsOld() {
    keeper.kill();
    Machine follower = rig.followers(SELLER).getFirst();
    follower.keepsMark = true;
    rig.run(2_000);
    MemoryDisk old = follower.disk.backup();
    rig.commit(follower, Orders.open("local"));
    rig.leader(SELLER).kill();
    follower.restartWith(old);
    rig.run(5_000);

    assertThat(follower.replica().vouchForDisk()).isFalse();
  }

  @Test
  void replicasWhoseMarksArePastTheKeepersRunSayWhyTheyStandStill() {
    open(SELLER, "kept");
    rig.run(2_000);
    keeper.kill();
    open(SELLER, "lost");
    rig.group(SELLER).forEach(machine -> machine.keepsMark = true);
    wipe(SELLER);
    keeper.start();
    rig.run(10_000);

    for (Machine machine : rig.group(SELLER)) {
      assertThat(machine.warnings).filteredOn(text -> text.contains("disks are old")).hasSize(1);
      assertThat(machine.replica().keeper())
          .isEqualTo(
              new KeeperStatus(KeeperStatus.State.HALTED, 0, KeeperStatus.Obstacle.DISKS_OLD));
      assertThat(machine.replica().acceptLoss()).isTrue();
    }
    assertHas(SELLER, "kept");
  }

  @Test
  void childrenCanBeProvedAgainSoonAfterTheirRefereeWasRestored() {
    wipe(RESERVE);
    awaitBlocked(RESERVE, Obstacle.NO_REFEREE);
    acceptLoss(RESERVE);
    rig.run(10_000);
    open(SELLER, "local");
    wipe(SELLER);
    assertHas(SELLER, "local");
  }

  @Test
  void loadedBooksWhoseRefereeIsRebuiltAreRebuiltTooAndKeepTheirWork() {
    open(SELLER, "local");
    rig.group(RESERVE).forEach(Machine::kill);
    wipe(SELLER);
    rig.run(5_000);
    wipe(RESERVE);
    awaitBlocked(RESERVE, Obstacle.NO_REFEREE);
    acceptLoss(RESERVE);
    rig.runUntil(() -> rig.leader(RESERVE).replica().rebuild());
    rig.run(5_000);
    assertServesNobody(SELLER);

    rig.runUntil(() -> rig.leader(SELLER).replica().rebuild());
    assertHas(SELLER, "local");
  }

  private void assertShutOutRootTakesNoWrite() {
    keeper.cutOff.add(RESERVE);
    rig.drop =
        frame -> frame.from().ledger().equals(RESERVE) != frame.to().ledger().equals(RESERVE);
    rig.run(10_000);
    assertThat(rig.submit(rig.leader(RESERVE), Orders.open("late")))
        .isInstanceOf(Answer.Failed.class);
    assertThat(rig.read(rig.leader(RESERVE), LedgerReader::nowMillis))
        .isInstanceOf(Answer.Failed.class);
  }

  @Test
  void aCashRootThatIsShutOutDoesNotGoOnWithoutItsKeeper() {
    assertShutOutRootTakesNoWrite();
    assertThat(rig.leader(RESERVE).replica().isOpen()).isFalse();

    rig.drop = _ -> false;
    await(RESERVE, State.UNCOVERED);
    open(RESERVE, "served");
  }

  @Test
  void norDoesOneThatWasUncoveredAlready() {
    keeper.cutOff.add(RESERVE);
    await(RESERVE, State.UNCOVERED);
    assertShutOutRootTakesNoWrite();
  }

  @Test
  void booksFromAnUncoveredSpellLoadTheRunOfAKeeperThatIsLate() {
    keeper.cutOff.add(SELLER);
    await(SELLER, State.UNCOVERED);
    Runnable rollBack = snapshot(SELLER);
    keeper.cutOff.clear();
    await(SELLER, State.COVERED);
    open(SELLER, "later");
    keeper.cutOff.add(SELLER);
    rollBack.run();
    rig.run(10_000);
    keeper.cutOff.clear();
    assertHas(SELLER, "later");
  }

  @Test
  void noLossIsAcceptedWhileTheKeeperIsSilentOrHasLaterBooks() {
    Runnable rollBack = snapshot(SELLER);
    restart(SELLER);
    open(SELLER, "later");
    await(SELLER, State.COVERED);
    keeper.cutOff.add(SELLER);
    rollBack.run();
    awaitBlocked(SELLER, Obstacle.KEEPER_SILENT);
    rig.group(SELLER).forEach(machine -> machine.replica().vouchForDisk());
    await(SELLER, State.HALTED);
    rig.run(3_000);
    assertThat(rig.leader(SELLER).replica().acceptLoss()).isFalse();

    keeper.cutOff.clear();
    rig.runUntil(() -> status(SELLER).obstacle() == Obstacle.LATER_RUN);
    assertThat(rig.leader(SELLER).replica().acceptLoss()).isFalse();
    wipe(SELLER);
    assertHas(SELLER, "later");
  }

  @Test
  void machinesThatGoBackWithinOneUncoveredSpellHalt() {
    keeper.cutOff.add(SELLER);
    await(SELLER, State.UNCOVERED);
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "lost");
    rig.run(1_100);

    rollBack.run();
    awaitBlocked(SELLER, Obstacle.KEEPER_SILENT);
    keeper.cutOff.clear();

    awaitBlocked(SELLER, Obstacle.OUTDATED);
    assertServesNobody(SELLER);
  }

  @Test
  void disksFromJustBeforeAnUncoveredCancelDoNotServe() {

    keeper.cutOff.add(SELLER);
    await(SELLER, State.UNCOVERED);
    Runnable rollBack = snapshot(SELLER);
    var cancel = new Command.Cancel(Orders.DESK, new Reference("withdrawn"));
    assertThat(rig.submit(rig.followers(SELLER).getFirst(), cancel)).isInstanceOf(Answer.Ok.class);

    rollBack.run();
    keeper.cutOff.clear();

    awaitBlocked(SELLER, Obstacle.OUTDATED);
    assertServesNobody(SELLER);
  }

  @Test
  void oldMachinesThatWereUncoveredStopToo() {
    keeper.vault.full = true;
    open(SELLER, "lost");
    List<Machine> old = rig.replaceBeside(SELLER);
    awaitBlocked(SELLER, Obstacle.OUTDATED);
    acceptLoss(SELLER);
    open(SELLER, "new");
    rig.run(Turns.LEASE_MILLIS);

    for (Machine machine : old) {
      assertThat(rig.submit(machine, Orders.open("late"))).isInstanceOf(Answer.Failed.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"seller, reserve", "reserve, csd"})
  void withNeitherKeeperNorRefereeAnUncoveredLedgerNeedsAnOperatorsWord(String name, String above) {
    LedgerName ledger = new LedgerName(name);
    keeper.kill();
    await(ledger, State.UNCOVERED);
    rig.group(new LedgerName(above)).forEach(Machine::kill);
    rig.run(5_000);
    assertThat(rig.submit(rig.leader(ledger), Orders.open("late")))
        .isInstanceOf(Answer.Failed.class);
    assertThat(status(ledger).obstacle()).isEqualTo(Obstacle.REFEREE_SILENT);

    assertThat(rig.leader(ledger).replica().vouchForDisk()).isTrue();
    open(ledger, "vouched");
    rig.leader(ledger).kill();
    open(ledger, "still");
  }
}
