package org.tidewater.simulator.layout;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.port.Bucket;
import org.tidewater.replica.port.HostId;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.KeeperMachine;
import org.tidewater.simulator.world.SimulatedBucket;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.World;

/** A layout's machines, running in one world. */
public final class Cluster {
  /** Prime, so that polling does not keep step with any timer. */
  private static final long POLL_MILLIS = 97;

  private static final int EARLIER_KEEPERS_PERCENT = 25;

  private final World world;
  private final Layout layout;
  private final List<SimulatedMachine> machines;
  private final Map<LedgerName, List<SimulatedMachine>> groups = new HashMap<>();
  private final Map<HostId, KeeperMachine> keepers = new LinkedHashMap<>();

  public Cluster(World world, Layout layout) {
    this.world = world;
    this.layout = layout;
    this.machines =
        layout.hostConfigs(this::bucketOf).stream()
            .map(host -> new SimulatedMachine(world, host))
            .toList();
    layout.keepers().values().forEach(id -> keepers.computeIfAbsent(id, this::keeperAt));
    Map<HostId, SimulatedMachine> byId = new HashMap<>();
    machines.forEach(machine -> byId.put(machine.id(), machine));
    layout.hosts().forEach((name, ids) -> groups.put(name, ids.stream().map(byId::get).toList()));
  }

  private KeeperMachine keeperAt(HostId id) {
    KeeperMachine keeper = new KeeperMachine(world, id, layout.hosts());
    keeper.setEarlierRelease(
        world.dice().fork("release of " + id).percent(EARLIER_KEEPERS_PERCENT));
    return keeper;
  }

  /** Only the smallest pages fill enough files in a run. */
  private @Nullable Bucket bucketOf(LedgerName ledger) {
    Dice dice = world.dice().fork("bucket/" + ledger);
    return layout.limits().pageBytes() == 256 && dice.percent(50)
        ? new SimulatedBucket(dice)
        : null;
  }

  public World world() {
    return world;
  }

  public Layout layout() {
    return layout;
  }

  public Topology topology() {
    return layout.topology();
  }

  public List<SimulatedMachine> machines() {
    return machines;
  }

  public List<KeeperMachine> keepers() {
    return List.copyOf(keepers.values());
  }

  public KeeperMachine keeper(LedgerName ledger) {
    return requireNonNull(
        keepers.get(layout.keepers().get(ledger)), () -> ledger + " has no keeper");
  }

  public void watch(SimulatedMachine.Watcher watcher) {
    machines.forEach(machine -> machine.watch(watcher));
  }

  /** The machines of a ledger's replicas, in order. */
  public List<SimulatedMachine> group(LedgerName ledger) {
    return requireNonNull(groups.get(ledger), () -> "no ledger is named " + ledger);
  }

  /** Those that are running. */
  public List<Replica> replicas(LedgerName ledger) {
    return group(ledger).stream().flatMap(machine -> machine.replica(ledger).stream()).toList();
  }

  /** The machine that leads in the highest term. */
  public Optional<SimulatedMachine> leader(LedgerName ledger) {
    return replicas(ledger).stream()
        .map(Replica::status)
        .filter(ReplicaStatus::isLeader)
        .max(Comparator.comparingInt(ReplicaStatus::term))
        .map(status -> group(ledger).get(status.replica()));
  }

  /** The committed books of the running replica that has applied most. */
  public LedgerReader books(LedgerName ledger) {
    return replicas(ledger).stream()
        .max(Comparator.comparingLong(replica -> replica.status().appliedIndex()))
        .orElseThrow(() -> new IllegalStateException("no replica of " + ledger + " is running"))
        .inspect();
  }

  /** Whether each group on this machine would have only a minority failed if it failed too. */
  public boolean tolerates(SimulatedMachine machine, Predicate<SimulatedMachine> failed) {
    return machine.config().replicas().stream()
        .map(replica -> group(replica.name()))
        .allMatch(
            group -> group.stream().filter(failed.or(machine::equals)).count() <= group.size() / 2);
  }

  /**
   * Tells, later, whether a machine has applied all that its peers have by now. Just after a cut it
   * calls itself caught up, though it may be about to need a copy.
   */
  public BooleanSupplier catchingUp(SimulatedMachine machine) {
    Map<LedgerName, Long> goals = new TreeMap<>();
    machines.stream()
        .flatMap(Cluster::statusesAt)
        .forEach(status -> goals.merge(status.ledger(), status.appliedIndex(), Math::max));
    Optional<Host> process = machine.host();
    // A new process finds out for itself, and its group may have gone back meanwhile.
    return () ->
        !machine.host().equals(process)
            || statusesAt(machine)
                .allMatch(own -> own.appliedIndex() >= goals.getOrDefault(own.ledger(), 0L));
  }

  private static Stream<ReplicaStatus> statusesAt(SimulatedMachine machine) {
    return machine.host().stream().flatMap(host -> host.replicas().stream()).map(Replica::status);
  }

  /** Whether every replica is caught up and every ledger has a leader. */
  public boolean isWhole() {
    return machines.stream().allMatch(SimulatedMachine::isCaughtUp)
        && topology().names().stream().allMatch(ledger -> leader(ledger).isPresent());
  }

  /** Stops just after the first event that makes the condition true, or at the limit. */
  public boolean runUntil(BooleanSupplier condition, long limitMillis) {
    long limitMicros = world.timeline().micros() + limitMillis * 1_000;
    while (!condition.getAsBoolean()) {
      if (!world.timeline().step(limitMicros)) {
        return condition.getAsBoolean();
      }
    }
    return true;
  }

  public void runFor(long millis) {
    var _ = runUntil(() -> false, millis);
  }

  /** As {@link #runUntil}, for a condition that is too costly to try after every event. */
  public boolean pollUntil(BooleanSupplier condition, long limitMillis) {
    for (long waited = 0; waited < limitMillis; waited += POLL_MILLIS) {
      if (condition.getAsBoolean()) {
        return true;
      }
      runFor(POLL_MILLIS);
    }
    return condition.getAsBoolean();
  }
}
