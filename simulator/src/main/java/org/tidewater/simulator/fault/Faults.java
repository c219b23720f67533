package org.tidewater.simulator.fault;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.CrashPoint;
import org.tidewater.simulator.world.Drive;
import org.tidewater.simulator.world.OneWayWire;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.WireConditions;
import org.tidewater.simulator.world.World;

/** Every fault, as a verb. Each takes effect at once, and may overlap any other. */
public final class Faults {
  private static final long MOST_RECOVERY_MILLIS = 5_000;

  private final Cluster cluster;
  private final World world;
  private final List<Fault> faults = new ArrayList<>();
  private final Map<FaultKind, Long> counts = new EnumMap<>(FaultKind.class);
  private final Map<SimulatedMachine, BooleanSupplier> recovering = new HashMap<>();
  private final Map<SimulatedMachine, Long> excusedUntilMillis = new HashMap<>();
  private long clockMendedMillis;

  public Faults(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world();
    cluster.watch(
        new SimulatedMachine.Watcher() {
          @Override
          public void turned(SimulatedMachine machine, Host host) {
            if (recovering.containsKey(machine)
                && machine.isServing()
                && recovering.get(machine).getAsBoolean()) {
              recovering.remove(machine);
            }
          }
        });
  }

  /** Ends the process. What it wrote but did not sync is still at the mercy of a power cut. */
  public Fault kill(SimulatedMachine machine) {
    machine.kill();
    return down(FaultKind.KILL, List.of(machine));
  }

  public Fault cutPower(SimulatedMachine machine) {
    machine.cutPower();
    return down(FaultKind.POWER_CUT, List.of(machine));
  }

  /** To all of a ledger's replicas in the same instant. */
  public Fault cutPower(LedgerName ledger) {
    cluster.group(ledger).forEach(SimulatedMachine::cutPower);
    return down(FaultKind.GROUP_POWER_CUT, cluster.group(ledger));
  }

  /** Crashes the victims just before one machine's n-th such operation from now. */
  public Fault crashAt(
      SimulatedMachine machine,
      int n,
      CrashPoint operation,
      List<SimulatedMachine> victims,
      boolean powerCut) {
    machine.at(
        n,
        operation,
        () -> {
          world.trace().note(() -> machine + " reached the fatal operation");
          count(FaultKind.CRASH_AT_OPERATION);
          victims.forEach(powerCut ? SimulatedMachine::cutPower : SimulatedMachine::kill);
          if (powerCut && victims.size() > 1) {
            count(FaultKind.GROUP_POWER_CUT);
          }
        });
    return track(
        "a crash of " + victims + " at " + operation + " operation " + n,
        victims,
        () -> {
          machine.at(0, operation, () -> {});
          victims.forEach(SimulatedMachine::start);
        });
  }

  public Fault pause(SimulatedMachine machine) {
    machine.pause();
    return open(FaultKind.PAUSE, machine, machine::resume);
  }

  /** The process halts at its next write. */
  public Fault fillDisk(SimulatedMachine machine) {
    machine.drive().setFull(true);
    return open(
        FaultKind.FULL_DISK,
        machine,
        () -> {
          machine.drive().setFull(false);
          machine.start();
        });
  }

  public Fault slowDisk(SimulatedMachine machine, int extraMicros) {
    machine.setSyncMicros(machine.syncMicros() + extraMicros);
    return open(
        FaultKind.SLOW_DISK,
        machine,
        () -> machine.setSyncMicros(machine.syncMicros() - extraMicros));
  }

