package org.tidewater.ledger.rebuild;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The legs in suspense that may be a child's. */
final class Strays {
  /** All that an instruction which has lost its hash can say of a leg. */
  record Movement(Direction direction, Leg leg) {
    static final Comparator<Movement> ORDER =
        Comparator.comparing(Movement::direction)
            .thenComparing(one -> one.leg().asset())
            .thenComparingLong(one -> one.leg().amount().units());
  }

  private final Suspense suspense;

  /** With the child's {@link HolderCode}, if that is known. */
  private final NavigableMap<Movement, Map<HashLock, Integer>> holders =
      new TreeMap<>(Movement.ORDER);

  Strays(Suspense suspense) {
    this.suspense = suspense;
  }

  boolean isEmpty() {
    return holders.isEmpty();
  }

  void add(Settlement leg, int holder) {
    if (holder != HolderCode.OWN) {
      holders
          .computeIfAbsent(new Movement(leg.direction(), leg.leg()), _ -> new TreeMap<>())
          .put(leg.attempt().hash(), holder);
    }
  }

  void removeIfPlaced(Settlement leg) {
    Movement movement = new Movement(leg.direction(), leg.leg());
    Map<HashLock, Integer> like = holders.get(movement);
    if (like != null && suspense.find(leg.attempt().hash(), leg.direction(), leg.leg()) == null) {
      like.remove(leg.attempt().hash());
      holders.remove(movement, Map.of());
    }
  }

  boolean hasDebit(Asset asset) {
    Movement next = holders.ceilingKey(new Movement(Direction.OUT, new Leg(asset, new Amount(1))));
    return next != null && next.direction() == Direction.OUT && next.leg().asset().equals(asset);
  }

  boolean hasOneOf(LedgerName child, boolean orNobodys, Predicate<Asset> assets) {
    int code = HolderCode.of(child);
    return holders.entrySet().stream()
        .filter(like -> assets.test(like.getKey().leg().asset()))
        .flatMap(like -> like.getValue().values().stream())
        .anyMatch(holder -> holder == code || (orNobodys && holder == HolderCode.UNKNOWN));
  }

  boolean mayBeOf(LedgerName child, HashLock hash, Movement movement) {
    int holder = holders.getOrDefault(movement, Map.of()).getOrDefault(hash, HolderCode.OWN);
    return holder == HolderCode.UNKNOWN || holder == HolderCode.of(child);
  }

  void write(ByteWriter out) {
    out.writeInt(holders.size());
    holders.forEach((movement, like) -> {
      movement.leg().write(out.writeEnum(movement.direction()));
      out.writeInt(like.size());
      like.forEach((hash, holder) -> {
        hash.write(out);
        out.writeInt(holder);
      });
    });
  }

  void restore(ByteReader in) {
    for (int movements = in.readCount(); movements > 0; movements--) {
      Map<HashLock, Integer> like = new TreeMap<>();
      holders.put(new Movement(Direction.read(in), Leg.read(in)), like);
      for (int left = in.readCount(); left > 0; left--) {
        like.put(HashLock.read(in), in.readInt());
      }
    }
  }
}
