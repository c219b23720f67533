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
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.network.topology.LedgerConfigs;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.LedgerEntry;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.OperatorConfig;

/** Cuts each process's configuration out of the whole plan, leaving in only its neighbours. */
final class NodeConfigs {
  record Place(ProcessPlan process, LoopPlan loop) {}

  private final LedgerConfigs configs;
  private final Settings settings;
  private final @Nullable String listenHost;
  private final Map<LedgerName, List<Place>> places = new HashMap<>();

  NodeConfigs(Topology topology, Plan plan, Settings settings, @Nullable String listenHost) {
    configs = new LedgerConfigs(topology);
    this.settings = settings;
    this.listenHost = listenHost;
    for (ProcessPlan process : plan.processes()) {
      for (LoopPlan loop : process.loops()) {
        for (LedgerName ledger : loop.ledgers()) {
          places.computeIfAbsent(ledger, _ -> new ArrayList<>()).add(new Place(process, loop));
        }
      }
    }
  }

  /** In the order of the ledger's replicas. */
  List<Place> places(LedgerName ledger) {
    return Objects.requireNonNull(places.get(ledger));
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
      for (Place place : places(ledger)) {
        Map<HostId, Address> addresses =
            hosts.computeIfAbsent(place.process().operator(), _ -> new LinkedHashMap<>());
        if (!addresses.containsKey(place.loop().host())) {
          Routing routing =
              place.process().name().equals(from.name()) ? Routing.DIRECT : settings.routing();
          addresses.put(place.loop().host(), routing.dial(from, place.process(), place.loop()));
        }
      }
    }
    Map<String, OperatorConfig> operators = new TreeMap<>();
    hosts.forEach((name, addresses) -> operators.put(name, NodeFolder.trusting(name, addresses)));
    return operators;
  }

  private LedgerEntry entry(LedgerName ledger) {
    LedgerConfig config = configs.of(ledger);
    Map<LedgerName, List<HostId>> neighbours = new TreeMap<>();
    config.neighbours().forEach(neighbour -> neighbours.put(neighbour, hosts(neighbour)));
    return new LedgerEntry(
        ledger,
        config.role(),
        config.securities(),
        config.cash(),
        config.otherRoot(),
        hosts(ledger),
        neighbours);
  }

  private List<HostId> hosts(LedgerName ledger) {
    return places(ledger).stream().map(place -> place.loop().host()).toList();
  }
}
