package org.tidewater.ledger.suspense;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What operators have booked, for a repeat, and for an instruction that is claimed later. */
final class Allocations {
  record Allocated(Settlement leg, AccountPath account, long timeMillis) {}

  private final Map<HashLock, List<Allocated>> byHash = new TreeMap<>();

  boolean isEmpty() {
    return byHash.isEmpty();
  }

  List<Allocated> under(HashLock hash) {
    return byHash.getOrDefault(hash, List.of());
  }

  void add(Allocated word) {
    HashLock hash = word.leg().attempt().hash();

    List<Allocated> said = byHash.computeIfAbsent(hash, _ -> new ArrayList<>(2));
    said.removeIf(earlier -> earlier.leg().equals(word.leg()));
    said.add(word);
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
