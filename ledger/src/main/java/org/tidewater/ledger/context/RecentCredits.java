package org.tidewater.ledger.context;

import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.table.Words;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The credits that outsiders have seen arrive, among which a short instruction's own must be lost.
 * An asset is followed from its first credit to one of the ledger's own instructions, so a ledger
 * that only relays keeps nothing.
 */
public final class RecentCredits {
  /** Each class of size starts at eight times the last, and counts all larger credits too. */
  private static final int BITS_PER_CLASS = 3;

  /** A credit is no cover for a leg unless it is in the class of this part of it. */
  private static final int COVER_PARTS = 4;

  /** The gap rises fast and falls slowly, so that a burst of credits does little to shorten it. */
  private static final int RISING = 2;

  private static final int FALLING = 16;

  private static final long UNKNOWN = Long.MAX_VALUE;

  // An asset's row is the asset, how many words follow, the ledger's unlocked total before its
  // latest credit, then for each class the time of the latest credit and the gap. After a return
  // the total is unknown. Its word then has that time inverted, which is above any total if
  // unsigned.
  private static final int ASSET = 0;
  private static final int LENGTH = 1;
  private static final int TOTAL_BEFORE = 2;
  private static final int LATEST = 3;
  private static final int GAP = 4;
  private static final int CLASS_WIDTH = 2;

  /** In place of the asset, in a row that it has outgrown. */
  private static final long MOVED = 0;

  private static final int NONE = -1;

  private final Salt salt;

  /** Leads to where each asset's row starts. */
  private final Index index = new Index();

  /** The rows end to end, in an order that follows from the log alone. */
  private final Words words = new Words(0);

  private int usedWords;
  private int liveWords;
  private int assets;

  public RecentCredits(Salt salt) {
    this.salt = salt;
  }

  /** Twice its rows, for the index, the room to grow and the rows that have been outgrown. */
  public long heapBytes() {
    return 2L * Long.BYTES * liveWords;
  }

  /** Whether it follows no asset. */
  public boolean isEmpty() {
    return assets == 0;
  }

  /** A credit from the parent, or any at a root, to an instruction here or to a child. */
  public void credited(Leg leg, boolean own, long totalBefore, long nowMillis) {
    int known = find(leg.asset());
    if (known == NONE && !own) {
      return;
    }
    int last = offsetOf(leg.amount().units());
    int knownWidth = known == NONE ? 0 : widthOf(known);
    int row = last + GAP < knownWidth ? known : append(leg.asset(), last + GAP + 1, known);
    words.set(row + TOTAL_BEFORE, totalBefore);
    for (int offset = 0; offset <= last; offset += CLASS_WIDTH) {
      int at = row + offset;
      boolean isKnown = offset + GAP < knownWidth;
      long gapMillis = isKnown ? words.get(at + GAP) : UNKNOWN;
      long sinceMillis = isKnown ? nowMillis - words.get(at + LATEST) : UNKNOWN;
      // Most of a root's credits follow another of the same entry, and change nothing.
      if (gapMillis != 0 || sinceMillis != 0) {
        words.set(at + GAP, smooth(gapMillis, sinceMillis));
        words.set(at + LATEST, nowMillis);
      }
    }
  }

  private static long smooth(long gapMillis, long latestMillis) {
    return gapMillis == UNKNOWN
        ? latestMillis
        : gapMillis
            + Math.floorDiv(latestMillis - gapMillis, latestMillis > gapMillis ? RISING : FALLING);
  }

  /** A refund or an internal credit, which somebody saw but which left the total as it was. */
  public void returned(Asset asset, long nowMillis) {
    int known = find(asset);
    int row = known != NONE ? known : append(asset, TOTAL_BEFORE + 1, NONE);
    words.set(row + TOTAL_BEFORE, ~nowMillis);
  }

