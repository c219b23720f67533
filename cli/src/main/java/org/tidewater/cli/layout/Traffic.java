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

  /** With this, the loops of the full network turn about equally often in a burst. */
  private static final double WEIGHT_EXPONENT = 0.7;

  private final Topology topology;
  private final Map<LedgerName, Long> work = new HashMap<>();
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

  /** Less than in proportion to its work, because a busy ledger fits more into each commit. */
  double weightOnALoop(LedgerName ledger) {
    return Math.pow((double) at(ledger), WEIGHT_EXPONENT);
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
    work.merge(party, PARTY_COST * trades, Long::sum);
    for (Tree tree : Tree.values()) {
      topology.route(party, tree).forEach(hop -> work.merge(hop, trades, Long::sum));
    }
  }
}
