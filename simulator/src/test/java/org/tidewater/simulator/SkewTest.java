package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.FailoversInTurnTest.deepest;
import static org.tidewater.simulator.FailoversInTurnTest.sell;
import static org.tidewater.simulator.FailoversInTurnTest.shiftClocks;
import static org.tidewater.simulator.Scripts.PRICE;
import static org.tidewater.simulator.Scripts.QUANTITY;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Status;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.SimulatedMachine;

/** Which deadlines the deepest fund takes while ledgers' clocks differ, and afterwards. */
class SkewTest {
  @ParameterizedTest
  @ValueSource(ints = {-1_400, -1_000, 1_000, 1_400})
  void aTenSecondTradeSettlesThoughTheCashRootsClocksAreASecondOut(int errorMillis) {
    Simulation sim = deepest(0);
    shiftClocks(sim, TopologyBuilder.CENTRAL_BANK, errorMillis);

    Deal trade = sell(sim);
    sim.finish();

    assertThat(trade.isSettled()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-4_000, -1_600, 1_600, 4_000})
  void aTradeSettlesOrIsRefusedThoughTheCashRootsClocksAreSecondsOut(int errorMillis) {
    Simulation sim = deepest(0);
    shiftClocks(sim, TopologyBuilder.CENTRAL_BANK, errorMillis);

    Deal near = sell(sim);
    Deal far = sell(sim, 30_000);
    sim.runFor(30_000);

    assertThat(near.deliverer().refusal()).contains(Refusal.DEADLINE_TOO_NEAR);
    assertThat(far.isSettled()).isTrue();
  }

  @Test
  void aPartyWhoseOwnClocksAreSlowStillHearsInTimeThatItHasExpired() {
    Simulation sim = deepest(0);
    shiftClocks(sim, "fund", -8_000);

    Deal trade = sim.agreeTrade("fund", "bob", 2 * QUANTITY, PRICE, sim.deadlineIn(40_000));
    sim.clients().instruct(trade);
    sim.runFor(40_000);

    assertThat(trade.deliverer().outcome()).contains(Status.EXPIRED);
  }

  @Test
  void nearDeadlinesAreTakenAgainSoonAfterTheClocksAreMended() {
    Simulation sim = deepest(0);
    shiftClocks(sim, TopologyBuilder.CENTRAL_BANK, -4_000).forEach(Fault::heal);
    sim.runFor(1_000);

    Deal trade = sell(sim);
    sim.finish();

    assertThat(trade.isSettled()).isTrue();
  }

  /** No new leader knows its descent until the one above it does. */
  @Test
  void soAreTheyWhenTheClocksAreMendedByARestartOfEveryLedger() {
    Simulation sim = deepest(0);
    shiftClocks(sim, "fund", -4_000);
    sim.cluster().machines().forEach(SimulatedMachine::cutPower);
    sim.heal();
    sim.runFor(1_500);

    Deal trade = sell(sim);
    sim.finish();

    assertThat(trade.isSettled()).isTrue();
  }

  @Test
  void andSoonAfterTheEndOfACutThatHidTheirMending() {
    Simulation sim = deepest(0);
    List<Fault> skew = shiftClocks(sim, TopologyBuilder.CENTRAL_BANK, -4_000);
    Fault cut = sim.faults().isolate(sim.ledger("alice"));
    skew.forEach(Fault::heal);
    sim.runFor(20_000);
    assertThat(sim.cluster().books(sim.ledger("fund")).wideningMillis()).isPositive();
    cut.heal();
    sim.runFor(1_500);

    Deal trade = sell(sim);
    sim.finish();

    assertThat(trade.isSettled()).isTrue();
  }

  @Test
  @ExpectedToFail(value = "closing-trade", withExceptions = AssertionError.class)
  void nearDeadlinesAreTakenAsSoonAsTheClocksAreMended() {
    Simulation sim = deepest(0);
    shiftClocks(sim, TopologyBuilder.CENTRAL_BANK, -4_000).forEach(Fault::heal);

    Deal trade = sell(sim);
    sim.finish();

    assertThat(trade.isSettled()).isTrue();
  }

  /** Each jump looks like a suspension, after which a leader has only its own clock to go by. */
  @Test
  void aLeadersOwnWrongClockWidensNothing() {
    Simulation sim = deepest(0);
    Deal trade = sim.agreeTrade("fund", "bob", QUANTITY, PRICE, sim.deadlineIn(30_000));
    sim.clients().instruct(trade.deliverer());
    sim.runFor(100);

    SimulatedMachine leader = sim.leader("fund");
    for (int millis = 0; millis < 10_500; millis += 5) {
      sim.faults().shiftClock(leader, 2_000);
      sim.runFor(5);
    }
    sim.runFor(1_000);
    sim.clients().instruct(trade.receiver());
    sim.finish();

    assertThat(trade.isSettled()).isTrue();
  }

  /** No two clocks are ever over a second apart, but two comparisons of different ages say two. */
  @Test
  void norDoesAParentsClockThatMovesWithinTheLaddersSkew() {
    Simulation sim = deepest(0);
    shiftClocks(sim, "fund", 1_000);
    shiftClocks(sim, "alice", 1_000).forEach(Fault::heal);

    sim.faults().kill(sim.leader("fund"));

    assertNeverWidens(sim);
  }

  /** A shift is a brief suspension, which a later step must not count again. */
  @Test
  void norDoesAStepAfterABriefSuspension() {
    Simulation sim = deepest(0);
    shiftClocks(sim, "fund", 900);

    sim.faults().stepClocks(sim.group("fund"), 3_600_000);

    assertNeverWidens(sim);
  }

  private static void assertNeverWidens(Simulation sim) {
    for (int millis = 0; millis < 12_000; millis += 50) {
      sim.runFor(50);
      assertThat(sim.cluster().books(sim.ledger("fund")).wideningMillis()).isZero();
    }
  }

  @Test
  void aWideningEndsThoughTheParentChangedItsLeaderUnheard() {
    Simulation sim = deepest(0);
    List<Fault> skew = shiftClocks(sim, TopologyBuilder.CENTRAL_BANK, -4_000);
    assertThat(sim.cluster().books(sim.ledger("fund")).wideningMillis()).isPositive();
    Fault cut = sim.faults().cut(sim.ledger("alice"), sim.ledger("fund"));
    Fault pause = sim.faults().pause(sim.leader("alice"));
    sim.runFor(5_000);
    pause.heal();
    skew.forEach(Fault::heal);
    sim.runFor(5_000);

    cut.heal();
    sim.runFor(3_000);

    assertThat(sim.cluster().books(sim.ledger("fund")).wideningMillis()).isZero();
  }
}
