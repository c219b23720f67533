package org.tidewater.simulator.cheat;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.World;

/**
 * Makes one ledger break the protocol. Its real replicas keep running, so it takes part in deals
 * far enough to do harm, while its messages are dropped, repeated, altered and added to on the
 * wire. It needs machines of its own, and must be made before the network boots.
 */
public final class Cheater {
  private final Simulation simulation;
  private final Cluster cluster;
  private final LedgerName name;
  private final Map<LedgerName, ForgedLink> links = new TreeMap<>();
  private Function<Sending, List<Message>> rewrite = sending -> List.of(sending.message());

  /** An honest message that is about to leave. */
  public record Sending(LedgerName to, Message message) {}

  public Cheater(Simulation simulation, LedgerName name) {
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.name = name;
    simulation.oracle().trust().addCheater(name);
    for (LedgerName neighbour : cluster.layout().config(name).neighbours()) {
      ForgedLink link = new ForgedLink(m -> rewrite.apply(new Sending(neighbour, m)));
      links.put(neighbour, link);
      Interception.place(cluster, name, neighbour, link::outward);
      Interception.place(cluster, neighbour, name, link::inward);
    }
  }

  public LedgerName name() {
    return name;
  }

  /** From now on, sends these messages in place of each honest one. */
  public void rewrite(Function<Sending, List<Message>> rewrite) {
    this.rewrite = rewrite;
  }

  /** Sends one more message, at the link's next position. */
  public void send(LedgerName to, Message message) {
    simulation.faults().count(FaultKind.FORGED_MESSAGE);
    simulation.world().trace().note(() -> name + " FORGES for " + to + " " + message);
    sendFrame(to, name, requireNonNull(links.get(to)).insert(message));
  }

  /** Sends any frame in any ledger's name, from a machine that can only prove that it is here. */
  public void sendFrame(LedgerName to, LedgerName claimedSender, Frame frame) {
    sendPacket(to, PacketCodec.encode(List.of(new Envelope(to, claimedSender, speaker(), frame))));
  }

  /** Sends any bytes to each of a neighbour's replicas. */
  public void sendPacket(LedgerName to, byte[] packet) {
    World world = simulation.world();
    HostId from = cluster.group(name).get(speaker()).id();
    for (SimulatedMachine machine : cluster.group(to)) {
      world.wires().between(from, machine.id()).inject(packet, world.timeline().micros());
    }
  }

  private int speaker() {
    return cluster.leader(name).map(cluster.group(name)::indexOf).orElse(0);
  }
}
