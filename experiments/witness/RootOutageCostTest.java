package org.tidewater.simulator;

import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.CENTRAL_BANK;
import static org.tidewater.simulator.layout.TopologyBuilder.DEPOSITORY;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.ArrayList;
import java.util.List;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;

/** A measurement: who is told late when a root fails amid 200 trades, 20 a second. */
class RootOutageCostTest {
  private static final int TERM_MILLIS = 25_000;

  enum Failure {
    NONE,
    BOTH_LEADERS,
    DEPOSITORY_DOWN,
    CASH_ROOT_DOWN;

    Fault strike(Simulation sim) {
      return switch (this) {
        case NONE -> Fault.allOf(List.of());
        case BOTH_LEADERS ->
            Fault.allOf(
                List.of(
                    sim.faults().cutPower(sim.leader(DEPOSITORY)),
                    sim.faults().cutPower(sim.leader(CENTRAL_BANK))));
        case DEPOSITORY_DOWN -> sim.faults().cutPower(sim.ledger(DEPOSITORY));
        case CASH_ROOT_DOWN -> sim.faults().cutPower(sim.ledger(CENTRAL_BANK));
      };
    }
  }

  @CartesianTest
  void count(
      @CartesianTest.Enum Failure failure,
      @CartesianTest.Values(booleans = {false, true}) boolean bids,
      @CartesianTest.Values(ints = {1, 2, 3}) int seed) {
    Simulation sim =
        Simulation.start(
            Layout.of(TopologyBuilder.ofInstitutions("alice", "bob")).kept(false), seed);
    sim.fund("alice", SHARES, 10_000);
    sim.fund("bob", CASH, 100_000);
    sim.runFor(5_000);
    Scripts.choosePath(sim, bids);
    List<Deal> deals = new ArrayList<>();
    List<Fault> faults = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      if (i == 100) {
        faults.add(failure.strike(sim));
      }
      Deal deal = sim.agreeTrade("alice", "bob", 10, 100, sim.deadlineIn(TERM_MILLIS));
      sim.clients().instruct(deal);
      deals.add(deal);
      sim.runFor(50);
    }
    sim.runFor(TERM_MILLIS + 5_000);

    System.out.printf(
        "COST %s bids=%s seed=%d settled=%d untoldSellers=%d untoldBuyers=%d buyerLocks=%d meanMs=%.0f%n",
        failure,
        bids,
        seed,
        deals.stream().filter(Deal::isSettled).count(),
        deals.stream().filter(deal -> isUntold(deal.deliverer())).count(),
        deals.stream().filter(deal -> isUntold(deal.receiver())).count(),
        sim.health("bob").locks(),
        deals.stream()
            .filter(Deal::isSettled)
            .mapToLong(
                deal ->
                    Math.max(deal.deliverer().toldMicros(), deal.receiver().toldMicros())
                        - deal.maker().sentMicros())
            .average()
            .orElse(0) / 1000);
  }

  private static boolean isUntold(SimulatedParty party) {
    return party.isAccepted() && party.outcome().isEmpty();
  }
}
