package org.tidewater.simulator.seed;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Switchover;
import org.tidewater.replica.config.Arrival;
import org.tidewater.replica.port.HostId;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;

/**
 * Most operators switch to a release of other rules and a higher level, each at its own moment,
 * among trades. Faults are aimed at each switch. This also plays the part of each node's standby.
 */
final class Rolls {
  private static final Rules NEXT =
      new Rules(0xb2, new Dialect(1, Dialect.OF_THIS_RELEASE.highest() + 1, 1, 1));
  private static final int SPAN_MILLIS = 2_000;
  private static final int TRADES = 20;
  private static final int LOOK_MILLIS = 20;

  private final Simulation simulation;
  private final Cluster cluster;
  private final Faults faults;
  private final Dice dice;
  private boolean over;

  Rolls(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.faults = simulation.faults();
    this.dice = dice;
  }

  void stage(ClientTraffic traffic, boolean wipes) {
    plan(wipes);
    for (int left = TRADES; left > 0; left--) {
      traffic.hurryAt(dice.nextInt(SPAN_MILLIS));
    }
    look();
    simulation.runFor(3 * SPAN_MILLIS);
    heal();
    awaitSwitches();
    heal();
    over = true;
  }

  /** Among another stage's work, which goes on. */
  void pass() {
    plan(false);
    look();
    simulation.runFor(3 * SPAN_MILLIS);
    awaitSwitches();
    simulation.runUntil("every group is whole", cluster::isWhole);
    over = true;
  }

  private void awaitSwitches() {
    simulation.runUntil(
        "every switch is over", () -> cluster.machines().stream().allMatch(this::isSettled));
  }

  private void plan(boolean wipes) {
    for (SimulatedMachine machine : cluster.machines()) {
      Map<HostId, SimulatedMachine> peers = new HashMap<>();
      peersOf(machine).forEach(peer -> peers.put(peer.id(), peer));
      machine.understandOnly(host -> isNext(peers.getOrDefault(host, machine)) == isNext(machine));
    }
    Disasters disasters = new Disasters(simulation, new FaultDraws(simulation, dice), dice);
    for (LedgerName ledger : cluster.topology().names()) {
      if (dice.percent(70)) {
        int atMillis = dice.between(100, SPAN_MILLIS);
        simulation.after(atMillis, () -> begin(ledger));
        if (wipes && dice.percent(30)) {
          simulation.after(atMillis - 20 + dice.anyScale(1, 1_500), () -> wipe(ledger, disasters));
        }
        for (int left = dice.between(0, 2); left > 0; left--) {
          simulation.after(atMillis - 10 + dice.anyScale(1, 600), () -> strike(ledger));
        }
      }
    }
  }

  /** A ledger that has restarted may wait for a parent that has only just switched. */
  private void heal() {
    simulation.faults().healAll();
    simulation.oracle().awaitRecovery(0);
    simulation.heal();
  }

  private boolean isSettled(SimulatedMachine machine) {
    return machine.host().filter(host -> host.switchover().target().isEmpty()).isPresent();
  }

  private void begin(LedgerName ledger) {
    cluster
        .leader(ledger)
        .ifPresent(leader -> leader.onLoop(host -> host.switchover().begin(ledger, NEXT.stamp())));
  }

  /** Its new machines start under the earlier release, as they do until an upgrade has ended. */
  private void wipe(LedgerName ledger, Disasters disasters) {
    if (disasters.wipe(ledger)) {
      cluster.group(ledger).forEach(machine -> machine.putUnder(Rules.UNSTAMPED, Arrival.NONE));
    }
  }

  private void strike(LedgerName ledger) {
    SimulatedMachine victim = dice.pick(cluster.group(ledger));
    Fault fault =
        switch (dice.nextInt(6)) {
          case 0 -> faults.kill(victim);
          case 1 -> faults.cutPower(victim);
          case 2 -> faults.cutPower(ledger);
          case 3 -> faults.pause(victim);
          default -> faults.isolate(victim);
        };
    simulation.after(dice.anyScale(5, 3_000), fault::heal);
  }

  private void look() {
    for (SimulatedMachine machine : cluster.machines()) {
      if (!isNext(machine) && !machine.isPaused()) {
        peersOf(machine).filter(Rolls::isNext).forEach(peer -> greet(peer, machine));
        if (!isSettled(machine)) {
          machine.onLoop(host -> leave(machine, host.switchover()));
        }
      }
    }
    if (!over) {
      simulation.after(LOOK_MILLIS, this::look);
    }
  }

  private void greet(SimulatedMachine from, SimulatedMachine to) {
    if (!from.isPaused() && !simulation.world().wires().isBlocked(from.id(), to.id())) {
      from.host()
          .map(host -> host.switchover().newsFor(to.id()))
          .ifPresent(news -> to.onLoop(host -> host.switchover().hear(from.id(), news)));
    }
  }

  private void leave(SimulatedMachine machine, Switchover switchover) {
    switchover.follow(NEXT.stamp());
    if (switchover.isReady()) {
      boolean missed =
          machine.host().orElseThrow().replicas().stream()
              .anyMatch(replica -> replica.inspect().lastStop() == null);
      faults.count(missed ? FaultKind.SWITCH_MISSED : FaultKind.SWITCH_OF_RELEASE);
      machine.switchTo(NEXT, switchover.arrival());
    }
  }

  private Stream<SimulatedMachine> peersOf(SimulatedMachine machine) {
    return machine.config().replicas().stream()
        .flatMap(replica -> cluster.group(replica.name()).stream())
        .distinct();
  }

  private static boolean isNext(SimulatedMachine machine) {
    return machine.config().replicas().getFirst().ledger().rules().equals(NEXT);
  }
}
