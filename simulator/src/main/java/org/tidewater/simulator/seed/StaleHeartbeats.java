package org.tidewater.simulator.seed;

import java.util.List;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Answer;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * A minority's clocks are slow, and a leader dies while all its followers are paused. They wake to
 * its last heartbeats, whose time is long past, and their next entry must not bear it.
 */
final class StaleHeartbeats {
  private StaleHeartbeats() {}

  /** Only while every clock is right, and no other fault is open. */
  static void stage(Simulation simulation, Dice dice) {
    Cluster cluster = simulation.cluster();
    Faults faults = simulation.faults();
    LedgerName ledger = dice.pick(cluster.topology().names());
    simulation.runUntil("every ledger has a leader", cluster::isWhole);
    SimulatedMachine leader = cluster.leader(ledger).orElseThrow();
    List<SimulatedMachine> others = dice.shuffled(cluster.group(ledger));
    others.remove(leader);
    faults.shiftClock(others.getFirst(), -dice.anyScale(5_000, 100_000_000));
    simulation.runFor(dice.between(2_500, 5_000));

    Fault pause = Fault.allOf(others.stream().map(faults::pause).toList());
    simulation.runFor(dice.between(0, 2_500));
    faults.kill(leader);
    simulation.runFor(dice.between(3_000, 10_000));
    pause.heal();
    simulation.runFor(dice.between(0, 4_000));
    requireTimely(simulation, ledger, others.getLast());
    simulation.heal();
  }

  private static void requireTimely(Simulation simulation, LedgerName ledger, SimulatedMachine at) {
    long sentMillis = simulation.world().timeline().wallMillis();
    long leastMillis = sentMillis - simulation.cluster().layout().ladder().skewMillis();
    at.call(
        ledger,
        replica ->
            replica.tick(answer -> {
              long datedMillis = replica.inspect().nowMillis();
              if (answer instanceof Answer.Ok<?> && datedMillis < leastMillis) {
                at.reply(() -> {
                  throw Promise.BY_THE_DEADLINE.broken(
                      ledger + " backdated an entry by " + (sentMillis - datedMillis) + " ms");
                });
              }
            }));
    simulation.runFor(2_000);
  }
}
