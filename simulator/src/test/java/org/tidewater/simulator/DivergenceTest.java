package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.answer.ReplicaStatus.Phase;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.world.SimulatedMachine;

/** One replica's books stop following from the log, as bad memory or a bug could make them. */
class DivergenceTest {
  private static final String ALICE = "alice";

  private final List<String> log = new ArrayList<>();
  private Simulation sim;

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "5, false", "5, true"})
  void theOneThatDiffersStopsAndTheLedgerGoesOn(int replicas, boolean leader) {
    start(replicas);
    sim.oracle().expectDigestsToDiffer();
    SimulatedMachine odd = leader ? sim.leader(ALICE) : sim.followers(ALICE).getFirst();
    tamperWith(odd);

    Deal trade = Scripts.sell(sim);
    sim.runFor(1_000);

    assertThat(phase(odd)).isEqualTo(Phase.DIVERGED);
    assertThat(log).filteredOn(line -> line.contains("has diverged")).hasSize(1);
    assertThat(sim.read(ALICE, odd).page()).isEmpty();
    sim.runUntil("the trade settles", () -> trade.deliverer().isSettled());
    assertThat(sim.group(ALICE)).filteredOn(SimulatedMachine::isCaughtUp).hasSize(replicas - 1);

    sim.faults().emptyDisk(odd).heal();
    sim.finish();
    assertThat(sim.balance(ALICE, CASH)).isEqualTo(Scripts.PRICE);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void twoThatDisagreeServeNobodyUntilTheThirdDecides(boolean leader) {
    start(3);
    sim.oracle().expectDigestsToDiffer();
    SimulatedMachine odd = leader ? sim.leader(ALICE) : sim.followers(ALICE).getFirst();
    SimulatedMachine sound = leader ? sim.followers(ALICE).getFirst() : sim.leader(ALICE);
    Fault absence = sim.faults().kill(sim.followers(ALICE).getLast());
    tamperWith(odd);
    Scripts.sell(sim);
    sim.runFor(2_000);

    for (SimulatedMachine machine : List.of(odd, sound)) {
      assertThat(phase(machine)).isEqualTo(Phase.CATCHING_UP);
      assertThat(sim.read(ALICE, machine).page()).isEmpty();
    }

    absence.heal();
    sim.runUntil("the odd one stops", () -> phase(odd) == Phase.DIVERGED);
    sim.runUntil("the sound one serves", sound::isCaughtUp);
    sim.faults().emptyDisk(odd).heal();
    sim.finish();
    assertThat(sim.balance(ALICE, SHARES)).isZero();
  }

  @Test
  void anyOtherRunFailsOnADifference() {
    start(3);
    tamperWith(sim.followers(ALICE).getFirst());
    Scripts.sell(sim);

    assertThatThrownBy(() -> sim.runFor(1_000)).hasMessageContaining("running digest differs");
  }

  @Test
  void theOneThatDiffersGivesNoAnswerFirst() {
    start(3);
    sim.oracle().expectDigestsToDiffer();
    SimulatedMachine odd = sim.leader(ALICE);
    tamperWith(odd);

    assertThat(sim.read(ALICE, odd).page()).isEmpty();
  }

  private void start(int replicas) {
    Layout layout = Scripts.aliceAndBob().placing(ALICE, Layout.hostsCalled(ALICE, replicas));
    sim = Scripts.funded(new Simulation(layout, 1));
    sim.cluster()
        .watch(
            new SimulatedMachine.Watcher() {
              @Override
              public void logged(SimulatedMachine machine, String line) {
                log.add(line);
              }
            });
    sim.runFor(1_000);
  }

  private void tamperWith(SimulatedMachine machine) {
    Ledger books = (Ledger) machine.replica(sim.ledger(ALICE)).orElseThrow().inspect();
    books.apply(books.nowMillis(), new Command.Open(new AccountPath("unlogged")));
  }

  private Phase phase(SimulatedMachine machine) {
    return machine.replica(sim.ledger(ALICE)).orElseThrow().status().phase();
  }
}
