package org.tidewater.ledger.liquidity;

import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How long a counterparty is waited for. The time runs from when it was first asked, or from when
 * absentees began to hold a covered instruction back on that account, so that theirs do not add up.
 */
public final class Patience {
  /** Longer than a failover anywhere, and than news of a silent link takes to come down a route. */
  public static final int MARGINS = 7;

  private static final int SMOOTHING = 8;
  private static final int MOST_MARGINS_TO_SETTLE = 4;

  private final Context context;

  /** A moving average of how long this ledger's locks take to settle, times {@link #SMOOTHING}. */
  private long scaledMillis;

  Patience(Context context) {
    this.context = context;
  }

  public static long millis(Ladder ladder) {
    return MARGINS * ladder.hopMillis();
  }

  boolean isSpent(long sinceMillis) {
    return sinceMillis != 0 && context.nowMillis() >= sinceMillis + millis(context.ladder());
  }

  /** Starts or ends a line's doubt. It lasts until those who were held back have had their try. */
  void review(Line line, LineRow row, boolean hasRightOfWay) {
    if (row.doubtMillis() != 0) {
      if (line.reservations == 0 && !hasRightOfWay && !line.coversAWaiter()) {
        row.setDoubt(0);
      }
    } else if (line.hasRefund ? line.coversAWaiter() : keepsFromACoveredWaiter(line)) {
      row.setDoubt(context.nowMillis());
    }
  }

  private static boolean keepsFromACoveredWaiter(Line line) {
    if (line.above(Claim.KEPT, 0) == 0) {
      return false;
    }
    for (Entry head = line.firstHead(); head != null; head = line.headAfter(head)) {
      if (head.need <= line.balance() && line.above(Claim.KEPT, Line.priorityOfWaiter(head)) > 0) {
        return true;
      }
    }
    return false;
  }

  void settledIn(long millis) {
    long mostMillis = MOST_MARGINS_TO_SETTLE * context.ladder().hopMillis();
    scaledMillis += Math.min(millis, mostMillis) - scaledMillis / SMOOTHING;
  }

  /**
   * How long a ready counterparty takes to answer. Asking takes no more trips than settling, so
   * twice that is ample. A fixed time would start more attempts just when the network is busy.
   */
  long answerMillis() {
    return Math.max(context.ladder().hopMillis(), 2 * scaledMillis / SMOOTHING);
  }

  void write(ByteWriter out) {
    out.writeLong(scaledMillis);
  }

  void restore(ByteReader in) {
    scaledMillis = in.readLong();
  }
}
