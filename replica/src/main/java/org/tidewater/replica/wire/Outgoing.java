package org.tidewater.replica.wire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.HostId;

/**
 * Holds frames, packed for each destination. Most wait until all that was saved before is synced.
 * Those that claim nothing about this disk leave before it, so that the two overlap.
 */
public final class Outgoing {
  /** A packet this large is closed. Its last frame must not take it past the network's limit. */
  private static final int FULL_BYTES = 1 << 20;

  /** A packet is heard only whole, and a neighbour takes a long silence for a broken path. */
  private static final int FULL_ON_A_LINK_BYTES = 8 << 10;

  private record Packets(HostId to, List<byte[]> all) {}

  private final Lane early = new Lane();
  private final Lane synced = new Lane();
  private final List<Packets> held = new ArrayList<>();

  /** The hosts that have a greeting waiting: for the next sync, and for the one under way. */
  private final Set<HostId> greetedNext = new HashSet<>();

  private final Set<HostId> greetedHeld = new HashSet<>();
  private final Map<List<HostId>, List<HostId>> hostLists = new HashMap<>();
  private long frames;
  private boolean quickSyncs;

  public void setQuickSyncs(boolean quick) {
    quickSyncs = quick;
  }

  /** One list for all ledgers on those hosts, so that it stays in the cache. */
  public List<HostId> shared(List<HostId> hosts) {
    return hostLists.computeIfAbsent(hosts, List::copyOf);
  }

  /** The route from replica {@code replica} of {@code from} to the given hosts of {@code to}. */
  public Route route(LedgerName from, int replica, LedgerName to, List<HostId> hosts) {
    byte[] address = PacketCodec.address(to, from, replica);
    List<Lane.Destination> earlyTargets = early.to(hosts);
    List<Lane.Destination> syncedTargets = synced.to(hosts);
    int fullBytes = from.equals(to) ? FULL_BYTES : FULL_ON_A_LINK_BYTES;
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
        boolean waits =
            !mayLeaveEarly(frame) || (frame instanceof Frame.Peer && isGreeted(late.host));
        // It would cost a packet and a waking to come a moment before the answer to an append.
        waits |= quickSyncs && frame instanceof Frame.Peer(_, PeerMessage.Holds _) && late.isOpen();
        if (frame instanceof Frame.Hello) {
          greetedNext.add(late.host);
        }
        ByteWriter packet = (waits ? late : earlyTargets.get(target)).open(fullBytes);
        PacketCodec.write(frame, packet.writeRaw(address, 0, address.length));
      }
    };
  }

  /**
   * A link carries only what is committed. A leader's append is safe too, even to a keeper: its
   * term was synced before it led, and it commits nothing that its own disk lacks. A request for
   * votes promises nothing, and the others tell only of what is synced already.
   */
  private static boolean mayLeaveEarly(Frame frame) {
    return switch (frame) {
      case LinkFrame _, KeeperFrame _ -> true;
      case Frame.Peer(_, PeerMessage message) ->
          switch (message) {
            case PeerMessage.Append _,
                PeerMessage.ForPeer _,
                PeerMessage.Passed _,
                PeerMessage.ForKeeper _,
                PeerMessage.FromKeeper _,
                PeerMessage.VoteRequest _,
                PeerMessage.Cleared _,
                PeerMessage.Bookmarked _,
                PeerMessage.Holds _,
                PeerMessage.Check _,
                PeerMessage.OnDisk _ ->
                true;
            default -> false;
          };
      default -> false;
    };
  }

  private boolean isGreeted(HostId host) {
    return (!greetedNext.isEmpty() && greetedNext.contains(host))
        || (!greetedHeld.isEmpty() && greetedHeld.contains(host));
  }

  /** Lets go what need not wait for a sync. The network must not send on these routes meanwhile. */
  public void releaseEarly(BiConsumer<HostId, List<byte[]>> network) {
    early.release(network);
  }

  /** Sets the rest aside for the sync that is about to begin. Later frames wait for the next. */
  public void hold() {
    synced.release((to, all) -> held.add(new Packets(to, List.copyOf(all))));
    greetedHeld.addAll(greetedNext);
    greetedNext.clear();
  }

  public void releaseHeld(BiConsumer<HostId, List<byte[]>> network) {
    held.forEach(packets -> network.accept(packets.to(), packets.all()));
    held.clear();
    greetedHeld.clear();
  }

  public long frames() {
    return frames;
  }

  /** Frames that leave together. */
  private static final class Lane {
    private final Map<HostId, Destination> destinations = new HashMap<>();

    /** Ledgers on the same hosts share one list, which so stays in the cache. */
    private final Map<List<HostId>, List<Destination>> groups = new HashMap<>();

    private final List<Destination> used = new ArrayList<>();

    List<Destination> to(List<HostId> hosts) {
      return groups.computeIfAbsent(
          hosts,
          _ ->
              hosts.stream()
                  .map(host -> destinations.computeIfAbsent(host, Destination::new))
                  .toList());
    }

    void release(BiConsumer<HostId, List<byte[]>> network) {
      for (Destination destination : used) {
        destination.close();
        network.accept(destination.host, destination.closed);
        destination.closed.clear();
      }
      used.clear();
    }

    private final class Destination {
      private final HostId host;
      private final List<byte[]> closed = new ArrayList<>();
      private final ByteWriter packet = new ByteWriter();

      Destination(HostId host) {
        this.host = host;
      }

      boolean isOpen() {
        return packet.size() > 0;
      }

      void close() {
        closed.add(packet.toArray());
        packet.clear();
      }

      ByteWriter open(int fullBytes) {
        if (packet.size() == 0) {
          used.add(this);
          PacketCodec.begin(packet);
        } else if (packet.size() >= fullBytes) {
          close();
          PacketCodec.begin(packet);
        }
        return packet;
      }
    }
  }
}
