package org.tidewater.ledger.context;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The credits that outsiders have seen arrive, among which a short instruction's own must be lost.
 * An asset is followed from its first credit to one of the ledger's own instructions, so a ledger
 * that only relays keeps nothing.
 */
public final class Inflow {
  /** Each class of size starts at eight times the last, and counts all larger credits too. */
  private static final int BITS_PER_CLASS = 3;

  /** A credit is no cover for a leg unless it is in the class of this part of it. */
  private static final int COVER_PARTS = 4;

  /** The gap rises fast and falls slowly, so that a burst of credits does little to shorten it. */
  private static final int RISING = 2;

  private static final int FALLING = 16;

  private static final long UNKNOWN = Long.MAX_VALUE;

  // An asset's row is the ledger's total before its latest credit, then for each class the time of
  // the latest credit and the gap.
  private static final int TOTAL_BEFORE = 0;
  private static final int LATEST = 1;
  private static final int GAP = 2;
  private static final int CLASS_WIDTH = 2;

  private final Map<Asset, long[]> rows = new LinkedHashMap<>();

  /** A credit from the parent, or any at a root, to an instruction here or to a child. */
  public void credited(Leg leg, boolean own, long totalBefore, long nowMillis) {
    long[] known = rows.get(leg.asset());
    if (known == null && !own) {
      return;
    }
    int last = offsetOf(leg.amount().units());
    int knownLength = known == null ? 0 : known.length;
    long[] row = known;
    if (row == null || row.length <= last + GAP) {
      row = Arrays.copyOf(row == null ? new long[0] : row, last + GAP + 1);
      rows.put(leg.asset(), row);
    }
    row[TOTAL_BEFORE] = totalBefore;
    for (int at = 0; at <= last; at += CLASS_WIDTH) {
      row[at + GAP] =
          at + GAP < knownLength ? smooth(row[at + GAP], nowMillis - row[at + LATEST]) : UNKNOWN;
      row[at + LATEST] = nowMillis;
    }
  }

  private static long smooth(long gapMillis, long latestMillis) {
    return gapMillis == UNKNOWN
        ? latestMillis
        : gapMillis
            + Math.floorDiv(latestMillis - gapMillis, latestMillis > gapMillis ? RISING : FALLING);
  }

  /** A refund or an internal credit, which somebody saw but which left the total as it was. */
  public void returned(Asset asset) {
    rows.computeIfAbsent(asset, _ -> new long[1])[TOTAL_BEFORE] = UNKNOWN;
  }

  /**
   * Whether paying this leg at once could tell an outsider anything. It cannot if there has been no
   * credit to point to, or if the whole ledger was short until the latest.
   */
  public boolean couldPointToACredit(Leg leg) {
    long[] row = rows.get(leg.asset());
    return row != null && row[TOTAL_BEFORE] >= leg.amount().units();
  }

  /** The recent gap between credits that are not tiny beside this leg, or the largest long. */
  public long gapMillis(Leg leg, long nowMillis) {
    long[] row = rows.get(leg.asset());
    int at = offsetOf(leg.amount().units() / COVER_PARTS);
    return row == null || row.length <= at + GAP
        ? UNKNOWN
        : Math.max(row[at + GAP], nowMillis - row[at + LATEST]);
  }

  private static int offsetOf(long units) {
    return (Long.SIZE - 1 - Long.numberOfLeadingZeros(units | 1)) / BITS_PER_CLASS * CLASS_WIDTH;
  }

  void write(ByteWriter out) {
    out.writeInt(rows.size());
    rows.forEach((asset, row) -> {
      asset.write(out);
      out.writeByte(row.length);
      Arrays.stream(row).forEach(out::writeLong);
    });
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      Asset asset = Asset.read(in);
      long[] row = new long[in.readByte()];
      Arrays.setAll(row, _ -> in.readLong());
      rows.put(asset, row);
    }
  }
}
