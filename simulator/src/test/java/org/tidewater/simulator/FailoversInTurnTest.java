package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.Scripts.ONE_ATTEMPT_MILLIS;
import static org.tidewater.simulator.Scripts.PRICE;
import static org.tidewater.simulator.Scripts.QUANTITY;

import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation;

/**
 * Every ledger between the cash root and the deepest fund loses its leader, at the worst moment.
 */
class FailoversInTurnTest {
  static final List<String> DESCENT =
      List.of(
          TopologyBuilder.CENTRAL_BANK,
          TopologyBuilder.DEPOSITORY,
          "upper",
          "middle",
          "lower",
          "alice",
          "fund");

  enum Failure {
    PAUSE,
    POWER_CUT,
    ISOLATION;

    Fault strike(Faults faults, SimulatedMachine machine) {
      return switch (this) {
        case PAUSE -> faults.pause(machine);
        case POWER_CUT -> faults.cutPower(machine);
        case ISOLATION -> faults.isolate(machine);
      };
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PAUSE, 0, true", "POWER_CUT, 0, true", "ISOLATION, 0, true", "PAUSE, 20, true",
        "PAUSE, 60, true",
    "PAUSE, 0, false", "POWER_CUT, 0, false", "ISOLATION, 0, false", "PAUSE, 20, false",
        "PAUSE, 60, false"
  })
  void aRefundIsBookedByTheDeadline(Failure failure, int roundTripMillis, boolean bids) {
    Simulation sim = deepest(roundTripMillis);
    Scripts.choosePath(sim, bids);
    refundThroughFailovers(sim, sell(sim), failure, bids, () -> {});
  }

  private static void refundThroughFailovers(
      Simulation sim, Deal trade, Failure failure, boolean bids, Runnable beforeTheFirst) {
    Attempt attempt = Scripts.awaitAttempt(sim);
    // A bid's cash is locked already, so there it is the claim that never arrives.
    Fault unpaid = Scripts.clog(sim, bids ? "alice" : "bob", "bob-bank");
    sim.runUntilSent(TopologyBuilder.DEPOSITORY, Message.Locked.class);
    long errorMillis = sim.leader(TopologyBuilder.CENTRAL_BANK).clockErrorMillis();
    Scripts.runTo(sim, attempt.cutoff().epochMillis() - errorMillis - 1);
    assertThat(DESCENT.subList(1, DESCENT.size())).allMatch(name -> sim.health(name).locks() > 0);

    beforeTheFirst.run();
    // Each is struck as the outcome leaves for it, so no failover overlaps the next.
    for (String ledger : DESCENT) {
      failure.strike(sim.faults(), sim.leader(ledger));
      sim.runUntil(
          ledger + " has refunded",
          () ->
              ledger.equals(TopologyBuilder.CENTRAL_BANK)
                  ? sim.cluster().books(sim.ledger(ledger)).nowMillis()
                      >= attempt.cutoff().epochMillis()
                  : sim.health(ledger).locks() == 0);
      unpaid.heal();
    }
    sim.runUntil("the fund is told", () -> trade.deliverer().outcome().isPresent());

    assertThat(trade.deliverer().outcome()).contains(Status.EXPIRED);
    sim.finish();
  }

  /** Nothing could have warned of it, and seven such failovers outlast the trade's ten seconds. */
  @Test
  @ExpectedToFail(value = "sudden-slowness", withExceptions = Violation.class)
  void aRefundIsBookedByTheDeadlineWhenEveryStepIsSlow() {
    Simulation sim = deepest(0);
    Scripts.choosePath(sim, false);
    refundThroughFailovers(sim, sell(sim), Failure.PAUSE, false, () -> setRoundTrip(sim, 400));
  }