  /** Slows that part at each of these replicas, or at their keepers. */
  public Fault slow(SlowPart part, int millis, List<SimulatedMachine> replicas) {
    int micros = 1_000 * millis;
    List<LedgerName> ledgers =
        replicas.stream().map(one -> one.config().replicas().getFirst().name()).toList();
    List<SimulatedMachine> rest = new ArrayList<>(cluster.machines());
    rest.removeAll(replicas);
    return switch (part) {
      case KEEPERS_DISK ->
          Fault.allOf(
              ledgers.stream()
                  .map(cluster::keeper)
                  .distinct()
                  .map(keeper -> ofKeepers().slowDisk(keeper, micros))
                  .toList());
      case KEEPERS_LINK -> slow(ofKeepers().wires(ledgers), List.of(), micros, 0);
      case KEEPERS_THIN_LINK -> slow(ofKeepers().wires(ledgers), List.of(), 0, micros);
      case DISK -> Fault.allOf(replicas.stream().map(one -> slowDisk(one, micros)).toList());
      case PROCESSOR -> Fault.allOf(replicas.stream().map(one -> slowTurns(one, micros)).toList());
      case LINK -> slow(bothWays(replicas, rest), replicas, micros, 0);
      case THIN_LINK -> slow(bothWays(replicas, rest), replicas, 0, micros);
      case UPLINK -> slow(uplinks(replicas), replicas, micros, 0);
    };
  }

  private Fault slowTurns(SimulatedMachine machine, int extraMicros) {
    machine.slowTurnsBy(extraMicros);
    return open(FaultKind.SLOW_PROCESSOR, machine, () -> machine.slowTurnsBy(-extraMicros));
  }

  private Fault slow(
      List<OneWayWire> wires, List<SimulatedMachine> victims, int micros, int microsAKibibyte) {
    wires.forEach(wire -> wire.slowBy(micros, microsAKibibyte));
    count(FaultKind.SLOW_LINK);
    return track(
        "links slower by %d us, and %d a KiB, at %s"
            .formatted(micros, microsAKibibyte, victims.isEmpty() ? "keepers" : victims),
        victims,
        () -> wires.forEach(wire -> wire.slowBy(-micros, -microsAKibibyte)));
  }

  private List<OneWayWire> uplinks(List<SimulatedMachine> machines) {
    return machines.stream()
        .flatMap(one -> bothWays(List.of(one), outsiders(one, cluster.machines())).stream())
        .distinct()
        .toList();
  }

  private List<SimulatedMachine> outsiders(SimulatedMachine machine, List<SimulatedMachine> among) {
    List<SimulatedMachine> others = new ArrayList<>(among);
    machine.config().replicas().forEach(replica -> others.removeAll(cluster.group(replica.name())));
    return others;
  }

  public Fault corruptDisk(SimulatedMachine machine) {
    return damage(FaultKind.CORRUPT_DISK, machine, Drive::corrupt);
  }

  public Fault corruptLastBatch(SimulatedMachine machine) {
    return damage(FaultKind.CORRUPT_LAST_BATCH, machine, Drive::corruptLastBatch);
  }

  /** An operator's word for a machine's disk. For an old or empty one, it can lose entries. */
  public void vouch(SimulatedMachine machine, LedgerName ledger) {
    count(FaultKind.VOUCH);
    world.trace().note(() -> "FAULT a vouch for " + ledger + " at " + machine);
    machine.call(ledger, Replica::vouchForDisk);
  }

  public Fault emptyDisk(SimulatedMachine machine) {
    // To its peers this is a replacement, whose predecessor they then stop counting.
    cluster.machines().forEach(other -> other.hearOfReplacement(machine.id()));
    return damage(FaultKind.EMPTY_DISK, machine, Drive::wipe);
  }

  public Fault oldDisk(SimulatedMachine machine, Drive.Moment moment) {
    return damage(FaultKind.OLD_DISK, machine, drive -> drive.rollBack(moment));
  }

  /** From every other machine, in both directions. Its clients still reach it. */
  public Fault isolate(SimulatedMachine machine) {
    List<OneWayWire> wires = bothWays(List.of(machine), cluster.machines());
    return cut(FaultKind.REPLICA_PARTITION, machine, List.of(machine), wires);
  }

