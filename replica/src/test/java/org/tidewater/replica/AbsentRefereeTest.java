package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.BUYER;
import static org.tidewater.replica.Rig.CSD;
import static org.tidewater.replica.Rig.RESERVE;
import static org.tidewater.replica.Rig.SELLER;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.wire.LinkFrame;

/** What a ledger may do under a turn that its referee is not there to grant. */
class AbsentRefereeTest extends KeptNetwork {
  private static boolean isBetween(Rig.Sent frame, LedgerName from, LedgerName to) {
    return frame.from().ledger().equals(from) && frame.to().ledger().equals(to);
  }

  private void loseRefereeWhileTheDepositoryHoldsASecret() {
    rig.run(2_000);
    rig.drop =
        frame ->
            frame.from().ledger().equals(CSD)
                && frame.content() instanceof LinkFrame.Messages batch
                && batch.messages().stream().anyMatch(Message.Settled.class::isInstance);
    Orders.trade(rig, "trade");
    rig.runUntil(() -> rig.sentSince(rig.nowMillis - 1).stream().anyMatch(rig.drop));
    rig.group(RESERVE).forEach(Machine::kill);
  }

  @Test
  void aLedgerWhoseKeeperRestartsPassesOnASecretWithoutItsReferee() {
    loseRefereeWhileTheDepositoryHoldsASecret();
    keeper.stop();
    keeper.start();
    rig.run(8_000);
    rig.drop = _ -> false;

    Orders.awaitStatus(rig, SELLER, "trade", Status.SETTLED);
    assertThat(rig.leader(CSD).replica().inspect().recovery().protection().isInForce()).isTrue();
    assertServesNobody(CSD);

    rig.group(RESERVE).forEach(Machine::start);
    ALL.forEach(ledger -> open(ledger, "served"));
    assertTrades("later");
  }

  @Test
  void aLedgerThatCrashesWithASecretPassesItOnWithoutItsReferee() {
    loseRefereeWhileTheDepositoryHoldsASecret();
    restart(CSD);
    rig.drop = _ -> false;

    Orders.awaitStatus(rig, SELLER, "trade", Status.SETTLED);
    Orders.awaitStatus(rig, BUYER, "trade", Status.SETTLED);
    assertServesNobody(CSD);

    wipe(CSD);
    rig.group(RESERVE).forEach(Machine::start);
    ALL.forEach(ledger -> open(ledger, "served"));
    assertTrades("later");
  }

  @Test
  void whatWaitedForAParentLeavesOnlyOnceTheKeeperKnowsThatItIsHeard() {
    Orders.expectInVain(rig, SELLER, "due", 15_000);
    rig.run(2_000);
    rig.drop = frame -> isBetween(frame, SELLER, CSD) || isBetween(frame, SELLER, RESERVE);
    restart(SELLER);
    rig.run(5_000);
    LedgerReader books = rig.leader(SELLER).replica().inspect();
    Link link = books.links().get(CSD);
    rig.runUntil(() -> link.sent() > books.recovery().mostHeldBy(link));
    rig.run(500);

    keeper.cutOff.add(SELLER);
    rig.drop = frame -> isBetween(frame, SELLER, RESERVE);
    rig.runUntil(() -> !books.recovery().isUnheard(CSD));
    rig.run(50);
    wipe(SELLER);
    keeper.cutOff.clear();
    rig.drop = _ -> false;
    rig.run(5_000);

    assertThat(rig.leader(SELLER).replica().inspect().recovery().stage())
        .isEqualTo(Recovery.Stage.SERVING);
    assertTrades("later");
  }

  @Test
  void itsTimersRunTooUnderAnyLeader() {
    Orders.expectInVain(rig, SELLER, "due", 20_000);
    rig.group(RESERVE).forEach(Machine::kill);
    restart(SELLER);
    rig.run(5_000);
    rig.leader(SELLER).kill();
    long sinceMillis = rig.wallMillis();
    rig.run(30_000);

    assertThat(rig.leader(SELLER).replica().inspect().nowMillis()).isGreaterThan(sinceMillis);
  }

  @Test
  void oldBooksServeNobodyMeanwhileAndHaltOnceItIsBack() {
    Runnable rollBack = snapshot(SELLER);
    keeper.cutOff.add(SELLER);
    rig.drop = frame -> isBetween(frame, SELLER, CSD);
    open(SELLER, "lost");
    rig.drop = frame -> isBetween(frame, SELLER, RESERVE);
    rollBack.run();
    keeper.cutOff.clear();
    rig.run(5_000);
    assertThat(rig.leader(SELLER).replica().inspect().recovery().awaitsParent()).isTrue();
    assertServesNobody(SELLER);

    rig.drop = _ -> false;

    await(SELLER, State.HALTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncoveredDisksDoNotHideWhatWasConfirmedWithNoGrant(boolean otherParentCrashes) {
    Runnable rollBack = coverSellerWithNoGrant();
    keeper.cutOff.add(SELLER);
    if (otherParentCrashes) {
      restart(CSD);
    }
    rollBack.run();
    rig.drop = _ -> false;

    await(SELLER, State.HALTED);
  }

  @Test
  void aKeeperThatPausesMeanwhileCostsOnlyItsPause() {
    var _ = coverSellerWithNoGrant();
    keeper.cutOff.add(SELLER);
    rig.run(4_000);
    keeper.cutOff.clear();

    open(SELLER, "served");
  }

  @Test
  void twoOnAnOldDiskAskTheRefereeAndSoWaitForTheSoundThird() {
    rig.run(2_000);
    Machine lagging = rig.followers(SELLER).getFirst();
    Machine restarted = rig.followers(SELLER).getLast();
    Machine sound = rig.leader(SELLER);
    MemoryDisk old = restarted.disk.backup();
    lagging.paused = true;
    keeper.cutOff.add(SELLER);
    open(SELLER, "uncovered");
    sound.kill();
    keeper.cutOff.clear();
    restarted.restartWith(old);
    lagging.paused = false;
    rig.run(10_000);

    sound.start();

    assertHas(SELLER, "uncovered");
  }

  @Test
  void theKeepersClockChoosesBetweenTwoThatDifferWhileNoParentAnswers() {
    Orders.expectInVain(rig, SELLER, "due", 20_000);
    ALL.forEach(ledger -> rig.group(ledger).forEach(Machine::cutPower));
    List<Machine> two = rig.group(SELLER).subList(0, 2);
    two.getFirst().clockErrorMillis = -30_000;
    long sinceMillis = rig.wallMillis();
    two.forEach(Machine::start);
    rig.run(25_000);

    assertThat(rig.leader(SELLER).replica().inspect().nowMillis()).isGreaterThan(sinceMillis);
  }
}
