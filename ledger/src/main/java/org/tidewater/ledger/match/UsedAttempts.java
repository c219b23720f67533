package org.tidewater.ledger.match;

import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Rule 10: the attempts whose cut-off has not passed. Most share it with many others. */
final class UsedAttempts {
  private final NavigableMap<Long, Set<HashLock>> byCutoff = new TreeMap<>();

  /** True the first time only. */
  boolean add(Attempt attempt) {
    return byCutoff
        .computeIfAbsent(attempt.cutoff().epochMillis(), _ -> new LinkedHashSet<>())
        .add(attempt.hash());
  }

  void forgetUpTo(long decidingMillis) {
    while (!byCutoff.isEmpty() && byCutoff.firstKey() <= decidingMillis) {
      byCutoff.pollFirstEntry();
    }
  }

  void write(ByteWriter out) {
    out.writeInt(byCutoff.size());
    byCutoff.forEach((millis, hashes) -> out.writeLong(millis).writeList(hashes, HashLock::write));
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      byCutoff.put(in.readLong(), new LinkedHashSet<>(in.readList(HashLock::read)));
    }
  }
}
