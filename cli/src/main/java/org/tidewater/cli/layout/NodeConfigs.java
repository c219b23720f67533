package org.tidewater.cli.layout;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.Role;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.LedgerEntry;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.OperatorConfig;

/** Cuts each process's configuration out of the whole plan, leaving in only its neighbours. */
final class NodeConfigs {
  record Seat(ProcessPlan process, LoopPlan loop) {}

  private final Topology topology;
  private final Settings settings;
  private final @Nullable String listenHost;
  private final Map<LedgerName, List<Seat>> seats = new HashMap<>();

  NodeConfigs(Topology topology, Plan plan, Settings settings, @Nullable String listenHost) {
    this.topology = topology;
    this.settings = settings;
    this.listenHost = listenHost;
    for (ProcessPlan process : plan.processes()) {
      for (LoopPlan loop : process.loops()) {
        for (LedgerName ledger : loop.ledgers()) {
          seats.computeIfAbsent(ledger, _ -> new ArrayList<>()).add(new Seat(process, loop));
        }
      }
    }
  }

  /** In the order of the ledger's replicas. */
  List<Seat> seats(LedgerName ledger) {
    return Objects.requireNonNull(seats.get(ledger));
  }

  NodeConfig of(ProcessPlan process) throws IOException {
    List<LoopConfig> loops = new ArrayList<>();
    Set<LedgerName> known = new TreeSet<>(process.ledgers());
    for (LoopPlan loop : process.loops()) {
      List<LedgerEntry> ledgers = loop.ledgers().stream().map(this::entry).toList();
      ledgers.forEach(ledger -> known.addAll(ledger.neighbours().keySet()));
      loops.add(new LoopConfig(loop.host(), listen(loop.peer()), listen(loop.api()), ledgers));
    }
    return NodeFolder.config(process.operator(), operators(process, known), loops, settings);
  }

  private Address listen(Address advertised) {
    return listenHost == null ? advertised : new Address(listenHost, advertised.port());
  }

  private Map<String, OperatorConfig> operators(ProcessPlan from, Set<LedgerName> known)
      throws IOException {
    Map<String, Map<HostId, Address>> hosts = new TreeMap<>();
    for (LedgerName ledger : known) {
      for (Seat seat : seats(ledger)) {
        Map<HostId, Address> addresses =
            hosts.computeIfAbsent(seat.process().operator(), _ -> new LinkedHashMap<>());
        if (!addresses.containsKey(seat.loop().host())) {
          Routing routing =
              seat.process().name().equals(from.name()) ? Routing.DIRECT : settings.routing();
          addresses.put(seat.loop().host(), routing.dial(from, seat.process(), seat.loop()));
        }
      }
    }
    Map<String, OperatorConfig> operators = new TreeMap<>();
    hosts.forEach((name, addresses) -> operators.put(name, NodeFolder.trusting(name, addresses)));
    return operators;
  }

  private LedgerEntry entry(LedgerName ledger) {
    Member member = topology.member(ledger);
    Map<LedgerName, List<HostId>> neighbours = new TreeMap<>();
    LedgerName otherRoot = null;
    for (Tree tree : Tree.values()) {
      topology.children(ledger, tree).forEach(child -> neighbours.put(child, hosts(child)));
      LedgerName parent = member.parent(tree);
      if (parent != null) {
        neighbours.put(parent, hosts(parent));
      } else if (ledger.equals(topology.root(tree))) {
        otherRoot = topology.root(tree.other());
        neighbours.put(otherRoot, hosts(otherRoot));
      }
    }
    return new LedgerEntry(
        ledger,
        Role.valueOf(member.kind().name()),
        branch(member, Tree.SECURITIES),
        branch(member, Tree.CASH),
        otherRoot,
        hosts(ledger),
        neighbours);
  }

  private @Nullable Branch branch(Member member, Tree tree) {
    LedgerName name = member.name();
    return member.kind().isIn(tree)
        ? new Branch(member.parent(tree), topology.depth(name, tree), topology.children(name, tree))
        : null;
  }

  private List<HostId> hosts(LedgerName ledger) {
    return seats(ledger).stream().map(seat -> seat.loop().host()).toList();
  }
}
