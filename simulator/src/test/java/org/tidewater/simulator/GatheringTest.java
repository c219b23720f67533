package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.SimulatedMachine;

class GatheringTest {
  @Test
  void aStrayLeaderGoesBackToTheHostThatLeadsTheRest() {
    Layout layout = Layout.of(TopologyBuilder.ofInstitutions("alice"));
    for (LedgerName ledger : layout.topology().names()) {
      layout = layout.placing(ledger.value(), Layout.hostsCalled("shared", 3));
    }
    Simulation sim = Simulation.start(layout, 1);
    SimulatedMachine home = sim.leader("alice");
    SimulatedMachine away = sim.followers("alice").getFirst();

    home.call(sim.ledger("alice"), replica -> replica.handOver(sim.group("alice").indexOf(away)));
    sim.runFor(5_000);
    assertThat(sim.leader("alice")).isEqualTo(away);
    sim.runFor(15_000);

    assertThat(sim.leader("alice")).isEqualTo(home);
    assertThat(sim.leader("alice-bank")).isEqualTo(home);
  }
}