  /** When a credit, a refund or an internal credit last came, or -1 if none has. */
  public long latestMillis(Asset asset) {
    int row = find(asset);
    if (row == NONE) {
      return -1;
    }
    long before = words.get(row + TOTAL_BEFORE);
    if (before == UNKNOWN) {
      return UNKNOWN; // 0.5.0 kept no time for a return.
    }
    return before < 0 ? ~before : words.get(row + LATEST);
  }

  /**
   * Whether paying this leg at once could tell an outsider anything. It cannot if there has been no
   * credit to point to, or if the whole ledger was short until the latest. A parent sees locks too,
   * so what they hold does not count.
   */
  public boolean couldPointToACredit(Leg leg) {
    int row = find(leg.asset());
    return row != NONE
        && Long.compareUnsigned(words.get(row + TOTAL_BEFORE), leg.amount().units()) >= 0;
  }

  /** The recent gap between credits that are not tiny beside this leg, or the largest long. */
  public long gapMillis(Leg leg, long nowMillis) {
    int row = find(leg.asset());
    int at = offsetOf(leg.amount().units() / COVER_PARTS);
    return row == NONE || widthOf(row) <= at + GAP
        ? UNKNOWN
        : Math.max(words.get(row + at + GAP), nowMillis - words.get(row + at + LATEST));
  }

  private static int offsetOf(long units) {
    return (Long.SIZE - 1 - Long.numberOfLeadingZeros(units | 1)) / BITS_PER_CLASS * CLASS_WIDTH;
  }

  public long digestOf(Asset asset) {
    return salt.of(asset.packed(), 0);
  }

  /** Only starts the loads of these assets' places in the index. */
  public long touchKeys(Digests assets) {
    long sum = 0;
    for (int i = 0; i < assets.size(); i++) {
      sum += index.touch(assets.get(i));
    }
    return sum;
  }

  /** The same for their rows, and forgets them. */
  public long touchRows(Digests assets) {
    long sum = 0;
    for (int i = 0; i < assets.size(); i++) {
      int row = index.guess(assets.get(i));
      sum +=
          row == Rows.NONE
              ? 0
              : words.touch(row) + words.touch(Math.min(row + Rows.WORDS_A_LINE, usedWords - 1));
    }
    assets.clear();
    return sum;
  }

  private int find(Asset asset) {
    long digest = digestOf(asset);
    for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
      if (words.get(index.slot(at) + ASSET) == asset.packed()) {
        return index.slot(at);
      }
    }
    return NONE;
  }

  private int widthOf(int row) {
    return TOTAL_BEFORE + (int) words.get(row + LENGTH);
  }

  /** Gives an asset a row at the end, with all that its old one said if it had one. */
  private int append(Asset asset, int width, int old) {
    int row = usedWords;
    usedWords += width;
    liveWords += width - (old == NONE ? 0 : widthOf(old));
    if (usedWords > words.length()) {
      words.growTo(usedWords + usedWords / 2);
    }
    long digest = digestOf(asset);
    if (old == NONE) {
      assets++;
    } else {
      for (int at = 0; at < widthOf(old); at++) {
        words.set(row + at, words.get(old + at));
      }
      words.set(old + ASSET, MOVED);
      index.remove(digest, old);
    }
    words.set(row + ASSET, asset.packed());
    words.set(row + LENGTH, (long) width - TOTAL_BEFORE);
    index.add(digest, row);
    return row;
  }

  void write(ByteWriter out) {
    out.writeInt(assets);
    for (int row = 0; row < usedWords; row += widthOf(row)) {
      if (words.get(row + ASSET) != MOVED) {
        out.writeLong(words.get(row + ASSET)).writeByte((int) words.get(row + LENGTH));
        for (int at = TOTAL_BEFORE; at < widthOf(row); at++) {
          out.writeLong(words.get(row + at));
        }
      }
    }
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      int row = append(Asset.read(in), TOTAL_BEFORE + in.readByte(), NONE);
      for (int at = TOTAL_BEFORE; at < widthOf(row); at++) {
        words.set(row + at, in.readLong());
      }
    }
  }
}
