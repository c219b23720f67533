package org.tidewater.replica.config;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Sealer;

/**
 * One replica. A replica's number is its place in a list of hosts, so all lists of one ledger's
 * hosts must be in the same order.
 *
 * @param members the hosts of this ledger's three or five replicas, this one included
 * @param neighbours the same list for each of the ledger's neighbours
 * @param leaders the numbers of the replicas that should lead, best first, or none if any may
 * @param keeper the same at each of its replicas, as is {@code store}
 * @param bookmarks seals what the ledger leaves with its parents. With no key it leaves nothing
 */
public record ReplicaConfig(
    LedgerConfig ledger,
    List<HostId> members,
    Map<LedgerName, List<HostId>> neighbours,
    List<Integer> leaders,
    @Nullable KeeperConfig keeper,
    @Nullable StoreConfig store,
    @Nullable Sealer bookmarks) {
  public ReplicaConfig(
      LedgerConfig ledger, List<HostId> members, Map<LedgerName, List<HostId>> neighbours) {
    this(ledger, members, neighbours, List.of(), null, null, null);
  }

  public ReplicaConfig {
    members = List.copyOf(members);
    neighbours = Collections.unmodifiableMap(new TreeMap<>(neighbours));
    checkGroup(ledger.name(), members);
    leaders = List.copyOf(leaders);
    checkLeaders(leaders, members.size());
    neighbours.forEach(ReplicaConfig::checkGroup);
    if (!neighbours.keySet().equals(ledger.neighbours())) {
      throw new IllegalArgumentException(
          ledger.name() + " needs hosts for exactly its neighbours, " + ledger.neighbours());
    }
  }

  public ReplicaConfig ledBy(List<Integer> others) {
    return new ReplicaConfig(ledger, members, neighbours, others, keeper, store, bookmarks);
  }

  public ReplicaConfig keptBy(KeeperConfig other) {
    return new ReplicaConfig(ledger, members, neighbours, leaders, other, store, bookmarks);
  }

  public ReplicaConfig shippingTo(StoreConfig other) {
    return new ReplicaConfig(ledger, members, neighbours, leaders, keeper, other, bookmarks);
  }

  public ReplicaConfig bookmarkedWith(Sealer sealer) {
    return new ReplicaConfig(ledger, members, neighbours, leaders, keeper, store, sealer);
  }

  ReplicaConfig under(Rules rules) {
    return new ReplicaConfig(
        ledger.under(rules), members, neighbours, leaders, keeper, store, bookmarks);
  }

  public LedgerName name() {
    return ledger.name();
  }

  /** Whether it is a root, or was founded with children. */
  public boolean relays() {
    return ledger.otherRoot() != null || !ledger.neighbours().stream().allMatch(ledger::trusts);
  }

  /**
   * The replica that stands for election first. This spreads leaders over hosts, but ledgers that
   * share all their hosts lead together, so that one packet and one sync there commit for them all.
   */
  public int preferredLeader() {
    return leaders.isEmpty()
        ? preferredLeader(members.getFirst(), members.size())
        : leaders.getFirst();
  }

  /** The same, for whoever is still choosing the machines of a group that has this first host. */
  public static int preferredLeader(HostId first, int replicas) {
    return Math.floorMod(first.value().hashCode(), replicas);
  }

  private static void checkLeaders(List<Integer> leaders, int replicas) {
    if (leaders.stream().filter(n -> n >= 0 && n < replicas).distinct().count() < leaders.size()) {
      throw new IllegalArgumentException(
          "leaders: list replicas by their numbers, from 0 to "
              + (replicas - 1)
              + ", and none twice");
    }
  }

  private static void checkGroup(LedgerName name, List<HostId> hosts) {
    if ((hosts.size() != 3 && hosts.size() != 5) || Set.copyOf(hosts).size() != hosts.size()) {
      throw new IllegalArgumentException(name + " needs 3 or 5 different hosts, not " + hosts);
    }
  }
}
