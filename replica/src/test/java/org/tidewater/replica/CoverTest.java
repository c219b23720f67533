package org.tidewater.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.BUYER;
import static org.tidewater.replica.Rig.RESERVE;
import static org.tidewater.replica.Rig.SELLER;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.wire.LinkFrame;

/** What a running ledger does with its keeper, and without it. */
class CoverTest extends KeptNetwork {
  private void cutReferee() {
    rig.drop = frame -> frame.is(LinkFrame.Swap.class);
  }

  private Set<Alarm> alarms(LedgerName ledger) {
    return rig.leader(ledger).replica().inspect().health(rig.wallMillis()).alarms().keySet();
  }

  @Test
  void aKeepersFailureCostsUnderHalfASecondAndRaisesAnAlarm() {
    keeper.kill();
    long sinceMillis = rig.nowMillis;
    rig.commit(rig.followers(SELLER).getFirst(), Orders.open("meanwhile"));

    assertThat(rig.nowMillis - sinceMillis).isBetween(200L, 499L);
    assertThat(status(SELLER))
        .isEqualTo(new KeeperStatus(State.UNCOVERED, 0, Obstacle.KEEPER_SILENT));
    assertThat(alarms(SELLER)).containsExactly(Alarm.UNCOVERED);
    assertTrades("uncovered");

    keeper.start();
    await(SELLER, State.COVERED);
    assertThat(alarms(SELLER)).isEmpty();
    wipe(SELLER);
    assertHas(SELLER, "meanwhile");
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "base"})
  void aRunThatRotsAtTheKeeperIsReplacedBeforeItIsNeeded(String kind) {
    open(SELLER, "local");
    rig.run(500);
    keeper.vault.rotten.add(keeper.vault.of(SELLER, kind).getLast().getLast());
    rig.run(30_000);

    wipe(SELLER);
    assertHas(SELLER, "local");
  }

  @Test
  void aFullKeeperIsGivenUpUntilItHasRoom() {
    keeper.vault.full = true;
    open(SELLER, "meanwhile");
    assertThat(status(SELLER))
        .isEqualTo(new KeeperStatus(State.UNCOVERED, 0, Obstacle.KEEPER_FULL));

    keeper.vault.full = false;
    await(SELLER, State.COVERED);
  }

  @Test
  void withKeeperAndRefereeBothOutNoAnswerLeaves() {
    cutReferee();
    keeper.cutOff.add(SELLER);
    for (Machine machine : rig.group(SELLER)) {
      assertThat(rig.submit(machine, Orders.open("unkept")))
          .isEqualTo(Rig.failed(Failure.UNKNOWN_OUTCOME));
      assertThat(rig.read(machine, LedgerReader::nowMillis))
          .isEqualTo(Rig.failed(Failure.NOT_FRESH));
    }
    assertThat(status(SELLER))
        .isEqualTo(new KeeperStatus(State.TURNING, 0, Obstacle.REFEREE_SILENT));
    assertThat(rig.group(SELLER)).noneMatch(machine -> machine.replica().isOpen());

    rig.drop = _ -> false;
    open(SELLER, "granted");
  }

  @Test
  void norDoesAMessageOrAnAcknowledgement() {
    rig.run(3_000);
    Link link = rig.leader(BUYER).replica().inspect().links().get(Rig.CSD);
    long sent = link.sent();
    long received = link.received();
    // The depository's answer to this is applied behind the shut gate, as is the second EXPECT.
    rig.drop = frame -> frame.from().ledger().equals(Rig.CSD) && frame.to().ledger().equals(BUYER);
    Orders.trade(rig, "trade");
    rig.run(500);
    long cleared = link.sent();
    cutReferee();
    keeper.cutOff.add(BUYER);
    long sinceMillis = rig.nowMillis;
    rig.run(3_000);

    assertThat(cleared).isGreaterThan(sent);
    assertThat(link.received()).isGreaterThan(received);
    Link above = rig.leader(Rig.CSD).replica().inspect().links().get(BUYER);
    assertThat(above.acknowledged()).isEqualTo(received);
    assertThat(rig.sentSince(sinceMillis))
        .filteredOn(frame -> frame.from().ledger().equals(BUYER))
        .noneMatch(frame ->
            frame.content() instanceof LinkFrame.Messages batch && !batch.messages().isEmpty());
  }

  @Test
  void aFreshReadAsksTheKeeperWhetherTheRunIsOpen() {
    rig.run(3_000);
    cutReferee();
    keeper.unanswered.add(SELLER);
    assertThat(rig.read(rig.leader(SELLER), LedgerReader::nowMillis))
        .isEqualTo(Rig.failed(Failure.NOT_FRESH));
  }

  @Test
  void whileUncoveredItAsksTheReferee() {
    keeper.kill();
    await(SELLER, State.UNCOVERED);
    assertThat(rig.read(rig.leader(SELLER), LedgerReader::nowMillis)).isInstanceOf(Answer.Ok.class);
    cutReferee();
    assertThat(rig.read(rig.leader(SELLER), LedgerReader::nowMillis))
        .isEqualTo(Rig.failed(Failure.NOT_FRESH));
  }

  @Test
  void aNewLeaderGoesOnWithTheSameRunAndNeedsNoReferee() {
    cutReferee();
    rig.leader(SELLER).kill();
    open(SELLER, "after");
    assertThat(status(SELLER).state()).isEqualTo(State.COVERED);
  }

  @Test
  void aLedgerWhoseKeeperIsBackConfirmsWritesWhileItsRefereeIsDown() {
    keeper.stop();
    await(SELLER, State.UNCOVERED);
    rig.group(RESERVE).forEach(Machine::kill);
    keeper.start();
    rig.run(10_000);
    open(SELLER, "served");
    rig.leader(SELLER).kill();
    open(SELLER, "still");
    assertThat(status(SELLER).state()).isEqualTo(State.COVERED);
    rig.assertAgreedWhileOthersWork(SELLER);
    assertReads(SELLER, "served", "still");

    wipe(SELLER);
    rig.group(RESERVE).forEach(Machine::start);
    assertHas(SELLER, "served", "still");
  }

  @Test
  void whileBothParentsAreAwayOnlyAVouchLetsALedgerTakeItsKeeperBack() {
    keeper.stop();
    await(SELLER, State.UNCOVERED);
    rig.group(Rig.CSD).forEach(Machine::kill);
    rig.group(RESERVE).forEach(Machine::kill);
    keeper.start();
    rig.run(10_000);
    assertThat(status(SELLER).state()).isEqualTo(State.UNCOVERED);
    assertThat(rig.submit(rig.leader(SELLER), Orders.open("untold")))
        .isEqualTo(Rig.failed(Failure.UNKNOWN_OUTCOME));

    assertThat(rig.leader(SELLER).replica().vouchForDisk()).isTrue();
    open(SELLER, "served");
    await(SELLER, State.COVERED);
  }

  @Test
  void theKeeperCanReadNothingAndKeepsOnlyWhatARestoreNeeds() {
    for (int i = 0; i < 3_000; i++) {
      rig.commit(rig.leader(SELLER), Orders.open("a-secret-name"));
    }
    assertThat(keeper.vault.files.values().stream().flatMap(List::stream))
        .noneMatch(record -> new String(record, ISO_8859_1).contains("secret"));
    assertThat(keeper.vault.of(SELLER, "log").stream().mapToInt(List::size).sum())
        .isBetween(1, 1_500);
  }

  @Test
  void anIdleLedgerLogsOnlyANewTagEveryFiveSeconds() {
    rig.run(5_000);
    long before = rig.leader(SELLER).status().lastIndex();
    rig.run(30_000);
    assertThat(rig.leader(SELLER).status().lastIndex() - before).isBetween(5L, 6L);
  }

  @Test
  void aCoveredLedgerRenewsItsTagAsOftenWhateverItsWork() {
    rig.run(2_500);

    assertThat(swapsInTenSeconds(0)).isEqualTo(swapsInTenSeconds(100)).isEqualTo(2);
  }

  @Test
  void aKeeperThatPausesWhileTheRefereeIsDownCostsOnlyItsPause() {
    rig.group(RESERVE).forEach(Machine::kill);
    keeper.cutOff.add(SELLER);
    rig.run(3_000);
    keeper.cutOff.clear();
    long sinceMillis = rig.nowMillis;

    rig.commit(rig.leader(SELLER), Orders.open("served"));

    assertThat(rig.nowMillis - sinceMillis).isLessThan(200);
    assertThat(status(SELLER).state()).isEqualTo(State.COVERED);
    rig.group(RESERVE).forEach(Machine::start);
    wipe(SELLER);
    assertHas(SELLER, "served");
  }

  @Test
  void anUncoveredLedgerRenewsItsTagAsOftenWhateverItsWork() {
    keeper.kill();
    await(SELLER, State.UNCOVERED);
    rig.run(500);

    assertThat(swapsInTenSeconds(0)).isEqualTo(swapsInTenSeconds(100)).isEqualTo(200);
  }

  private long swapsInTenSeconds(int writes) {
    long sinceMillis = rig.nowMillis;
    List<Answer<?>> answers = new ArrayList<>();
    for (int i = 0; i < writes; i++) {
      rig.leader(SELLER).replica().submit(List.of(Orders.open("local")), answers::add);
      rig.run(37);
    }
    rig.runUntil(() -> rig.nowMillis >= sinceMillis + 10_000);
    assertThat(answers).hasSize(writes).allMatch(Answer.Ok.class::isInstance);
    return rig.sentSince(sinceMillis).stream()
        .filter(frame -> frame.from().ledger().equals(SELLER) && frame.is(LinkFrame.Swap.class))
        .map(frame -> ((LinkFrame.Swap) frame.content()).next())
        .distinct()
        .count();
  }
}
