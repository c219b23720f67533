package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.CrashPoint;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Drive;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.WireConditions;

/** The faults that a seeded run draws from, each with sizes of its own drawing. */
final class FaultDraws {

  private final Simulation simulation;
  private final Cluster cluster;
  private final Faults faults;
  private final Dice dice;
  private final Map<SimulatedMachine, Drive.Moment> moments = new HashMap<>();

  /** Clocks that have been wrong by minutes or years, which only a minority's ever are. */
  private final Set<SimulatedMachine> wildClocks = new HashSet<>();

  /** A log follows a majority of clocks forward and never back, so these errors are bounded. */
  private int groupJumpMillisLeft = 40_000;

  FaultDraws(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.faults = simulation.faults();
    this.dice = dice;
    for (SimulatedMachine machine : cluster.machines()) {
      Runnable remember = () -> remember(machine);
      remember.run();
      for (int left = dice.between(0, 4); left > 0; left--) {
        simulation.after(dice.nextInt(2 * ClientTraffic.BUSY_MILLIS), remember);
      }
    }
  }

  /** Its disk may later go back to now, but no further. */
  void remember(SimulatedMachine machine) {
    moments.put(machine, machine.drive().remember());
  }

  Drive.Moment momentOf(SimulatedMachine machine) {
    return requireNonNull(moments.get(machine));
  }

  List<Function<SimulatedMachine, Fault>> onOneMachine() {
    return List.of(
        faults::kill,
        faults::cutPower,
        machine -> crashSoon(machine, List.of(machine), dice.percent(75)),
        this::pauseUnderReader,
        faults::fillDisk,
        this::loseDisk,
        faults::isolate,
        this::cutUplink,
        machine -> oneWay(List.of(machine), cluster.machines()),
        this::jumpClock);
  }

  List<Function<LedgerName, Fault>> onOneLedger() {
    return List.of(
        faults::cutPower,
        this::cutPowerMidWrite,
        this::cutPowerAndLoseDisk,
        this::crashWhileRecovering,
        this::vouchWithLeaderDown,
        faults::isolate,
        ledger -> faults.cut(ledger, neighbour(ledger)),
        ledger -> oneWay(cluster.group(ledger), cluster.group(neighbour(ledger))),
        ledger -> oneWay(List.of(member(ledger)), List.of(member(ledger))),
        this::clog,
        ledger -> faults.spoil(cluster.group(ledger), weather(50)),
        ledger -> faults.slowDisk(member(ledger), (int) dice.anyScale(5_000, 500_000)),
        this::jumpClocks);
  }

  /** Takes a ledger or one of its links away. */
  Fault outage(LedgerName ledger) {
    Topology topology = cluster.topology();
    return switch (dice.nextInt(6)) {
      case 0 -> faults.cut(topology.root(Tree.SECURITIES), topology.root(Tree.CASH));
      case 1 -> faults.isolate(ledger);
      case 2 -> faults.cut(ledger, neighbour(ledger));
      case 3 -> oneWay(cluster.group(ledger), cluster.group(neighbour(ledger)));
      case 4 -> Fault.allOf(cluster.group(ledger).stream().map(faults::pause).toList());
      default -> faults.cutPower(ledger);
    };
  }

  /** One direction of a link, or all that one replica sends to its peers. */
  Fault clog(LedgerName ledger) {
    return dice.nextBoolean()
        ? faults.clog(cluster.group(ledger), cluster.group(neighbour(ledger)))
        : faults.clog(List.of(member(ledger)), dice.shuffled(cluster.group(ledger)).subList(0, 2));
  }

  WireConditions weather(int worstPercent) {
    return new WireConditions(
        dice.nextInt(worstPercent),
        dice.nextInt(worstPercent),
        dice.nextInt(worstPercent),
        (int) dice.anyScale(10, 10_000));
  }

  /** The reads are the first thing that it sees on waking, when it may still think it leads. */
  Fault pauseUnderReader(SimulatedMachine machine) {
    Fault pause = faults.pause(machine);
    LedgerName ledger = dice.pick(machine.config().replicas()).name();
    for (int left = 3; left > 0; left--) {
      simulation.after(dice.nextInt(4_000), () -> simulation.clients().read(ledger, machine, null));
    }
    return pause;
  }

  /** No protocol survives a majority's disks, so past a minority this only cuts the power. */
  Fault loseDisk(SimulatedMachine machine) {
    if (!maySpoilDisk(machine)) {
      return faults.cutPower(machine);
    }
    return switch (dice.nextInt(4)) {
      case 0 -> faults.emptyDisk(machine);
      case 2 -> faults.corruptLastBatch(machine);
      case 1 -> faults.corruptDisk(machine);
      default -> faults.oldDisk(machine, momentOf(machine));
    };
  }

