package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.SimulatedMachine;

/** A site is cut off, with every leader and every keeper, just as one leader hands over. */
class LostSiteTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40, 60, 90})
  void tradesThatAreUnderWaySettleWithinTheLaddersAllowance(int afterHandoverMillis) {
    Simulation sim =
        Simulation.start(Layout.of(TopologyBuilder.ofInstitutions("alice", "bob")).kept(false), 1);
    FailoversInTurnTest.setRoundTrip(sim, 20);
    sim.fund("alice", TopologyBuilder.SHARES, 1_000);
    sim.fund("bob", TopologyBuilder.CASH, 1_000);
    sim.runFor(15_000);
    sim.oracle().demandDeadlines();
    List<Deal> trades = new ArrayList<>();
    for (int left = 50; left > 0; left--) {
      trades.add(sim.trade("alice", "bob", 1, 1));
      sim.runFor(20);
    }
    List<LedgerName> ledgers = List.copyOf(sim.cluster().topology().names());
    List<SimulatedMachine> site = ledgers.stream().map(one -> sim.leader(one.value())).toList();
    List<SimulatedMachine> rest =
        sim.cluster().machines().stream().filter(one -> !site.contains(one)).toList();
    int successor = sim.group("alice").indexOf(sim.followers("alice").getFirst());

    sim.leader("alice").call(sim.ledger("alice"), replica -> replica.handOver(successor));
    sim.runFor(afterHandoverMillis);
    sim.faults().cutOneWay(site, rest);
    sim.faults().cutOneWay(rest, site);
    ledgers.forEach(ledger -> sim.faults().ofKeepers().cut(ledger, true, true));
    sim.runFor(3_000);

    assertThat(trades).allMatch(Deal::isSettled);
    sim.finish();
  }

  @Test
  void aDistantBanksUncoveredChildrenDoNotFillItsLogWithTheirTags() {
    TopologyBuilder sketch = TopologyBuilder.ofInstitutions("alice");
    for (int child = 0; child < 24; child++) {
      sketch.institution("child-" + child, "alice-custodian", "alice-bank");
    }
    Simulation sim = Simulation.start(Layout.of(sketch).kept(false), 1);
    FailoversInTurnTest.setRoundTrip(sim, 20);
    sim.runFor(2_000);
    LedgerName bank = sim.ledger("alice-bank");
    for (LedgerName child : sim.cluster().topology().children(bank, Tree.CASH)) {
      sim.faults().ofKeepers().cut(child, true, true);
    }
    sim.runFor(3_000);
    Replica leader = sim.leader("alice-bank").replica(bank).orElseThrow();
    long before = leader.status().lastIndex();

    sim.runFor(1_000);

    assertThat(leader.status().lastIndex() - before).isBetween(20L, 70L);
    sim.finish();
  }
}
