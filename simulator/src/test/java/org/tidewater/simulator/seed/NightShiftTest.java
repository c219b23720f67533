package org.tidewater.simulator.seed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Dice;

class NightShiftTest {
  @Test
  void aChildThatRestartedWhileItsParentWasLostIsRebuiltInTheEnd() {
    Simulation sim =
        Simulation.start(Layout.of(TopologyBuilder.ofInstitutions("alice")).bookmarked(), 1);
    LedgerName alice = sim.ledger("alice");
    LedgerName custodian = sim.ledger("alice-custodian");
    sim.oracle().transcript().stop();
    sim.fund("alice", SHARES, 100);
    sim.runFor(3_000);
    byte[] backup = sim.backUp(custodian);
    sim.fund("alice", SHARES, 10);
    sim.clients().stopFollowing();
    NightShift operators = new NightShift(sim, new PaperTrail(sim, new Dice(1)), false);

    Fault outage = sim.faults().cutPower(alice);
    sim.faults().ofKeepers().restore(custodian, backup).heal();
    sim.oracle().forgetWhatNeverLeft(custodian);
    operators.workFor(10_000);
    outage.heal();
    operators.workFor(10_000);
    assertThat(sim.cluster().books(custodian).rebuild().absent()).containsExactly(alice);

    operators.finish();

    assertThat(sim.cluster().books(custodian).rebuild().absent()).isEmpty();
    assertThat(sim.cluster().books(alice).loss().isRebuilt()).isTrue();
  }
}
