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

  // In cores, for a process of its own that makes an entry on every beat. See journal/placement.md.
  private static final double LEAF_CORES = 0.07;
  private static final double HUB_CORES = 0.11;
  private static final double CORES_A_CHILD = 0.002;
  private static final double KEEPERS_SHARE = 0.3;

  /** Traffic is planned for twice its usual rate, and for a host's threads beside its loop. */
  private static final double HEADROOM = 2.5;

  private static final double SIDES_A_SECOND_UNLESS_TOLD = 10_000;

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

  public boolean hasChildren(LedgerName ledger) {
    return children(ledger) > 0;
  }

  private int children(LedgerName ledger) {
    return Stream.of(Tree.values()).mapToInt(tree -> topology.children(ledger, tree).size()).sum();
  }

  /** Its leader's microseconds a second, when a machine with so many cores is full. */
  double weightOnALoop(LedgerName ledger, int cores) {
    return microsASide(ledger) * SIDES_A_SECOND_A_CORE * cores
        + (hasChildren(ledger) ? HUB_MICROS_A_SECOND : LEAF_MICROS_A_SECOND);
  }

  /** What its leader spends for each side of a trade that is made anywhere. */
  private double microsASide(LedgerName ledger) {
    long own = ownSides.getOrDefault(ledger, 0L);
    long passing = at(ledger) - (PARTY_COST + Tree.values().length) * own;
    return (OWN_SIDE_MICROS * own + PASSING_SIDE_MICROS * passing) / Math.max(1, sides);
  }

  /** What a loop takes of a machine in a spike, if it leads these ledgers. */
  double leaderCores(List<LedgerName> loop) {
    double sidesASecond = Double.isInfinite(seconds) ? SIDES_A_SECOND_UNLESS_TOLD : sides / seconds;
    double micros = HEADROOM * sidesASecond * loop.stream().mapToDouble(this::microsASide).sum();
    return beatCores(loop)
        + CORES_A_CHILD * loop.stream().mapToInt(this::children).sum()
        + micros / 1e6;
  }

  /** The same for their keeper, which pays for commits and bytes but applies nothing. */
  double keeperCores(List<LedgerName> loop) {
    double applying = leaderCores(loop) - beatCores(loop);
    boolean relays = loop.stream().anyMatch(this::hasChildren);
    return KEEPERS_SHARE * (beatCores(loop) + (relays ? applying : KEEPERS_SHARE * applying));
  }

  private double beatCores(List<LedgerName> loop) {
    return loop.stream().anyMatch(this::hasChildren) ? HUB_CORES : LEAF_CORES;
  }

  /** A loop's claim on its machine's memory and compilers, which only a busy one repays. */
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
