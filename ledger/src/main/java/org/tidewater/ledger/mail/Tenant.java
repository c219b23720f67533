package org.tidewater.ledger.mail;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Whoever has boxes here: a child, or this ledger itself. */
final class Tenant {
  /** Null for this ledger itself. */
  final @Nullable Link link;

  int boxes;
  int newest = Rows.NONE;

  /** The position on the parent's link of the first message of its burst. */
  private long burstStart;

  private int burst;

  Tenant(@Nullable Link link) {
    this.link = link;
  }

  /** Tells it from the others, in this replica's memory only. */
  int number() {
    return numberOf(link);
  }

  static int numberOf(@Nullable Link link) {
    return link == null ? 0 : link.number() + 1;
  }

  /** Counts a message for the parent. A burst lasts until the parent acknowledges its first. */
  boolean mayAddTo(Link parent, int longestBurst, int weight) {
    if (parent.acknowledged() >= burstStart) {
      burstStart = parent.sent() + 1;
      burst = 0;
    }
    if (burst >= longestBurst) {
      return false;
    }
    burst += weight;
    return true;
  }

  void clear() {
    boxes = 0;
    newest = Rows.NONE;
    burstStart = 0;
  }

  void write(ByteWriter out) {
    out.writeLong(burstStart).writeInt(burst);
  }

  void restore(ByteReader in) {
    burstStart = in.readLong();
    burst = in.readInt();
  }
}
