package org.tidewater.replica.port;

import java.util.List;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.protocol.value.LedgerName;

/** Carries packets between hosts. It may lose, delay, repeat and reorder them. */
public interface Network {
  /** No host sends a longer packet, so a receiver may refuse one. */
  int MAX_PACKET_BYTES = 8 << 20;

  /**
   * Sends without blocking, or drops the packet. The array is the network's to keep. A host hands
   * packets for its own replicas straight to them, so {@code to} is always another host.
   */
  void send(HostId to, byte[] packet);

  /** The same for several, which may then share a system call. The list is only lent. */
  default void sendAll(HostId to, List<byte[]> packets) {
    packets.forEach(packet -> send(to, packet));
  }

  /** Hears of a child that a ledger here has admitted, before anything is sent to its hosts. */
  default void meet(LedgerName parent, Newcomer child) {}

  /** The children that this host, or a replica that it has heard, recorded apart from the books. */
  default List<Newcomer> admittedBy(LedgerName parent) {
    return List.of();
  }
}
