package org.tidewater.replica.rejoin;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.Peers;

/** Serves copies. Each is frozen when its first part is asked for, and a peer has one at a time. */
public final class CopySource {
  private static final int IDLE_MILLIS = 3_000;

  private record Offer(long id, long edition, List<byte[]> parts, long expiresMillis) {}

  private final Peers peers;
  private final RandomGenerator random;
  private final Function<Position, Copy> freeze;
  private final Map<Integer, Offer> offers = new TreeMap<>();

  public CopySource(Peers peers, RandomGenerator random, Function<Position, Copy> freeze) {
    this.peers = peers;
    this.random = random;
    this.freeze = freeze;
  }

  public void receive(int peer, PeerMessage.CopyRequest request, long nowMillis) {
    Offer offer = offers.get(peer);
    if (offer == null || offer.id() != request.id()) {
      if (request.part() != 0) {
        return;
      }
      offer =
          new Offer(request.id(), random.nextLong(), freeze.apply(request.applied()).toParts(), 0);
    }
    List<byte[]> parts = offer.parts();
    offers.put(peer, new Offer(offer.id(), offer.edition(), parts, nowMillis + IDLE_MILLIS));
    int part = request.part();
    if (part >= 0 && part < parts.size()) {
      peers.send(
          peer,
          new PeerMessage.CopyPart(
              offer.id(), offer.edition(), part, parts.size(), parts.get(part)));
    }
  }

  public void expire(long nowMillis) {
    if (!offers.isEmpty()) {
      offers.values().removeIf(offer -> nowMillis >= offer.expiresMillis());
    }
  }
}
