package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.simulator.client.BalanceReading;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Drive;
import org.tidewater.simulator.world.SimulatedMachine;

/**
 * A write is held by a bare majority, and then all of that majority but one lose it from their
 * disks. While that one is away, the rest are a majority that has never heard of the write.
 */
class OldDiskTest {
  enum Loss {
    OLD,
    EMPTY,
    CORRUPT,
    LAST_BATCH
  }

  private static final String ROOT = TopologyBuilder.DEPOSITORY;

  private Simulation sim;
  private Runnable write = () -> sim.fund(ROOT, SHARES, 7);
  private SimulatedMachine witness;
  private List<SimulatedMachine> forgetful;

  @ParameterizedTest
  @CsvSource({
    "3, OLD, false", "3, EMPTY, false", "3, OLD, true", "3, EMPTY, true",
    "5, OLD, false", "5, EMPTY, false", "5, OLD, true", "5, EMPTY, true"
  })
  void nobodyVotesOrAnswersUntilTheWitnessReturns(int replicas, Loss loss, boolean powerCutToAll) {
    loseAWrite(replicas, loss, powerCutToAll);
    sim.runFor(20_000);

    assertThat(sim.cluster().leader(sim.ledger(ROOT))).isEmpty();
    for (SimulatedMachine machine : forgetful) {
      assertThat(machine.isServing()).isFalse();
      assertThat(sim.read(ROOT, machine).page()).isEmpty();
      BalanceReading asItStands = sim.clients().readAsItStands(sim.ledger(ROOT), machine);
      sim.runFor(10);
      assertThat(asItStands.answer()).contains(new Answer.Failed<>(Failure.UNAVAILABLE));
    }
    sim.finish();
    assertThat(sim.balance(ROOT, SHARES)).isEqualTo(8);
  }

  @ParameterizedTest
  @EnumSource
  void aReplicaThatHasCaughtUpCarriesTheWriteAlone(Loss loss) {
    loseAWrite(3, loss, true);
    sim.heal();
    sim.faults().emptyDisk(witness);
    sim.runUntil(
        "the other two elect a leader", () -> sim.cluster().leader(sim.ledger(ROOT)).isPresent());

    assertThat(sim.balance(ROOT, SHARES)).isEqualTo(8);
    sim.finish();
  }

  /** This is the risk that vouching takes, and it shows that the scripts above could fail. */
  @Test
  void vouchingForAnOldDiskLosesTheWrite() {
    loseAWrite(3, Loss.OLD, false);
    sim.faults().vouch(forgetful.getFirst(), sim.ledger(ROOT));

    SimulatedParty lost = List.copyOf(sim.history().parties()).getLast();
    assertThatThrownBy(
            () -> {
              sim.runFor(5_000);
              sim.clients().lookUp(lost, sim.leader(ROOT));
              sim.runFor(1_000);
            })
        .hasMessageStartingWith("promise 3")
        .hasMessageContaining(lost.toString());
  }

  @Test
  void theReplicaThatHoldsWhatAVouchLostStopsAndSaysSo() {
    // No client knows of this write, or the oracle would end the run at its loss.
    write =
        () -> {
          Command.Request open = new Command.Open(new AccountPath("lost"));
          // The second entry logs that the first is committed.
          for (int entry = 0; entry < 2; entry++) {
            witness.call(sim.ledger(ROOT), replica -> replica.submit(List.of(open), _ -> {}));
            sim.runFor(200);
          }
        };
    loseAWrite(3, Loss.OLD, false);
    List<String> said = new ArrayList<>();
    witness.watch(
        new SimulatedMachine.Watcher() {
          @Override
          public void logged(SimulatedMachine machine, String line) {
            said.add(line);
          }
        });
    sim.faults().vouch(forgetful.getFirst(), sim.ledger(ROOT));
    sim.runFor(5_000);
    witness.start();

    sim.runUntil(
        "it says so",
        () -> said.stream().anyMatch(line -> line.contains("that its group has lost")));
    assertThat(witness.isServing()).isFalse();
  }

  @Test
  void aTruthfulVouchForADiskWhoseLastBatchRottedLosesNothing() {
    loseAWrite(3, Loss.LAST_BATCH, false);
    sim.faults().vouch(forgetful.getFirst(), sim.ledger(ROOT));
    sim.runFor(10_000);

    assertThat(sim.cluster().leader(sim.ledger(ROOT))).isEmpty();
    sim.finish();
    assertThat(sim.balance(ROOT, SHARES)).isEqualTo(8);
  }

  private void loseAWrite(int replicas, Loss loss, boolean powerCutToAll) {
    sim =
        Simulation.start(
            Layout.of(new TopologyBuilder()).placing(ROOT, Layout.hostsCalled(ROOT, replicas)), 1);
    Faults faults = sim.faults();
    sim.fund(ROOT, SHARES, 1);
    witness = sim.leader(ROOT);
    forgetful = sim.followers(ROOT).subList(0, replicas / 2);
    List<SimulatedMachine> behind = sim.followers(ROOT).subList(replicas / 2, replicas - 1);
    List<Drive.Moment> moments =
        forgetful.stream().map(machine -> machine.drive().remember()).toList();
    Fault partition = Fault.allOf(behind.stream().map(faults::isolate).toList());
    write.run();

    faults.cutPower(witness);
    if (powerCutToAll) {
      behind.forEach(machine -> faults.cutPower(machine).heal());
    }
    for (int i = 0; i < forgetful.size(); i++) {
      SimulatedMachine machine = forgetful.get(i);
      Fault lost =
          switch (loss) {
            case OLD -> faults.oldDisk(machine, moments.get(i));
            case EMPTY -> faults.emptyDisk(machine);
            case LAST_BATCH -> faults.corruptLastBatch(machine);
            case CORRUPT -> faults.corruptDisk(machine);
          };
      lost.heal();
    }
    partition.heal();
  }
}
