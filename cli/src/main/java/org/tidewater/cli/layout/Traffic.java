package org.tidewater.cli.layout;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.network.topology.TrafficSample;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** An estimate of how much work each ledger will do, in no particular unit. */
public final class Traffic {
  /** A party also parses the request, keeps the instruction and sends the outcome. */
  private static final long PARTY_COST = 2;

  // What a leader's loop spends, in microseconds. See journal/packing-a-full-machine.md.
  private static final double OWN_SIDE_MICROS = 40;
  private static final double PASSING_SIDE_MICROS = 3;
  private static final double LEAF_MICROS_A_SECOND = 2_000;
  private static final double HUB_MICROS_A_SECOND = 10_000;

  /** Balance matters only when the machine is full, which is at about this rate. */
  private static final double SIDES_A_SECOND_A_CORE = 3_500;

  private final Topology topology;
  private final Map<LedgerName, Long> work = new HashMap<>();
  private final Map<LedgerName, Long> ownSides = new HashMap<>();
  private long sides;
  private double seconds = Double.POSITIVE_INFINITY;

  private Traffic(Topology topology) {
    this.topology = topology;
  }

  /** As if every institution traded as much as every other. */
  public static Traffic even(Topology topology) {
    Traffic traffic = new Traffic(topology);
    topology.names(LedgerKind.INSTITUTION).forEach(party -> traffic.add(party, 1));
    return traffic;
  }

  public static Traffic of(Topology topology, TrafficSample sample) {
    Traffic traffic = even(topology);
    sample.sides().forEach(traffic::add);
    traffic.seconds = sample.seconds();
    return traffic;
  }

  public long at(LedgerName ledger) {
    return work.getOrDefault(ledger, 1L);
  }

  /**
   * One for each side of a trade that passes through, or three for its own. Zero with no sample.
   */
  public double stepsASecond(LedgerName ledger) {
    return at(ledger) / seconds;
  }

  boolean isRoot(LedgerName ledger) {
    return topology.member(ledger).kind().isRoot();
  }

  boolean hasChildren(LedgerName ledger) {
    return Stream.of(Tree.values()).anyMatch(tree -> !topology.children(ledger, tree).isEmpty());
  }

  /** Its leader's microseconds a second, when a machine with so many cores is full. */
  double weightOnALoop(LedgerName ledger, int cores) {
    long own = ownSides.getOrDefault(ledger, 0L);
    long passing = at(ledger) - (PARTY_COST + Tree.values().length) * own;
    double micros = OWN_SIDE_MICROS * own + PASSING_SIDE_MICROS * passing;
    return micros / Math.max(1, sides) * SIDES_A_SECOND_A_CORE * cores
        + (hasChildren(ledger) ? HUB_MICROS_A_SECOND : LEAF_MICROS_A_SECOND);
  }

  /**
   * The work of a loop with these ledgers, in rough cores at 5,000 trades a second. A quiet loop
   * pays for a sync and its packets at every step, while a busy one shares them among many steps.
   */
  public double cost(List<LedgerName> loop) {
    double share =
        loop.stream().mapToLong(this::at).sum() / (double) at(topology.root(Tree.SECURITIES));
    return 0.02 + 0.7 * share / (share + 0.05) + 2 * share;
  }

  private void add(LedgerName party, long trades) {
    sides += trades;
    ownSides.merge(party, trades, Long::sum);
    work.merge(party, PARTY_COST * trades, Long::sum);
    for (Tree tree : Tree.values()) {
      topology.route(party, tree).forEach(hop -> work.merge(hop, trades, Long::sum));
    }
  }
}