  /** An idle group's round trips wait for no sync, and so are quick. */
  @ParameterizedTest
  @CsvSource({"120, false", "150, false", "150, true", "250, false", "250, true"})
  void aRefundIsBookedByTheDeadlineWhenEveryDiskHasLongBeenSlow(int syncMillis, boolean bids) {
    refundOnSlowDisks(deepest(0), syncMillis, bids);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 150})
  void andWhenThoseDisksAreFarApartToo(int syncMillis) {
    refundOnSlowDisks(deepest(60), syncMillis, false);
  }

  @Test
  void aSlowSpellWidensNothingAndDisksThatAreMendedTakeNearDeadlinesAgain() {
    Simulation sim = deepest(0);
    sim.cluster().machines().forEach(machine -> sim.faults().slowDisk(machine, 150_000));
    LongSupplier widening = () -> sim.cluster().books(sim.ledger("fund")).wideningMillis();
    sim.runFor(29_000);
    assertThat(widening.getAsLong()).isZero();
    sim.runFor(31_000);
    assertThat(widening.getAsLong()).isPositive();

    sim.faults().healAll();
    sim.runFor(20_000);

    assertThat(widening.getAsLong()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soIsItWithSyncsOfATenthOfASecond(boolean bids) {
    refundOnSlowDisks(deepest(0), 100, bids);
  }

  private static void refundOnSlowDisks(Simulation sim, int syncMillis, boolean bids) {
    sim.cluster().machines().forEach(machine -> sim.faults().slowDisk(machine, 1_000 * syncMillis));
    sim.runFor(60_000);
    Scripts.choosePath(sim, bids);
    refundThroughFailovers(sim, sellAtTheLastMoment(sim), Failure.PAUSE, bids, () -> {});
  }

  @ParameterizedTest
  @CsvSource({"120, true", "120, false", "250, true", "250, false", "400, true", "400, false"})
  void farApartTheNearestDeadlineThatIsTakenIsKept(int roundTripMillis, boolean bids) {
    Simulation sim = deepest(0);
    setRoundTrip(sim, roundTripMillis);
    sim.runFor(90_000);
    Scripts.choosePath(sim, bids);

    refundThroughFailovers(sim, sellAtTheLastMoment(sim), Failure.PAUSE, bids, () -> {});
  }

  @ParameterizedTest
  @CsvSource({
    "-8000, true",
    "-4000, true",
    "-4000, false",
    "3000, true",
    "3000, false",
    "-1400, false",
    "-1000, true",
    "1000, false",
    "1400, true"
  })
  void soIsItWhenTheCashRootsClocksAreWrong(int errorMillis, boolean bids) {
    Simulation sim = deepest(0);
    shiftClocks(sim, TopologyBuilder.CENTRAL_BANK, errorMillis);
    Scripts.choosePath(sim, bids);

    refundThroughFailovers(sim, sellAtTheLastMoment(sim), Failure.PAUSE, bids, () -> {});
  }

  static List<Fault> shiftClocks(Simulation sim, String ledger, int errorMillis) {
    List<Fault> faults =
        sim.group(ledger).stream().map(one -> sim.faults().shiftClock(one, errorMillis)).toList();
    sim.runFor(60_000);
    return faults;
  }

  /** With time for the buyer to be instructed too, and for one attempt to start. */
  private static Deal sellAtTheLastMoment(Simulation sim) {
    long wideningMillis = sim.cluster().books(sim.ledger("fund")).wideningMillis();
    return sell(sim, wideningMillis == 0 ? ONE_ATTEMPT_MILLIS : 15_750 + wideningMillis + 7_000);
  }

  /** A resting group takes up to two seconds to miss its leader, and the votes take one sync. */
  @Test
  void survivorsWithSlowDisksElectALeaderWithinThreeSeconds() {
    Simulation sim = deepest(0);
    int dead = loseLeaderAmongSlowDisks(sim);

    sim.runFor(3_000);

    assertThat(sim.cluster().replicas(sim.ledger("bob")))
        .hasSize(2)
        .allMatch(replica -> replica.status().leader().orElse(dead) != dead);
  }

  /** At every moment of its beat. With syncs of up to 375 ms, that is within three seconds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 375, 900})
  void aRestingGroupServesAgainAfterItsBeatAndTwoSyncs(int syncMillis) {
    for (int phaseMillis = 0; phaseMillis < 2_000; phaseMillis += 250) {
      Simulation sim = Simulation.start(Layout.of(TopologyBuilder.ofInstitutions("bob")), 1);
      sim.runFor(15_000 + phaseMillis);
      sim.group("bob").forEach(machine -> sim.faults().slowDisk(machine, 1_000 * syncMillis));
      sim.faults().cutPower(sim.leader("bob"));

      sim.runFor(2_250 + 2 * syncMillis);

      assertThat(sim.cluster().leader(sim.ledger("bob"))).isPresent();
    }
  }

  /** No leader can serve sooner than one sync for the votes, and one for its first entry. */
  @Test
  void whenWorkIsWaitingTheirLeaderServesAfterTwoSyncs() {
    Simulation sim = deepest(0);
    int dead = loseLeaderAmongSlowDisks(sim);
    sim.clients().read(sim.ledger("bob"), sim.group("bob").get((dead + 1) % 3), null);

    sim.runFor(2 * 900 + 400);

    assertThat(sim.cluster().leader(sim.ledger("bob"))).isPresent();
  }

  private static int loseLeaderAmongSlowDisks(Simulation sim) {
    SimulatedMachine leader = sim.leader("bob");
    sim.group("bob").forEach(machine -> sim.faults().slowDisk(machine, 900_000));
    sim.faults().cutPower(leader);
    return sim.group("bob").indexOf(leader);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 60})
  void aTradeInstructedTenSecondsBeforeItsDeadlineSettles(int roundTripMillis) {
    Simulation sim = deepest(roundTripMillis);
    sim.runFor(60_000);

    Deal trade = sell(sim);
    sim.finish();

    assertThat(trade.isSettled()).isTrue();
  }

  @Test
  void soDoesOneAtTheFurthestSupportedDistanceWithSlowDisks() {
    Simulation sim = deepest(60);
    sim.cluster().machines().forEach(machine -> machine.setSyncMicros(40_000));
    sim.runFor(60_000);

    Deal trade = sell(sim);
    sim.finish();

    assertThat(trade.isSettled()).isTrue();
  }

  static Deal sell(Simulation sim) {
    return sell(sim, ONE_ATTEMPT_MILLIS);
  }

  static Deal sell(Simulation sim, long termMillis) {
    Deal trade = sim.agreeTrade("fund", "bob", QUANTITY, PRICE, sim.deadlineIn(termMillis));
    sim.clients().instruct(trade);
    return trade;
  }

  /** A round trip of zero leaves the wires as they are, at a few milliseconds. */
  static Simulation deepest(int roundTripMillis) {
    TopologyBuilder sketch =
        TopologyBuilder.ofInstitutions("bob")
            .custodian("upper", TopologyBuilder.DEPOSITORY)
            .custodian("middle", "upper")
            .custodian("lower", "middle")
            .institution("alice", "lower", "bob-bank")
            .fund("fund", "alice");
    Simulation sim = new Simulation(Layout.of(sketch), 1);
    setRoundTrip(sim, roundTripMillis);
    sim.boot();
    sim.fund("fund", TopologyBuilder.SHARES, QUANTITY);
    sim.fund("bob", TopologyBuilder.CASH, PRICE);
    sim.runFor(15_000);
    sim.oracle().demandDeadlines();
    return sim;
  }

  static void setRoundTrip(Simulation sim, int roundTripMillis) {
    for (SimulatedMachine from : sim.cluster().machines()) {
      for (SimulatedMachine to : sim.cluster().machines()) {
        if (roundTripMillis > 0 && !from.equals(to)) {
          sim.world().wires().between(from.id(), to.id()).setLatency(500 * roundTripMillis, 500);
        }
      }
    }
  }
}
