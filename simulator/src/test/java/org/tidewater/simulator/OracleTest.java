package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.simulator.Scripts.ONE_ATTEMPT_MILLIS;
import static org.tidewater.simulator.Scripts.funded;
import static org.tidewater.simulator.Scripts.sell;
import static org.tidewater.simulator.Scripts.sellInOneAttempt;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.simulator.cheat.Interception;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.world.OneWayWire;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation;
import org.tidewater.simulator.world.Violation.Promise;

/** Each promise is broken behind the oracle's back, and the oracle must name it. */
class OracleTest {
  private final Simulation sim = funded();

  @Test
  void catchesOneLeg() {
    rewriteMessages(
        "bob-custodian",
        message ->
            message instanceof Message.Settled m
                ? new Message.Refunded(m.tree(), m.attempt(), m.direction())
                : message);
    sell(sim);
    assertBreaks(Promise.NEVER_ONE_LEG, sim::finish);
  }

  @Test
  void catchesALateOutcome() {
    sim.oracle().demandDeadlines();
    sellInOneAttempt(sim);
    sim.runUntilSent("alice", Message.Claim.class);
    sim.faults().isolate(sim.ledger("bob"));
    sim.runFor(ONE_ATTEMPT_MILLIS);
    assertBreaks(Promise.BY_THE_DEADLINE, sim::finish);
  }

  @Test
  void catchesAnAnswerThatNoMajorityHasSynced() {
    // One long segment, since a follower that began another would miss its manifest and halt.
    Simulation roomy = funded(new Simulation(Scripts.aliceAndBob().with(Tuning.DEFAULT), 1));
    roomy.followers("alice").forEach(machine -> machine.drive().wipe());
    sell(roomy);
    assertBreaks(Promise.SAVED_ON_A_MAJORITY, () -> roomy.runFor(100));
  }

  @Test
  void catchesAnOmnibusThatDiffersFromTheParentsFigure() {
    rewriteMessages(
        "bob-custodian",
        message ->
            message instanceof Message.Settled m
                ? new Message.Settled(m.tree(), m.attempt(), m.direction(), m.secret(), Amount.ZERO)
                : message);
    sell(sim);
    assertBreaks(Promise.CONSERVATION, sim::finish);
  }

  @Test
  void catchesAStaleRead() {
    Deal trade = sell(sim);
    sim.runUntilSent("bob", Message.Lock.class);
    AtomicBoolean lying = new AtomicBoolean(true);
    intercept(
        "bob-custodian",
        frame ->
            switch (frame) {
              case LinkFrame.Messages m when lying.get() ->
                  new LinkFrame.Messages(m.acknowledged(), 1, List.of());
              case LinkFrame.Synced m when lying.get() -> new LinkFrame.Synced(m.nonce(), 0);
              default -> frame;
            });
    sim.runUntil("Alice is told", trade.deliverer()::isSettled);
    sim.runFor(1);
    assertThat(sim.balance("bob", SHARES)).isZero();
    lying.set(false);
    assertBreaks(Promise.FRESH_READS, sim::finish);
  }

  @ParameterizedTest
  @ValueSource(strings = {"inside-bob.main", "alice-bank"})
  void catchesAnAccountOrAStrangersNameOnTheWire(String leak) {
    wireFromBob().inject(leak.getBytes(StandardCharsets.UTF_8), sim.world().timeline().micros());
    assertBreaks(Promise.PRIVACY, () -> sim.runFor(100));
  }

  @Test
  void catchesAHeldTradeThatSettles() {
    Deal trade =
        sim.agreeTrade("alice", "bob", Scripts.QUANTITY, Scripts.PRICE, sim.deadlineIn(60_000));
    trade.taker().defer(0, true);
    sim.clients().instruct(trade);
    sim.runFor(2_000);
    Control release =
        new Control.Hold(ClientHistory.client(sim.ledger("bob")), trade.taker().reference(), false);
    sim.clients().submit(sim.ledger("bob"), List.of(release), _ -> {});

    assertBreaks(Promise.CONTROL, sim::finish);
  }

