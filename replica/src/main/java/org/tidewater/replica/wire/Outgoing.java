package org.tidewater.replica.wire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Network;

/** Holds a turn's frames, packed for each destination, until the turn's sync is done. */
public final class Outgoing {
  /** A packet this large is closed. Its last frame must not take it past the network's limit. */
  private static final int FULL_BYTES = 1 << 20;

  private record Packet(HostId to, ByteWriter bytes) {}

  private final Map<HostId, Destination> destinations = new HashMap<>();
  private final List<Destination> used = new ArrayList<>();
  private final List<Packet> full = new ArrayList<>();
  private long frames;

  /** The route from replica {@code replica} of {@code from} to the given hosts of {@code to}. */
  public Route route(LedgerName from, int replica, LedgerName to, List<HostId> hosts) {
    byte[] address = PacketCodec.address(to, from, replica);
    List<Destination> targets =
        hosts.stream().map(host -> destinations.computeIfAbsent(host, Destination::new)).toList();
    return new Route() {
      @Override
      public int replicas() {
        return targets.size();
      }

      @Override
      public void send(int target, Frame frame) {
        frames++;
        PacketCodec.write(frame, targets.get(target).open().writeRaw(address, 0, address.length));
      }
    };
  }

  /** Lets everything go. The network must not send on these routes meanwhile. */
  public void release(Network network) {
    full.forEach(packet -> network.send(packet.to(), packet.bytes().toArray()));
    full.clear();
    for (Destination destination : used) {
      network.send(destination.host, destination.packet.toArray());
      destination.packet.clear();
    }
    used.clear();
  }

  public long frames() {
    return frames;
  }

  private final class Destination {
    private final HostId host;
    private ByteWriter packet = new ByteWriter();

    Destination(HostId host) {
      this.host = host;
    }

    ByteWriter open() {
      if (packet.size() == 0) {
        used.add(this);
        PacketCodec.begin(packet);
      } else if (packet.size() >= FULL_BYTES) {
        full.add(new Packet(host, packet));
        packet = new ByteWriter();
        PacketCodec.begin(packet);
      }
      return packet;
    }
  }
}
