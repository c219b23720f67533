package org.tidewater.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;

/** Books from a keeper may lack work until the referee says otherwise, so they judge no request. */
class UnprovedStartTest {
  @Test
  void notEvenUnderTheirSecondLeader() {
    Simulation sim =
        Simulation.start(Layout.of(TopologyBuilder.ofInstitutions("alice")).kept(false), 1);
    LedgerName alice = sim.ledger("alice");
    AccountPath other = new AccountPath(ClientHistory.marker(alice) + "other");
    sim.open(Map.of(alice, List.of(other)));
    sim.fund("alice", TopologyBuilder.SHARES, 10);
    sim.runFor(5_000);
    LedgerName referee =
        requireNonNull(sim.cluster().books(alice).recovery().protection().referee());
    Fault cut = sim.faults().cut(alice, referee);
    sim.faults().ofKeepers().wipe(alice).heal();
    sim.oracle().forgetWhatNeverLeft(alice);
    sim.runUntil("it has a leader", () -> sim.cluster().leader(alice).isPresent());
    sim.runUntil(
        "its turn is logged", () -> isTurning(sim.cluster().books(alice).recovery().protection()));
    sim.runFor(100); // Before it has given up waiting for that parent.
    sim.faults().kill(sim.leader("alice")).heal();

    Leg one = new Leg(TopologyBuilder.SHARES, new Amount(1));
    SimulatedParty move =
        sim.clients().prepare(alice, new Order.Move(Simulation.mainAccount(alice), other, one));
    sim.clients().instruct(move);
    sim.runFor(10_000);
    assertThat(sim.cluster().books(alice).recovery().protection().isReloaded()).isTrue();
    assertThat(sim.cluster().books(alice).lookUp(ClientHistory.client(alice), move.reference()))
        .isNull();

    cut.heal();
    sim.runUntil("the move is booked", move::isSettled);
    sim.finish();
  }

  private static boolean isTurning(Protection protection) {
    return protection.isReloaded() && !protection.owesTurn();
  }
}
