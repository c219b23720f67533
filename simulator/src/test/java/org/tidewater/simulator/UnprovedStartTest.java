package org.tidewater.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Order;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;

/** Books from a keeper may lack work until the referee says otherwise, so they judge no request. */
class UnprovedStartTest {
  @Test
  void notEvenUnderTheirSecondLeader() {
    TopologyBuilder network =
        TopologyBuilder.ofInstitutions("alice").institution("bob", "alice-custodian", "alice-bank");
    Simulation sim = Simulation.start(Layout.of(network).kept(false), 1);
    LedgerName alice = sim.ledger("alice");
    AccountPath other = new AccountPath(ClientHistory.marker(alice) + "other");
    sim.open(Map.of(alice, List.of(other)));
    sim.fund("alice", TopologyBuilder.SHARES, 10);
    sim.runFor(5_000);
    LedgerName referee =
        requireNonNull(sim.cluster().books(alice).recovery().protection().referee());
    // While it waits for its other child, a restored referee confirms a link but grants no turn.
    byte[] backup = sim.backUp(referee);
    var _ = sim.faults().isolate(sim.ledger("bob"));
    sim.faults().ofKeepers().restore(referee, backup).heal();
    sim.faults().ofKeepers().wipe(alice).heal();
    List.of(alice, referee).forEach(sim.oracle()::forgetWhatNeverLeft);
    sim.runFor(10_000);
    sim.faults().kill(sim.leader("alice")).heal();

    Leg one = new Leg(TopologyBuilder.SHARES, new Amount(1));
    SimulatedParty move =
        sim.clients().prepare(alice, new Order.Move(Simulation.mainAccount(alice), other, one));
    sim.clients().instruct(move);
    sim.runFor(10_000);
    assertThat(sim.cluster().books(alice).recovery().protection().isReloaded()).isTrue();
    assertThat(sim.cluster().books(alice).lookUp(ClientHistory.client(alice), move.reference()))
        .isNull();
  }
}