  /** Parts a machine from those outsiders, in either direction or both, but not from its peers. */
  public Fault cutUplink(
      SimulatedMachine machine, List<SimulatedMachine> outsiders, boolean out, boolean in) {
    List<SimulatedMachine> others = outsiders(machine, outsiders);
    List<SimulatedMachine> victim = List.of(machine);
    List<OneWayWire> wires = new ArrayList<>(out ? wires(victim, others) : List.of());
    wires.addAll(in ? wires(others, victim) : List.of());
    String arrow = (in ? " <" : " ") + "-" + (out ? "> " : " ");
    return cut(FaultKind.UPLINK_PARTITION, machine + arrow + others, victim, wires);
  }

  /** From its neighbours. Its replicas still reach each other. */
  public Fault isolate(LedgerName ledger) {
    List<SimulatedMachine> others = new ArrayList<>(cluster.machines());
    others.removeAll(cluster.group(ledger));
    List<OneWayWire> wires = bothWays(cluster.group(ledger), others);
    return cut(FaultKind.LEDGER_PARTITION, ledger, cluster.group(ledger), wires);
  }

  /** The link between two neighbours. */
  public Fault cut(LedgerName one, LedgerName other) {
    boolean roots =
        Stream.of(one, other).allMatch(end -> cluster.topology().member(end).kind().isRoot());
    return cut(
        roots ? FaultKind.ROOTS_PARTITION : FaultKind.LINK_PARTITION,
        one + " and " + other,
        List.of(),
        bothWays(cluster.group(one), cluster.group(other)));
  }

  /** Loses what one set of machines sends to another. The smaller set counts as failed. */
  public Fault cutOneWay(List<SimulatedMachine> from, List<SimulatedMachine> to) {
    List<SimulatedMachine> victims = from.size() < to.size() ? from : to;
    String what = (from.size() < to.size() ? "from " : "to ") + victims;
    return cut(FaultKind.ONE_WAY_PARTITION, what, victims, wires(from, to));
  }

  /** Holds what one set of machines sends to another, and delivers it all on healing. */
  public Fault clog(List<SimulatedMachine> from, List<SimulatedMachine> to) {
    List<OneWayWire> wires = wires(from, to);
    wires.forEach(OneWayWire::clog);
    count(FaultKind.CLOGGED_LINK);
    return track(
        "a clog from " + from + " to " + to, List.of(), () -> wires.forEach(OneWayWire::free));
  }

  /** On the wires to and from these machines, until this or other weather there is healed. */
  public Fault spoil(List<SimulatedMachine> machines, WireConditions weather) {
    List<OneWayWire> wires = bothWays(machines, cluster.machines());
    wires.forEach(wire -> wire.setWeather(weather));
    count(FaultKind.LOSS_DELAY_AND_DUPLICATES);
    return track(
        weather + " at " + machines,
        List.of(),
        () -> wires.forEach(w -> w.setWeather(WireConditions.CLEAR)));
  }

  /** Moves a wall clock, and moves it back on healing. Past the ladder's skew, it has failed. */
  public Fault shiftClock(SimulatedMachine machine, long millis) {
    machine.shiftClock(millis);
    boolean jump = Math.abs(millis) > cluster.layout().ladder().skewMillis() / 2;
    count(jump ? FaultKind.CLOCK_JUMP : FaultKind.CLOCK_SKEW);
    return track(
        "a clock error of " + millis + " ms at " + machine,
        jump ? List.of(machine) : List.of(),
        () -> {
          machine.shiftClock(-millis);
          if (jump) {
            clockMendedMillis = world.timeline().wallMillis();
          }
        });
  }

  /** When a clock that was wrong by more than the ladder's skew was last put right. */
  public long clockMendedMillis() {
    return clockMendedMillis;
  }

