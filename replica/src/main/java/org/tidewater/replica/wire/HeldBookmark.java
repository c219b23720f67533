package org.tidewater.replica.wire;

import org.tidewater.ledger.command.Bookmark;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A child's bookmark, as its parent's replicas hold it in memory.
 *
 * @param logged it counts until the log has another than this, which is then the later
 * @param number counts those that the leader of that term has shared
 */
public record HeldBookmark(
    LedgerName child, Bookmark bookmark, Bookmark logged, int term, long number) {
  public static HeldBookmark later(HeldBookmark one, HeldBookmark other) {
    return (one.term == other.term ? one.number > other.number : one.term > other.term)
        ? one
        : other;
  }

  void write(ByteWriter out) {
    child.write(out);
    bookmark.write(out);
    logged.write(out);
    out.writeInt(term).writeLong(number);
  }

  static HeldBookmark read(ByteReader in) {
    return new HeldBookmark(
        LedgerName.read(in), Bookmark.read(in), Bookmark.read(in), in.readInt(), in.readLong());
  }
}
