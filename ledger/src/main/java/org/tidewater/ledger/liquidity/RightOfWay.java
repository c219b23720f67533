package org.tidewater.ledger.liquidity;

import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Bids and transfers lock with no sign of their counterparties, and enough of them keep a part of
 * an account locked for ever. So one instruction at a time may stop such locks while the earlier
 * ones come back. That gives it no funds.
 */
final class RightOfWay {
  /** Nobody puts an attempt off more often than this for another, or waits longer for locks. */
  static final int MOST_LOOKS = 4;

  /** Locks are taken to be coming back for so long after one has. */
  private static final long MARGINS_AFTER_A_REFUND = 20;

  private final Context context;
  private final Lines lines;

  /** After this nobody has it anywhere, so most instructions need not look. */
  private long lastMillis;

  RightOfWay(Context context, Lines lines) {
    this.context = context;
    this.lines = lines;
  }

  boolean isOnAnywhere() {
    return context.nowMillis() < lastMillis;
  }

  boolean isOn(LineRow row) {
    return context.nowMillis() < row.wayUntilMillis();
  }

  /** One with a reservation may, where locks have lately come back, unless another such has it. */
  boolean mayTakeFunded(Claimant one, LineRow row) {
    return context.nowMillis() < row.refundMillis() + MARGINS_AFTER_A_REFUND * marginMillis()
        && (!isOn(row) || !row.isWayClaimed() || row.wayNumber() == one.number());
  }

  /** One in line leaves the others as long to themselves as the last such may have had it. */
  boolean isFree(LineRow row) {
    return context.nowMillis() >= forgetMillis(row) || (!isOn(row) && !row.isWayClaimed());
  }

  /** One whose counterparty is absent does so whoever had it. */
  boolean mayTakeToRetry(Claimant one, LineRow row) {
    return isOn(row) ? row.wayNumber() == one.number() : context.nowMillis() >= forgetMillis(row);
  }

  void take(Claimant one, Line line, long need, long millis) {
    lines.row(line).giveWay(one, need, context.nowMillis() + millis);
    lastMillis = Math.max(lastMillis, context.nowMillis() + millis);
    lines.mark(line);
  }

  void release(Claimant one, ResolvedLeg stake) {
    for (int share = 0; isOnAnywhere() && share < stake.shares(); share++) {
      Line line = lines.find(stake, share);
      LineRow row = lines.rowIfAny(line);
      if (line != null && row != null && isOn(row) && row.wayNumber() == one.number()) {
        row.endWay(context.nowMillis());
        lines.mark(line);
      }
    }
  }

  /** Whether a lock would be in the way of another that has at least this priority. */
  boolean stops(Claimant one, ResolvedLeg stake, int leastPriority) {
    for (int share = 0; isOnAnywhere() && share < stake.shares(); share++) {
      Line line = lines.find(stake, share);
      LineRow row = lines.rowIfAny(line);
      if (line != null
          && row != null
          && isOn(row)
          && row.wayNumber() != one.number()
          && row.wayNeed() <= line.balance()
          && row.wayPriority() >= leastPriority
          && (row.isWayClaimed() || one.claim() == Claim.NONE)
          && stake.units(share) > line.available() - row.wayNeed()) {
        return true;
      }
    }
    return false;
  }

  long nextTimerMillis(LineRow row) {
    if (isOn(row)) {
      return row.wayUntilMillis();
    }
    return context.nowMillis() < forgetMillis(row) ? forgetMillis(row) : Timers.NEVER;
  }

  private long forgetMillis(LineRow row) {
    return row.wayUntilMillis() + longestMillis();
  }

  long longestMillis() {
    return MOST_LOOKS * marginMillis();
  }

  private long marginMillis() {
    return context.ladder().hopMillis();
  }

  void write(ByteWriter out) {
    out.writeLong(lastMillis);
  }

  void restore(ByteReader in) {
    lastMillis = in.readLong();
  }
}