  /** Leaves the rest of a disk, so that recovery has the most to get wrong. */
  Fault corruptDisk(SimulatedMachine machine) {
    return maySpoilDisk(machine) ? faults.corruptDisk(machine) : faults.cutPower(machine);
  }

  private boolean maySpoilDisk(SimulatedMachine machine) {
    return cluster.tolerates(machine, SimulatedMachine::isDiskSuspect);
  }

  private Fault cutPowerMidWrite(LedgerName ledger) {
    List<SimulatedMachine> group = cluster.group(ledger);
    return dice.nextBoolean()
        ? crashSoon(member(ledger), group, true)
        : Fault.allOf(
            group.stream().map(machine -> crashSoon(machine, List.of(machine), true)).toList());
  }

  private Fault cutPowerAndLoseDisk(LedgerName ledger) {
    Fault cut = faults.cutPower(ledger);
    for (int left = cluster.group(ledger).size() / 2; left > 0; left--) {
      simulation.after(dice.anyScale(1, 2_000), loseDisk(member(ledger))::heal);
    }
    return cut;
  }

  /** The operator tells the truth: it is the same disk, though its last batch may have rotted. */
  Fault vouchWithLeaderDown(LedgerName ledger) {
    SimulatedMachine gone = cluster.leader(ledger).orElseGet(() -> member(ledger));
    // The follower that is furthest on may hold the only other copy of an entry.
    SimulatedMachine machine =
        cluster.group(ledger).stream()
            .filter(other -> !other.equals(gone))
            .max(
                Comparator.comparing(
                    m -> m.replica(ledger).map(r -> r.status().lastIndex()).orElse(0L)))
            .orElseThrow();
    Fault down = faults.cutPower(gone);
    if (!machine.isDiskSuspect()) {
      boolean rots = maySpoilDisk(machine) && dice.percent(70);
      (rots ? faults.corruptLastBatch(machine) : faults.cutPower(machine)).heal();
      faults.vouch(machine, ledger);
    }
    return down;
  }

  private Fault crashWhileRecovering(LedgerName ledger) {
    SimulatedMachine machine = member(ledger);
    Fault first = dice.nextBoolean() ? faults.kill(machine) : loseDisk(machine);
    Fault second = crashSoon(machine, List.of(machine), true);
    first.heal();
    return second;
  }

  private Fault jumpClock(SimulatedMachine machine) {
    if (!cluster.tolerates(machine, wildClocks::contains)) {
      return faults.pause(machine);
    }
    wildClocks.add(machine);
    long millis = dice.anyScale(2_000, 100_000_000_000L);
    return faults.shiftClock(machine, dice.percent(70) ? millis : -millis);
  }

  /** All of a ledger's clocks agree on a wrong time. */
  private Fault jumpClocks(LedgerName ledger) {
    int millis = dice.between(-groupJumpMillisLeft, groupJumpMillisLeft) / 2;
    groupJumpMillisLeft -= Math.abs(millis);
    return Fault.allOf(
        cluster.group(ledger).stream().map(m -> faults.shiftClock(m, millis)).toList());
  }

  /** From every neighbour or from one. */
  Fault cutUplink(SimulatedMachine machine) {
    LedgerName ledger = dice.pick(machine.config().replicas()).name();
    List<SimulatedMachine> outsiders =
        dice.percent(70) ? cluster.machines() : cluster.group(neighbour(ledger));
    boolean out = dice.percent(70);
    return faults.cutUplink(machine, outsiders, out, !out || dice.nextBoolean());
  }

  private Fault oneWay(List<SimulatedMachine> side, List<SimulatedMachine> other) {
    return dice.nextBoolean() ? faults.cutOneWay(side, other) : faults.cutOneWay(other, side);
  }

  private Fault crashSoon(
      SimulatedMachine machine, List<SimulatedMachine> victims, boolean powerCut) {
    return dice.nextBoolean()
        ? faults.crashAt(machine, (int) dice.anyScale(1, 80), CrashPoint.ANY, victims, powerCut)
        : faults.crashAt(machine, (int) dice.anyScale(1, 8), CrashPoint.SYNC, victims, powerCut);
  }

  private SimulatedMachine member(LedgerName ledger) {
    return dice.pick(cluster.group(ledger));
  }

  private LedgerName neighbour(LedgerName ledger) {
    return dice.pick(List.copyOf(cluster.layout().config(ledger).neighbours()));
  }
}
