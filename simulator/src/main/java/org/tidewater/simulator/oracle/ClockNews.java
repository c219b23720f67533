package org.tidewater.simulator.oracle;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Scheduler;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Wires;

/**
 * The allowance for the known issue closing-trade: which institutions may not yet have heard that a
 * clock is mended, and so may find a good deadline too near. It never asks whether a ledger is
 * widened, since a wrong widening would then be its own excuse.
 */
public final class ClockNews {
  private static final long AFTER_MENDING_MILLIS = 3_000;
  private static final long AFTER_OUTAGE_MILLIS = 1_500;
  private static final long POLL_MILLIS = 23;

  private final Cluster cluster;
  private final Faults faults;
  private final Scheduler timeline;

  /** When the news last set out for each: at the mending, or after an outage that held it up. */
  private final Map<LedgerName, Long> setOutMillis = new TreeMap<>();

  private ClockNews(Cluster cluster, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
    this.timeline = cluster.world().timeline();
    cluster.topology().names(LedgerKind.INSTITUTION).forEach(name -> setOutMillis.put(name, 0L));
  }

  /** Call it before any clock is mended. It changes nothing in the run. */
  public static ClockNews follow(Cluster cluster, Faults faults) {
    ClockNews news = new ClockNews(cluster, faults);
    news.poll();
    return news;
  }

  /** The institutions that the news need not have reached by now. */
  public Set<LedgerName> unaware() {
    return setOutMillis.keySet().stream()
        .filter(ledger -> timeline.wallMillis() < dueMillis(ledger))
        .collect(Collectors.toSet());
  }

  /** Runs a healed network until no institution has that excuse. */
  public void awaitEverywhere() {
    long lastMillis = setOutMillis.keySet().stream().mapToLong(this::dueMillis).max().orElse(0);
    cluster.runFor(Math.max(0, lastMillis - timeline.wallMillis()));
  }

  /** Whether one of these ledgers found the deal's deadline too near. */
  public boolean wasTooNear(Deal deal, Set<LedgerName> ledgers) {
    return Stream.of(deal.deliverer(), deal.receiver())
        .anyMatch(party -> ledgers.contains(party.ledger()) && wasTooNear(party));
  }

  /** It was refused so, or its ledger brought its expiry forward just after taking it. */
  private boolean wasTooNear(SimulatedParty party) {
    long usualMillis =
        cluster.layout().ladder().expiryMillis(((Order.Settle) party.order()).deadline());
    return party.refusal().filter(Refusal.DEADLINE_TOO_NEAR::equals).isPresent()
        || party
            .known()
            .map(Instruction::timeline)
            .filter(told -> told.expiryMillis() < usualMillis)
            .isPresent();
  }

  private long dueMillis(LedgerName ledger) {
    return Math.max(
        faults.clockMendedMillis() + AFTER_MENDING_MILLIS,
        setOutMillis.getOrDefault(ledger, 0L) + AFTER_OUTAGE_MILLIS);
  }

  /** An outage that begins once the news has had its time hides nothing. */
  private void poll() {
    long nowMillis = timeline.wallMillis();
    setOutMillis.replaceAll((ledger, before) -> {
      long millis = Math.max(before, faults.clockMendedMillis());
      return nowMillis < millis + AFTER_OUTAGE_MILLIS && !isReached(ledger) ? nowMillis : millis;
    });
    timeline.afterMillis(POLL_MILLIS, this::poll);
  }

  /** From the cash root, down both of its routes. */
  private boolean isReached(LedgerName ledger) {
    Topology topology = cluster.topology();
    return isPassable(List.of(topology.root(Tree.SECURITIES), topology.root(Tree.CASH)))
        && Stream.of(Tree.values()).allMatch(tree -> isPassable(topology.route(ledger, tree)));
  }

  private boolean isPassable(List<LedgerName> route) {
    List<SimulatedMachine> leaders = route.stream().flatMap(one -> leader(one).stream()).toList();
    return leaders.size() == route.size()
        && IntStream.range(1, leaders.size())
            .allMatch(i -> canTalk(leaders.get(i - 1), leaders.get(i)));
  }

  /** One that has lost its majority leads only in name. */
  private Optional<SimulatedMachine> leader(LedgerName ledger) {
    List<SimulatedMachine> group = cluster.group(ledger);
    return cluster
        .leader(ledger)
        .filter(leader ->
            group.stream().filter(member -> canTalk(leader, member)).count() > group.size() / 2);
  }

  private boolean canTalk(SimulatedMachine one, SimulatedMachine other) {
    Wires wires = cluster.world().wires();
    return Stream.of(one, other).allMatch(machine -> machine.isUp() && !machine.isPaused())
        && !wires.isBlocked(one.id(), other.id())
        && !wires.isBlocked(other.id(), one.id());
  }
}
