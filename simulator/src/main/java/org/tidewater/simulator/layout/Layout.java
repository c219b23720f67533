package org.tidewater.simulator.layout;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.network.topology.LedgerConfigs;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.KeeperConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.config.StoreConfig;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.port.Bucket;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Sealer;
import org.tidewater.replica.seal.LedgerKey;

/**
 * A topology, the hosts of each ledger's replicas, and the settings that all of them share.
 *
 * @param latecomers are not in their parents' configuration, and must be admitted
 * @param keepers of every ledger, or of none
 * @param alwaysBookmarks otherwise only a ledger with a keeper places any
 */
public record Layout(
    Topology topology,
    Map<LedgerName, List<HostId>> hosts,
    Tuning tuning,
    Ladder ladder,
    Limits limits,
    List<LedgerName> latecomers,
    Map<LedgerName, HostId> keepers,
    boolean alwaysBookmarks) {
  /** Small enough that a short run fills segments, takes snapshots and copies them. */
  public static final Tuning SMALL = new Tuning(32_768, 131_072, 32, 200);

  /** Three replicas a ledger, each on a machine of its own, such as "alice/0". */
  public static Layout of(TopologyBuilder sketch) {
    Topology topology = sketch.topology();
    Map<LedgerName, List<HostId>> hosts = new TreeMap<>();
    topology.names().forEach(ledger -> hosts.put(ledger, hostsCalled(ledger.value(), 3)));
    return new Layout(
        topology, hosts, SMALL, Ladder.DEFAULT, Limits.DEFAULT, List.of(), Map.of(), false);
  }

  public static List<HostId> hostsCalled(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> new HostId(prefix + "/" + i)).toList();
  }

  /** Ledgers that are given the same hosts share their event loops, logs and faults. */
  public Layout placing(String ledger, List<HostId> members) {
    Map<LedgerName, List<HostId>> placed = new TreeMap<>(hosts);
    placed.put(new LedgerName(ledger), members);
    return new Layout(
        topology, placed, tuning, ladder, limits, latecomers, keepers, alwaysBookmarks);
  }

  public Layout with(Tuning other) {
    return new Layout(topology, hosts, other, ladder, limits, latecomers, keepers, alwaysBookmarks);
  }

  public Layout with(Limits other) {
    return new Layout(topology, hosts, tuning, ladder, other, latecomers, keepers, alwaysBookmarks);
  }

  public Layout joiningLate(List<LedgerName> ledgers) {
    return new Layout(topology, hosts, tuning, ladder, limits, ledgers, keepers, alwaysBookmarks);
  }

  public Layout bookmarked() {
    return new Layout(topology, hosts, tuning, ladder, limits, latecomers, keepers, true);
  }

  /** Gives each ledger a keeper of its own, or all the same one. */
  public Layout kept(boolean shared) {
    Map<LedgerName, HostId> placed = new TreeMap<>();
    topology
        .names()
        .forEach(ledger -> placed.put(ledger, new HostId(shared ? "keeper" : ledger + "/keeper")));
    return new Layout(topology, hosts, tuning, ladder, limits, latecomers, placed, alwaysBookmarks);
  }

  /** What each of a ledger's parents is told about it. */
  public Map<LedgerName, Newcomer> requestsOf(LedgerName child) {
    Map<LedgerName, Map<Tree, Integer>> depths = new TreeMap<>();
    for (Tree tree : Tree.values()) {
      LedgerName parent = topology.member(child).parent(tree);
      if (parent != null) {
        depths.computeIfAbsent(parent, _ -> new TreeMap<>()).put(tree, topology.depth(child, tree));
      }
    }
    List<String> names = members(child).stream().map(HostId::value).toList();
    Map<LedgerName, Newcomer> requests = new TreeMap<>();
    depths.forEach((parent, under) ->
        requests.put(parent, new Newcomer(child, config(child).role(), under, ladder, names, "")));
    return requests;
  }

  public List<HostId> members(LedgerName ledger) {
    return requireNonNull(hosts.get(ledger), () -> "no ledger is named " + ledger);
  }

  /** With every child, as if none came late. */
  public LedgerConfig config(LedgerName ledger) {
    return config(ledger, List.of());
  }

  public LedgerConfig config(LedgerName ledger, List<LedgerName> without) {
    return new LedgerConfigs(topology, ladder, limits, without).of(ledger);
  }

  private ReplicaConfig keptAt(HostId host, ReplicaConfig replica) {
    HostId keeper = keepers.get(replica.name());
    LedgerKey key = keyOf(replica.name());
    Sealer bookmarks = key.sealer(LedgerKey.Use.BOOKMARK, new SplittableRandom(host.hashCode()));
    if (keeper == null) {
      return alwaysBookmarks ? replica.bookmarkedWith(bookmarks) : replica;
    }
    Sealer sealer = key.sealer(LedgerKey.Use.KEEP, new SplittableRandom(host.hashCode()));
    return replica.keptBy(new KeeperConfig(keeper, sealer)).bookmarkedWith(bookmarks);
  }

  public static LedgerKey keyOf(LedgerName ledger) {
    return LedgerKey.draw(new SplittableRandom(ledger.hashCode()));
  }

  /** {@code buckets} gives null for a ledger with no object store. The others ship all they may. */
  List<HostConfig> hostConfigs(Function<LedgerName, @Nullable Bucket> buckets) {
    Map<HostId, List<ReplicaConfig>> replicas = new LinkedHashMap<>();
    for (LedgerName ledger : topology.names()) {
      LedgerConfig config = config(ledger, latecomers);
      Map<LedgerName, List<HostId>> neighbours = new TreeMap<>();
      config.neighbours().forEach(neighbour -> neighbours.put(neighbour, members(neighbour)));
      ReplicaConfig replica = new ReplicaConfig(config, members(ledger), neighbours);
      Bucket bucket = buckets.apply(ledger);
      if (bucket != null) {
        Sealer sealer = keyOf(ledger).sealer(LedgerKey.Use.STORE, new SplittableRandom(0));
        replica = replica.shippingTo(new StoreConfig(bucket, sealer, 1));
      }
      for (HostId host : members(ledger)) {
        replicas.computeIfAbsent(host, _ -> new ArrayList<>()).add(keptAt(host, replica));
      }
    }
    return replicas.entrySet().stream()
        .map(host -> new HostConfig(host.getKey(), host.getValue(), tuning))
        .toList();
  }
}
