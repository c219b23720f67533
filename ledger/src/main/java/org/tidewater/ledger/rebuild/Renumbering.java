package org.tidewater.ledger.rebuild;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Settlements that a child has at another position than this ledger's journal gives, because a
 * rebuild booked them without its answer or sent them again. If that child is rebuilt in turn, it
 * must be shown neither more nor fewer than it lacks.
 */
final class Renumbering {
  private final Map<LedgerName, Map<Long, Long>> byChild = new TreeMap<>();

  void add(LedgerName child, long booked, long its) {
    if (booked != its) {
      byChild.computeIfAbsent(child, _ -> new TreeMap<>()).put(booked, its);
    }
  }

  /** The child's position for each of the journal's, for any thread. */
  LongUnaryOperator of(LedgerName child) {
    Map<Long, Long> copy = new TreeMap<>(byChild.getOrDefault(child, Map.of()));
    return booked -> copy.getOrDefault(booked, booked);
  }

  void write(ByteWriter out) {
    out.writeInt(byChild.size());
    byChild.forEach((child, positions) -> {
      child.write(out);
      out.writeInt(positions.size());
      positions.forEach((booked, its) -> out.writeLong(booked).writeLong(its));
    });
  }

  void restore(ByteReader in) {
    for (int children = in.readCount(); children > 0; children--) {
      LedgerName child = LedgerName.read(in);
      for (int left = in.readCount(); left > 0; left--) {
        add(child, in.readLong(), in.readLong());
      }
    }
  }
}
