package org.tidewater.ledger.suspense;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What operators have booked, for a repeat, and for an instruction that comes again. */
final class Allocations {
  record Allocated(Settlement leg, AccountPath account, long timeMillis) {}

  /** A buyer by name may have paid another amount than its own, so its cash has no units here. */
  private record Likeness(Kind kind, Asset asset, long units) {
    static final Comparator<Likeness> ORDER =
        Comparator.comparing(Likeness::kind)
            .thenComparing(Likeness::asset)
            .thenComparingLong(Likeness::units);

    static Likeness of(Kind kind, Leg leg) {
      boolean isPrice = kind == Kind.TRADE && leg.tree() == Tree.CASH;
      return new Likeness(kind, leg.asset(), isPrice ? 0 : leg.amount().units());
    }
  }

  private final Map<HashLock, List<Allocated>> byHash = new TreeMap<>();

  /** Each purchase or payment, under the leg that says most about it. */
  private final Map<Likeness, Set<HashLock>> byLikeness = new TreeMap<>(Likeness.ORDER);

  boolean isEmpty() {
    return byHash.isEmpty();
  }

  List<Allocated> under(HashLock hash) {
    return byHash.getOrDefault(hash, List.of());
  }

  void add(Allocated word) {
    HashLock hash = word.leg().attempt().hash();
    filesOf(hash).forEach(file -> file.remove(hash));
    List<Allocated> said = byHash.computeIfAbsent(hash, _ -> new ArrayList<>(2));
    said.removeIf(earlier -> earlier.leg().equals(word.leg()));
    said.add(word);
    filesOf(hash).forEach(file -> file.add(hash));
  }

  private Stream<Set<HashLock>> filesOf(HashLock hash) {
    return under(hash).stream()
        .map(Allocated::leg)
        .filter(Settlement::isTakers)
        .map(leg -> Likeness.of(leg.kind(), leg.leg()))
        .max(Comparator.comparingLong(Likeness::units))
        .stream()
        .map(likeness -> byLikeness.computeIfAbsent(likeness, _ -> new TreeSet<>()));
  }

  Stream<HashLock> like(Kind kind, Leg leg, long sinceMillis) {
    return byLikeness.getOrDefault(Likeness.of(kind, leg), Set.of()).stream()
        .filter(hash -> isSince(hash, sinceMillis));
  }

  boolean isSince(HashLock hash, long millis) {
    return under(hash).stream().anyMatch(said -> said.timeMillis() >= millis);
  }

  void write(ByteWriter out) {
    out.writeList(
        byHash.values().stream().flatMap(List::stream).toList(),
        (said, _) -> {
          said.leg().write(out);
          said.account().write(out);
          out.writeLong(said.timeMillis());
        });
  }

  static List<Allocated> read(ByteReader in) {
    return in.readList(
        _ -> new Allocated(Settlement.read(in), AccountPath.read(in), in.readLong()));
  }
}