  /** Steps running processes' wall clocks. None of them has failed, however many they are. */
  public Fault stepClocks(List<SimulatedMachine> machines, long millis) {
    count(FaultKind.CLOCK_STEP);
    List<Runnable> cures = machines.stream().map(machine -> machine.stepClock(millis)).toList();
    return track(
        "a step of " + millis + " ms at " + machines,
        List.of(),
        () -> cures.forEach(Runnable::run));
  }

  public KeeperFaults ofKeepers() {
    return new KeeperFaults(cluster, this);
  }

  public void healAll() {
    faults.forEach(Fault::heal);
    faults.clear();
    cluster.machines().forEach(SimulatedMachine::start);
  }

  /** Whether a machine has a fault, or is not caught up for any reason. */
  public boolean hasFailed(SimulatedMachine machine) {
    return !machine.isServing() || isAfflicted(machine);
  }

  /**
   * Whether a machine has a fault, or is catching up just after its own. Only that may excuse the
   * product, since a bug can leave unharmed machines behind too.
   */
  public boolean isHarmed(SimulatedMachine machine) {
    return isAfflicted(machine)
        || (recovering.containsKey(machine)
            && !machine.isServing()
            && world.timeline().wallMillis() < excusedUntilMillis.getOrDefault(machine, 0L));
  }

  private boolean isAfflicted(SimulatedMachine machine) {
    return faults.stream().anyMatch(fault -> fault.afflicts(machine));
  }

  public void count(FaultKind kind) {
    counts.merge(kind, 1L, Long::sum);
  }

  public Map<FaultKind, Long> counts() {
    Map<FaultKind, Long> all = new EnumMap<>(counts);
    long harmed = cluster.machines().stream().mapToLong(m -> m.drive().harmedWrites()).sum();
    if (harmed > 0) {
      all.put(FaultKind.LOST_OR_TORN_WRITE, harmed);
    }
    return all;
  }

  private Fault damage(FaultKind kind, SimulatedMachine machine, Consumer<Drive> damage) {
    machine.cutPower();
    damage.accept(machine.drive());
    machine.suspectDisk();
    return down(kind, List.of(machine));
  }

  Fault down(FaultKind kind, List<SimulatedMachine> machines) {
    count(kind);
    return track(
        kind.label() + ": " + machines, machines, () -> machines.forEach(SimulatedMachine::start));
  }

  private Fault open(FaultKind kind, SimulatedMachine machine, Runnable cure) {
    count(kind);
    return track(kind.label() + ": " + machine, List.of(machine), cure);
  }

  private Fault cut(
      FaultKind kind, Object what, List<SimulatedMachine> victims, List<OneWayWire> wires) {
    wires.forEach(OneWayWire::cut);
    count(kind);
    return track(kind.label() + ": " + what, victims, () -> wires.forEach(OneWayWire::mend));
  }

  Fault track(String what, List<SimulatedMachine> victims, Runnable cure) {
    world.trace().note(() -> "FAULT " + what);
    faults.add(
        new Fault(
            victims,
            () -> {
              world.trace().note(() -> "HEALED " + what);
              victims.forEach(victim -> recovering.put(victim, cluster.catchingUp(victim)));
              long untilMillis = world.timeline().wallMillis() + MOST_RECOVERY_MILLIS;
              victims.forEach(victim -> excusedUntilMillis.put(victim, untilMillis));
              cure.run();
            }));
    return faults.getLast();
  }

  private List<OneWayWire> bothWays(List<SimulatedMachine> side, List<SimulatedMachine> other) {
    return Stream.concat(wires(side, other).stream(), wires(other, side).stream()).toList();
  }

  private List<OneWayWire> wires(List<SimulatedMachine> senders, List<SimulatedMachine> receivers) {
    List<OneWayWire> wires = new ArrayList<>();
    for (SimulatedMachine from : senders) {
      for (SimulatedMachine to : receivers) {
        if (!from.equals(to)) {
          wires.add(world.wires().between(from.id(), to.id()));
        }
      }
    }
    return wires;
  }
}
