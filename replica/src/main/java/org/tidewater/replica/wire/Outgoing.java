package org.tidewater.replica.wire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Network;

/**
 * Holds a turn's frames, packed for each destination. Most wait until the turn's sync is done.
 * Those that claim nothing about this disk leave before it, so that the two overlap.
 */
public final class Outgoing {
  /** A packet this large is closed. Its last frame must not take it past the network's limit. */
  private static final int FULL_BYTES = 1 << 20;

  private record Packet(HostId to, ByteWriter bytes) {}

  private final Lane early = new Lane();
  private final Lane synced = new Lane();
  private long frames;

  /** The route from replica {@code replica} of {@code from} to the given hosts of {@code to}. */
  public Route route(LedgerName from, int replica, LedgerName to, List<HostId> hosts) {
    byte[] address = PacketCodec.address(to, from, replica);
    List<Lane.Destination> earlyTargets = hosts.stream().map(early::to).toList();
    List<Lane.Destination> syncedTargets = hosts.stream().map(synced::to).toList();
    return new Route() {
      @Override
      public int replicas() {
        return earlyTargets.size();
      }

      @Override
      public void send(int target, Frame frame) {
        frames++;
        Lane.Destination late = syncedTargets.get(target);
        // An append that overtook a greeting would reach a peer that cannot yet answer it.
        boolean waits = !mayLeaveEarly(frame) || (late.greeted && frame instanceof Frame.Peer);
        late.greeted |= frame instanceof Frame.Hello;
        ByteWriter packet = (waits ? late : earlyTargets.get(target)).open();
        PacketCodec.write(frame, packet.writeRaw(address, 0, address.length));
      }
    };
  }

  /**
   * A link carries only what is committed. A leader's append is safe too: its term was synced
   * before it asked for votes, and it reads no reply, so commits nothing, until this sync is done.
   */
  private static boolean mayLeaveEarly(Frame frame) {
    return frame instanceof LinkFrame || frame instanceof Frame.Peer(_, PeerMessage.Append _);
  }

  /**
   * Lets go what need not wait for the sync. The network must not send on these routes meanwhile.
   */
  public void releaseEarly(Network network) {
    early.release(network);
  }

  /** Lets the rest go, likewise. */
  public void release(Network network) {
    synced.release(network);
  }

  public long frames() {
    return frames;
  }

  /** Frames that leave together. */
  private static final class Lane {
    private final Map<HostId, Destination> destinations = new HashMap<>();
    private final List<Destination> used = new ArrayList<>();
    private final List<Packet> full = new ArrayList<>();

    Destination to(HostId host) {
      return destinations.computeIfAbsent(host, Destination::new);
    }

    void release(Network network) {
      full.forEach(packet -> network.send(packet.to(), packet.bytes().toArray()));
      full.clear();
      for (Destination destination : used) {
        network.send(destination.host, destination.packet.toArray());
        destination.packet.clear();
        destination.greeted = false;
      }
      used.clear();
    }

    private final class Destination {
      private final HostId host;
      private ByteWriter packet = new ByteWriter();
      private boolean greeted;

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
}
