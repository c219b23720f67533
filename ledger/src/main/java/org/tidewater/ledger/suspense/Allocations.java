package org.tidewater.ledger.suspense;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What operators have booked, for a repeat, and for an instruction that is claimed later. */
final class Allocations {
  /** {@code payer} is as {@link Suspense#payerOf}. */
  record Allocated(Settlement leg, AccountPath account, long timeMillis, int payer) {}

  private final Map<HashLock, List<Allocated>> byHash = new TreeMap<>();

  boolean isEmpty() {
    return byHash.isEmpty();
  }

  List<Allocated> under(HashLock hash) {
    return byHash.getOrDefault(hash, List.of());
  }

  @Nullable Allocated of(Settlement leg) {
    return under(leg.attempt().hash()).stream()
        .filter(said -> said.leg().equals(leg))
        .findFirst()
        .orElse(null);
  }

  void add(Allocated word) {
    HashLock hash = word.leg().attempt().hash();

    List<Allocated> said = byHash.computeIfAbsent(hash, _ -> new ArrayList<>(2));
    said.removeIf(earlier -> earlier.leg().equals(word.leg()));
    said.add(word);
  }

  void write(ByteWriter out) {
    out.writeList(
        all(),
        (said, _) -> {
          said.leg().write(out);
          said.account().write(out);
          out.writeLong(said.timeMillis());
        });
  }

  void writePayers(ByteWriter out) {
    all().forEach(said -> out.writeInt(said.payer()));
  }

  private List<Allocated> all() {
    return byHash.values().stream().flatMap(List::stream).toList();
  }

  static List<Allocated> read(ByteReader in) {
    return in.readList(_ ->
        new Allocated(Settlement.read(in), AccountPath.read(in), in.readLong(), HolderCode.OWN));
  }

  /** The books of 0.5.0 end before the payers. */
  static Allocated withPayer(Allocated said, ByteReader in) {
    return in.remaining() == 0
        ? said
        : new Allocated(said.leg(), said.account(), said.timeMillis(), in.readInt());
  }
}
