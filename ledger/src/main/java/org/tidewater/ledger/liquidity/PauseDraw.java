package org.tidewater.ledger.liquidity;

import java.util.function.BooleanSupplier;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.Sha256;

/**
 * Draws the pause that a short instruction takes once it is funded. Without it, whoever saw the
 * credit would see the trade follow, and could measure the account. A pause is spread evenly over a
 * window that depends only on what the parent sees: credits, the whole leg, and the deadline.
 */
public final class PauseDraw {
  /** The window spans this many gaps between credits, any of which could then be the one. */
  private static final int GAPS = 8;

  /**
   * A counterparty sees only its own credits, and a parent can fake a busy ledger. So however
   * frequent credits are, the window takes this part of the time that is not urgent.
   */
  private static final int LEAST_PARTS = 6;

  private static final long URGENT_MILLIS = 30_000;
  private static final long LEAST_AT_MOST_MILLIS = 60_000;

  /** It takes at most this part of the time left, so that a chain of short trades still settles. */
  private static final int MOST_PARTS = 4;

  private static final long MOST_MILLIS = 3_600_000;

  private final Context context;
  private final Instructions instructions;
  private final BooleanSupplier hasDesks;

  // The key. A trade's own secret would not do, since the whole route learns it afterwards.
  private long keyHigh;
  private long keyLow;
  private long draws;

  PauseDraw(Context context, Instructions instructions, BooleanSupplier hasDesks) {
    this.context = context;
    this.instructions = instructions;
    this.hasDesks = hasDesks;
  }

  void stir(long entropy) {
    long mixed = keyHigh ^ entropy;
    keyHigh = keyLow;
    keyLow = mixed;
  }

  boolean hasKey() {
    return (keyHigh | keyLow) != 0;
  }

  /** How long one that has just been funded is to pause. */
  long pauseMillis(Waiter waiter) {
    Leg leg = instructions.leg(waiter.number());
    if (isTotalKnownToAll() && !context.recentCredits().couldPointToACredit(leg)) {
      return 0;
    }
    long gapMillis = context.recentCredits().gapMillis(leg, context.nowMillis());
    return draw(windowMillis(gapMillis, leftMillis(waiter, context.ladder().allowanceMillis())));
  }

  /**
   * Skipping a pause says that the whole ledger was short. That is news to a fund's custodian,
   * which sees only the institution, and to a desk, which sees only its own accounts.
   */
  private boolean isTotalKnownToAll() {
    return !context.config().isFund() && !hasDesks.getAsBoolean();
  }

  /** The rule is no secret. {@code spareMillis} runs until the allowance before expiry. */
  public static long windowMillis(long gapMillis, long spareMillis) {
    long leastMillis = Math.min((spareMillis - URGENT_MILLIS) / LEAST_PARTS, LEAST_AT_MOST_MILLIS);
    long coverMillis = GAPS * Math.min(gapMillis, MOST_MILLIS);
    return Math.min(
        Math.max(coverMillis, leastMillis), Math.min(spareMillis / MOST_PARTS, MOST_MILLIS));
  }

  /** How long the pauses of others may hold this one back. */
  long patienceMillis(Waiter waiter) {
    return leftMillis(waiter, context.ladder().shortestAttemptMillis()) / MOST_PARTS;
  }

  /** The same for those of higher priorities, after which it must wait out their liens. */
  long patienceBehindLiensMillis(Waiter waiter) {
    return leftMillis(waiter, context.ladder().allowanceMillis()) / MOST_PARTS;
  }

  /** From when it has too little time left to wait for what may never come. */
  long urgentMillis(Waiter waiter) {
    Ladder ladder = context.ladder();
    return expiryMillis(waiter) - ladder.allowanceMillis() - ladder.shortestAttemptMillis();
  }

  /** The time until a margin before its expiry. */
  private long leftMillis(Waiter waiter, long marginMillis) {
    return Math.max(0, expiryMillis(waiter) - marginMillis - context.nowMillis());
  }

  private long expiryMillis(Waiter waiter) {
    long number = waiter.number();
    return context
        .headroom()
        .expiryMillis(instructions.scope(number), instructions.deadline(number));
  }

  /** From 0 to the window's end, evenly. */
  long draw(long windowMillis) {
    byte[] input =
        new ByteWriter().writeLong(keyHigh).writeLong(keyLow).writeLong(++draws).toArray();
    long bits = new ByteReader(Sha256.newDigest().digest(input)).readLong();
    return Long.remainderUnsigned(bits, windowMillis + 1);
  }

  void write(ByteWriter out) {
    out.writeLong(keyHigh).writeLong(keyLow).writeLong(draws);
  }

  void restore(ByteReader in) {
    keyHigh = in.readLong();
    keyLow = in.readLong();
    draws = in.readLong();
  }
}
