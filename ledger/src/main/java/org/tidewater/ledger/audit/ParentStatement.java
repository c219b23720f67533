package org.tidewater.ledger.audit;

import java.util.Iterator;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A parent's statement of a child's omnibus.
 *
 * @param asset the one asset that it is limited to, if any
 * @param fromBeginning whether it opens with the parent's first posting
 * @param sent if it runs to the moment when it was drawn, the link's position then; otherwise 0
 * @param closing asked for once the movements have been read
 */
public record ParentStatement(
    LedgerName parent,
    AccountPath account,
    @Nullable Asset asset,
    boolean fromBeginning,
    long sent,
    Map<Asset, Long> opening,
    Iterator<Settlement> movements,
    Supplier<Map<Asset, Long>> closing) {

  /** One SETTLED on the link, as either end booked it. */
  public record Settlement(long position, Asset asset, long amount, String hash) {
    /** {@code position} is the one that this posting has on the link in question. */
    public static Settlement of(long position, JournalLine.Posting posting) {
      Cause.Proof proof = posting.cause().proof();
      return new Settlement(
          position,
          posting.asset(),
          posting.amount(),
          proof == null ? "" : proof.hash().toString());
    }

    void write(ByteWriter out) {
      asset.write(out.writeLong(position));
      out.writeLong(amount).writeString(hash);
    }

    static Settlement read(ByteReader in) {
      return new Settlement(in.readLong(), Asset.read(in), in.readLong(), in.readString());
    }

    /** After a rebuild, the two ends may give it different positions. */
    Settlement anywhere() {
      return new Settlement(0, asset, amount, hash);
    }

    boolean isOfSameBlock(Settlement other) {
      return position == other.position && asset.equals(other.asset) && hash.equals(other.hash);
    }

    @Override
    public String toString() {
      return amount + " units of " + asset + " at link position " + position + " under " + hash;
    }
  }
}
