package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.SimulatedMachine;

/** An institution joins two parents that are in the middle of a trade, and are losing machines. */
class LateChildTest {
  private static final LedgerName CAROL = new LedgerName("carol");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void replicasThatMissedTheAdmissionServeTheChild(int seed) {
    TopologyBuilder sketch =
        TopologyBuilder.ofInstitutions("alice", "bob")
            .institution("carol", "alice-custodian", "bob-bank");
    Simulation sim = Simulation.start(Layout.of(sketch).joiningLate(List.of(CAROL)), seed);
    sim.fund("alice", SHARES, 100);
    sim.fund("bob", CASH, 5_000);
    SimulatedMachine away = sim.followers("alice-custodian").getFirst();
    sim.faults().emptyDisk(away);
    Deal underWay = sim.trade("alice", "bob", 10, 500);
    BooleanSupplier admitted = sim.admit(CAROL);
    sim.runFor(seed);
    sim.faults().cutPower(sim.leader("bob-bank"));
    sim.runUntil("both parents have admitted it", admitted);
    sim.heal();
    assertThat(underWay.isSettled()).isTrue();

    sim.faults().kill(sim.leader("alice-custodian"));
    sim.fund("carol", CASH, 700);
    Deal first = sim.trade("alice", "carol", 20, 700);
    sim.runUntil("the newcomer's trade settles", first::isSettled);
    sim.heal();
    sim.cluster().machines().forEach(SimulatedMachine::cutPower);
    sim.finish();

    assertThat(sim.balance("carol", SHARES)).isEqualTo(20);
    assertThat(away.replica(sim.ledger("alice-custodian")).orElseThrow().inspect().joined())
        .extracting(Newcomer::name)
        .containsExactly(CAROL);
  }

  @Test
  void aChildThatIsNotAdmittedIsNotHeardUntilItIs() {
    TopologyBuilder sketch =
        TopologyBuilder.ofInstitutions("alice")
            .institution("carol", "alice-custodian", "alice-bank");
    Simulation sim = Simulation.start(Layout.of(sketch).joiningLate(List.of(CAROL)), 1);
    sim.fund("alice", SHARES, 100);
    Deal gift = sim.transfer("alice", "carol", SHARES, 5);
    sim.runFor(4_000);
    assertThat(gift.isSettled()).isFalse();

    sim.runUntil("it is admitted", sim.admit(CAROL));
    sim.finish();
    assertThat(gift.isSettled()).isTrue();
  }
}
