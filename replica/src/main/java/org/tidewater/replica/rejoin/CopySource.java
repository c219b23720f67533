package org.tidewater.replica.rejoin;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.Snapshot;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/**
 * Serves copies. Each is frozen when its first part is asked for and encoded in the background, and
 * a peer has one at a time.
 */
public final class CopySource {
  /** An offer outlasts the patience of its taker by this much. */
  private static final int GRACE_MILLIS = 2_000;

  private static final byte[] NOT_YET = {};

  /** What copies are made of. */
  public interface Books {
    /** Null if there is none to be had for now. */
    @Nullable Copy freeze(int peer, Position itsApplied);

    /** Says, now or later, whether books that were frozen before this call may be given out. */
    void clear(Consumer<Boolean> done);
  }

  private static final class Offer {
    final long id;
    final long edition;

    /** None until they are made. */
    List<Slice> parts = List.of();

    long askedMillis;

    Offer(long id, long edition) {
      this.id = id;
      this.edition = edition;
    }

    boolean isMade() {
      return !parts.isEmpty();
    }

    boolean hasExpired(long nowMillis) {
      return isMade()
          && nowMillis - askedMillis >= CopyFetch.patienceMillis(parts.size()) + GRACE_MILLIS;
    }
  }

  private final PeerSender peers;
  private final RandomGenerator random;
  private final ReplicaStore store;
  private final Books books;
  private final Map<Integer, Offer> offers = new TreeMap<>();

  public CopySource(PeerSender peers, RandomGenerator random, ReplicaStore store, Books books) {
    this.peers = peers;
    this.random = random;
    this.store = store;
    this.books = books;
  }

  public void receive(int peer, PeerMessage.CopyRequest request, long nowMillis) {
    Offer offer = offers.get(peer);
    if (offer == null || (offer.id != request.id() && offer.isMade())) {
      if (request.part() != 0) {
        return;
      }
      offer = begin(peer, request);
    }
    offer.askedMillis = nowMillis;
    if (offer.isMade()) {
      send(peer, offer, request.part());
    } else {
      // A peer that has begun again waits too, so that the copies being made cannot pile up.
      peers.send(peer, new PeerMessage.CopyPart(request.id(), offer.edition, 0, 0, NOT_YET));
    }
  }

  private Offer begin(int peer, PeerMessage.CopyRequest request) {
    Offer offer = new Offer(request.id(), random.nextLong());
    Copy copy = books.freeze(peer, request.applied());
    if (copy == null) {
      offers.remove(peer);
      return offer;
    }
    offers.put(peer, offer);
    // Cleared first, so that a check which needs memory does not find the parts in it.
    Consumer<Boolean> give =
        cleared -> {
          if (cleared) {
            store.inBackground(
                copy::toParts,
                parts -> {
                  offer.parts = Slice.of(parts);
                  send(peer, offer, 0);
                });
          } else {
            offers.remove(peer);
          }
        };
    if (copy.image().state().equals(Snapshot.NONE)) {
      give.accept(true);
    } else {
      books.clear(give);
    }
    return offer;
  }

  private void send(int peer, Offer offer, int part) {
    List<Slice> parts = offer.parts;
    if (part >= 0 && part < parts.size()) {
      peers.send(
          peer,
          new PeerMessage.CopyPart(
              offer.id, offer.edition, part, parts.size(), parts.get(part).toBytes()));
    }
  }

  public void expire(long nowMillis) {
    if (!offers.isEmpty()) {
      offers.values().removeIf(offer -> offer.hasExpired(nowMillis));
    }
  }
}