  @Test
  void catchesAHalt() {
    sim.leader("bob")
        .call(
            sim.ledger("bob"),
            _ -> {
              throw new IllegalStateException("a broken invariant");
            });
    assertBreaks(Promise.NO_HALT, sim::finish);
  }

  @Test
  void catchesALockThatIsLeft() {
    sell(sim);
    sim.runUntilSent("bob", Message.Lock.class);
    intercept("bob-custodian", _ -> new LinkFrame.Synced(0, 0));
    assertBreaks(Promise.PROGRESS, sim::finish);
  }

  @Test
  void allowsTheAlarmUntilALateParentHasHadTimeToAnswer() {
    sim.after(3_500, restartBobWhileHisBankIsDown()::heal);
    sim.oracle().awaitRecovery(3_000);
    assertThat(sim.health("bob").alarms()).isEmpty();
    sim.finish();
  }

  @Test
  void afterABlackoutALateRootRaisesAnAlarmThatEndsByItself() {
    Fault late = sim.faults().cutPower(sim.ledger("meridian"));
    sim.cluster().topology().names().stream()
        .filter(ledger -> !ledger.equals(sim.ledger("meridian")))
        .forEach(ledger -> sim.faults().cutPower(ledger).heal());
    sim.runFor(5_000);
    assertThat(sim.health("bob-custodian").alarms()).containsOnlyKeys(Alarm.PARENT_UNHEARD);

    late.heal();
    sim.oracle().awaitRecovery(0);

    assertThat(sim.health("bob-custodian").alarms()).isEmpty();
    sim.finish();
  }

