package org.tidewater.ledger.migration;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Accounts and their holdings. */
final class OldBook {
  // Flags below an asset's turn.
  private static final int HAS_LOCKED = 1;
  private static final int HAS_SINCE = 2;
  private static final int FLAG_BITS = 2;

  private OldBook() {}

  static void copy(Transcript old) {
    Map<Long, Long> turns = new TreeMap<>();
    old.list(() -> {
      if (old.version() == 1) {
        compact(old.in(), old.out(), turns);
      } else {
        copyAccount(old);
      }
    });
  }

  private static void copyAccount(Transcript old) {
    old.varint();
    old.bytes(Math.toIntExact(old.varint()));
    for (long held = old.varint(); held > 0; held--) {
      long mark = old.varint();
      old.bytes(mark >>> FLAG_BITS == 0 ? Long.BYTES : 0);
      for (int left = 1 + Long.bitCount(mark & (HAS_LOCKED | HAS_SINCE)); left > 0; left--) {
        old.varint();
      }
    }
  }

  /** Version 1 spelt out every name, asset and figure. */
  private static void compact(ByteReader in, ByteWriter out, Map<Long, Long> turns) {
    byte[] name = in.readBytes();
    int holdings = in.readCount();
    out.writeVarint(0).writeVarint(name.length).writeRaw(name, 0, name.length);
    out.writeVarint(holdings);
    for (int left = holdings; left > 0; left--) {
      long asset = in.readLong();
      Long turn = turns.putIfAbsent(asset, turns.size() + 1L);
      out.writeVarint((turn == null ? 0 : turn) << FLAG_BITS | HAS_LOCKED | HAS_SINCE);
      if (turn == null) {
        out.writeLong(asset);
      }
      out.writeVarint(in.readLong()).writeVarint(in.readLong()).writeVarint(in.readLong());
    }
  }
}
