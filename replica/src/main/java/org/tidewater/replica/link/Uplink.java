package org.tidewater.replica.link;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.wire.Outgoing;
import org.tidewater.replica.wire.PeerSender;
import org.tidewater.replica.wire.Route;

/** One replica's neighbours: where each lives, and the way there. It outlasts leaderships. */
public final class Uplink {
  private final ReplicaConfig config;
  private final int self;
  private final Ports ports;
  private final Outgoing outgoing;
  private final PeerSender peers;
  private final Map<LedgerName, LinkCarrier> carriers = new LinkedHashMap<>();
  private final Map<LedgerName, List<HostId>> hosts = new HashMap<>();
  private final Map<LedgerName, RandomGenerator> nonces = new HashMap<>();
  private int newcomersMet;

  public Uplink(ReplicaConfig config, int self, Ports ports, Outgoing outgoing, PeerSender peers) {
    this.config = config;
    this.self = self;
    this.ports = ports;
    this.outgoing = outgoing;
    this.peers = peers;
    config.neighbours().forEach(this::add);
  }

  private LinkCarrier add(LedgerName neighbour, List<HostId> itsHosts) {
    Route route = outgoing.route(config.name(), self, neighbour, itsHosts);
    LinkCarrier carrier =
        new LinkCarrier(neighbour, route, self, config.members().size(), peers, ports.clock());
    hosts.put(neighbour, outgoing.shared(itsHosts));
    carriers.put(neighbour, carrier);
    return carrier;
  }

  /** The children that are on record apart from the books. */
  public List<Newcomer> admitted() {
    return ports.network().admittedBy(config.name());
  }

  /**
   * A child's hosts come from the log, so a replica that was down or has lost its disk has them.
   */
  public void meet(List<Newcomer> joined, BiConsumer<LedgerName, LinkCarrier> onMet) {
    while (newcomersMet < joined.size()) {
      Newcomer child = joined.get(newcomersMet++);
      ports.network().meet(config.name(), child);
      onMet.accept(
          child.name(), add(child.name(), child.hosts().stream().map(HostId::new).toList()));
    }
  }

  /** Null if that ledger is not a neighbour. */
  public @Nullable List<HostId> hostsOf(LedgerName ledger) {
    return hosts.get(ledger);
  }

  /** In the order in which the neighbours were met. */
  public Map<LedgerName, LinkCarrier> carriers() {
    return Collections.unmodifiableMap(carriers);
  }

  /** Does nothing if that ledger is not a neighbour. */
  public void withCourier(LedgerName neighbour, Consumer<LinkCarrier> action) {
    LinkCarrier carrier = carriers.get(neighbour);
    if (carrier != null) {
      action.accept(carrier);
    }
  }

  /** Each link has its own stream, so that no nonce tells a neighbour about the others. */
  public RandomGenerator noncesFor(LedgerName neighbour) {
    return nonces.computeIfAbsent(
        neighbour, _ -> ports.randomness().stream("link/" + config.name() + "/" + neighbour));
  }
}