  @Test
  void aCashRootThatRestartedApartKeepsItsAlarmOnlyUntilItsNextQuestion() {
    Fault apart = sim.faults().cut(sim.ledger("meridian"), sim.ledger("caldera"));
    sim.faults().cutPower(sim.ledger("caldera")).heal();
    sim.runFor(15_000);
    apart.heal();
    assertBreaks(Promise.CONSERVATION, sim::heal);

    sim.runFor(400);
    assertThat(sim.health("caldera").alarms()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 3100", "3500, 5300", "60000, 6200"})
  void catchesAParentThatStaysUnheard(int backAfterMillis, int longestWaitMillis) {
    sim.after(backAfterMillis, restartBobWhileHisBankIsDown()::heal);
    intercept("bob-bank", _ -> new LinkFrame.Synced(0, 0));
    long healedMillis = sim.world().timeline().wallMillis();
    sim.oracle().awaitRecovery(3_000);
    assertThat(sim.world().timeline().wallMillis() - healedMillis).isLessThan(longestWaitMillis);
    assertBreaks(Promise.CONSERVATION, sim::heal);
  }

  @Test
  void catchesASureDealWhoseReleaseASoundReplicaDidNotLog() {
    Deal trade = heldTrade();
    sim.faults().cutOneWay(sim.cluster().machines(), sim.followers("bob"));
    expireDespiteARelease(trade);
    assertBreaks(Promise.PROGRESS, () -> sim.oracle().demandSettled(trade, 10_000));
  }

  @Test
  void excusesASureDealOnlyForTheTimeThatItsReleaseSpentAtFailedReplicas() {
    Deal trade = heldTrade();
    sim.group("bob").forEach(sim.faults()::isolate);
    expireDespiteARelease(trade);
    sim.oracle().demandSettled(trade, 10_000);
    assertBreaks(Promise.PROGRESS, () -> sim.oracle().demandSettled(trade, 2_000));
  }

  @Test
  void catchesASureDealWhoseReleaseMetAGroupThatHadNoLeaderAndNoFault() {
    Deal trade = heldTrade();
    List<OneWayWire> wires = cutUnseen("bob");
    sim.runUntil(
        "all are behind", () -> sim.group("bob").stream().noneMatch(SimulatedMachine::isCaughtUp));
    sim.after(10_000, () -> wires.forEach(OneWayWire::mend));
    expireDespiteARelease(trade);
    assertBreaks(Promise.PROGRESS, () -> sim.oracle().demandSettled(trade, 10_000));
  }

  @Test
  void catchesASureDealWhoseMakerWasStrandedOnlyBeforeItsTakerCame() {
    Deal trade = tradeOnHold(24_000);
    sim.group("alice").forEach(machine -> sim.after(6_000, sim.faults().isolate(machine)::heal));
    sim.clients().instruct(trade.maker());
    sim.after(9_000, () -> sim.clients().instruct(trade.taker()));
    sim.runFor(24_000);
    assertThat(trade.taker().outcome()).contains(Status.EXPIRED);
    assertBreaks(Promise.PROGRESS, () -> sim.oracle().demandSettled(trade, 10_000));
  }

  @Test
  void catchesASureDealWhoseTakerCameLateBecauseSoundReplicasKeptItsMakerWaiting() {
    Deal trade = tradeOnHold(24_000);
    List<OneWayWire> wires = cutUnseen("alice");
    sim.after(14_100, () -> wires.forEach(OneWayWire::mend));
    sim.clients().instruct(trade);
    sim.runFor(24_000);
    assertThat(trade.maker().outcome()).contains(Status.EXPIRED);
    assertBreaks(Promise.PROGRESS, () -> sim.oracle().demandSettled(trade, 10_000));
  }

  @Test
  void catchesASureDealThatIsRefusedAsTooNear() {
    sim.group("bob-bank").forEach(machine -> sim.faults().shiftClock(machine, -4_000));
    sim.runFor(12_000);
    Deal trade = sellInOneAttempt(sim);
    sim.runFor(ONE_ATTEMPT_MILLIS);
    assertBreaks(Promise.PROGRESS, () -> sim.oracle().demandSettled(trade));
  }

  /** Stands for a bug that leaves a group with no leader, since no fault is on record. */
  private List<OneWayWire> cutUnseen(String ledger) {
    List<OneWayWire> wires = new ArrayList<>();
    for (SimulatedMachine from : sim.group(ledger)) {
      sim.group(ledger).stream()
          .filter(to -> !to.equals(from))
          .forEach(to -> wires.add(sim.world().wires().between(from.id(), to.id())));
    }
    wires.forEach(OneWayWire::cut);
    return wires;
  }

  private Deal tradeOnHold(long millis) {
    Deal trade =
        sim.agreeTrade("alice", "bob", Scripts.QUANTITY, Scripts.PRICE, sim.deadlineIn(millis));
    trade.taker().defer(0, true);
    return trade;
  }

  private Deal heldTrade() {
    Deal trade = tradeOnHold(20_000);
    sim.clients().instruct(trade);
    sim.runUntil("it is held", trade.taker()::isAccepted);
    return trade;
  }

  private void expireDespiteARelease(Deal trade) {
    sim.clients().release(trade.taker());
    sim.runFor(14_000);
    sim.heal();
    assertThat(trade.taker().outcome()).contains(Status.EXPIRED);
  }

  private Fault restartBobWhileHisBankIsDown() {
    Fault outage = sim.faults().cutPower(sim.ledger("bob-bank"));
    sim.faults().cutPower(sim.ledger("bob")).heal();
    sim.runFor(5_000);
    assertThat(sim.health("bob").alarms()).containsOnlyKeys(Alarm.PARENT_UNHEARD);
    return outage;
  }

  private OneWayWire wireFromBob() {
    return sim.world().wires().between(sim.leader("bob").id(), sim.leader("bob-bank").id());
  }

  private void rewriteMessages(String toBobFrom, UnaryOperator<Message> change) {
    intercept(
        toBobFrom,
        frame ->
            frame instanceof LinkFrame.Messages(long acknowledged, long first, List<Message> all)
                ? new LinkFrame.Messages(acknowledged, first, all.stream().map(change).toList())
                : frame);
  }

  private void intercept(String toBobFrom, UnaryOperator<LinkFrame> change) {
    Interception.place(sim.cluster(), sim.ledger(toBobFrom), sim.ledger("bob"), change);
  }

  private static void assertBreaks(Promise promise, Runnable run) {
    assertThatThrownBy(run::run)
        .isInstanceOfSatisfying(
            Violation.class, v -> assertThat(v.promise()).as(v.getMessage()).isEqualTo(promise));
  }
}
