package org.tidewater.ledger.liquidity;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Desks;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RecordDates;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.Sha256;

/**
 * Draws the pause that a short instruction takes once it is funded. Without it, whoever saw the
 * credit would see the trade follow, and could measure the account. A pause is spread evenly over a
 * window that depends only on what the parent sees: credits, the whole leg, and the deadline.
 */
public final class Pauses {
  /** Whether a trade pauses though the parent knew that the whole ledger was short. */
  public enum WhenAllShort {
    ALWAYS,
    /** Not now, but it would if a credential were limited to its accounts. */
    WITH_A_DESK,
    NEVER
  }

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

  private static final int MOST_LINKS = 64;
  private static final long MOST_MILLIS = PausePolicy.FULL.mostMillis();

  private final Context context;
  private final PausePolicies policies = new PausePolicies();
  private final Book book;
  private final Desks desks;

  // The key. A trade's own secret would not do, since the whole route learns it afterwards.
  private long keyHigh;
  private long keyLow;
  private long draws;

  Pauses(Context context, Book book, Desks desks) {
    this.context = context;
    this.book = book;
    this.desks = desks;
  }

  /** Takes random bits that no outsider will ever see. */
  public void stir(long entropy) {
    long mixed = keyHigh ^ entropy;
    keyHigh = keyLow;
    keyLow = mixed;
  }

  /** False until it has been stirred. */
  public boolean hasKey() {
    return (keyHigh | keyLow) != 0;
  }

  public PausePolicies policies() {
    return policies;
  }

  /**
   * When the pause of one that has just been funded ends. One that {@code resumes} keeps any end
   * that it had, as far as its policy and its deadline now allow, or its owner could draw until a
   * pause was short.
   *
   * @param payoutMillis when the cash came of the payout that has funded it, or 0
   */
  long endMillis(
      Claimant one, ResolvedLeg stake, boolean resumes, long chainMillis, long payoutMillis) {
    long nowMillis = context.nowMillis();
    long mostMillis = policies.of(stake).mostMillis();
    long earlierMillis = resumes ? one.pauseEndMillis() : 0;
    if (earlierMillis != 0
        && earlierMillis <= nowMillis + Math.min(mostMillis, spareMillis(one) / MOST_PARTS)) {
      return earlierMillis;
    }
    Leg leg = one.leg();
    boolean pointsToACredit = payoutMillis != 0 || context.recentCredits().couldPointToACredit(leg);
    if (mostMillis == 0 || !couldTellAnybody(one, stake, pointsToACredit)) {
      return nowMillis;
    }
    long waitMillis =
        payoutMillis == 0 || chainMillis != Timers.NEVER
            ? 0
            : waitForPass(one, payoutMillis, mostMillis);
    long startMillis = Math.max(nowMillis, payoutMillis + waitMillis);
    long gapMillis = context.recentCredits().gapMillis(leg, startMillis);
    long spareMillis = spareMillis(one) - (startMillis - nowMillis);
    long windowMillis = Math.min(windowMillis(gapMillis, spareMillis), chainMillis);
    return startMillis + draw(Math.min(windowMillis, mostMillis - waitMillis));
  }

  /**
   * How long after a payout's cash the pause starts. When this account's turn came shows how many
   * sort before it, so that must not count.
   */
  private long waitForPass(Claimant one, long payoutMillis, long mostMillis) {
    long spareMillis = spareMillis(one);
    long spareThenMillis = spareMillis == 0 ? 0 : spareMillis + context.nowMillis() - payoutMillis;
    // A shorter policy shortens it in proportion.
    return Math.min(
        RecordDates.PASS_MILLIS * mostMillis / MOST_MILLIS, spareThenMillis / MOST_PARTS);
  }

  /**
   * Whether one that was short still pauses once its stake has changed. Any credit since it was
   * instructed counts, since every control gives it a new place in its line.
   */
  boolean isStillOwed(Claimant one, ResolvedLeg stake) {
    long creditMillis = context.recentCredits().latestMillis(stake.asset());
    return one.pauseEndMillis() != 0
        || couldTellAnybody(one, stake, creditMillis >= one.firstInstructedMillis());
  }

  /**
   * The one test for skipping a pause. With no credit to point to, skipping it still says that the
   * whole ledger was short, or had no credit. That is news to a fund's custodian, which sees only
   * the institution, and to a desk that sees the trade go. Any desk may be the other side of an
   * internal trade.
   */
  private boolean couldTellAnybody(Claimant one, ResolvedLeg stake, boolean pointsToACredit) {
    if (pointsToACredit || context.config().isFund()) {
      return true;
    }
    return !desks.isEmpty()
        && (one.scope().isInternal() || isWatched(stake) || isWatched(one.proceeds(book)));
  }

  private boolean isWatched(@Nullable ResolvedLeg leg) {
    for (int share = 0; leg != null && share < leg.shares(); share++) {
      AccountPath account = leg.account(share).path();
      if (desks.see(account) && policies.of(account).hidesFromDesks()) {
        return true;
      }
    }
    return false;
  }

  /** When a trade on this account, or in this group, pauses though the whole ledger was short. */
  public WhenAllShort whenAllShort(@Nullable AccountPath account) {
    PausePolicy policy = policies.of(account);
    if (context.config().isFund()) {
      return policy == PausePolicy.OFF ? WhenAllShort.NEVER : WhenAllShort.ALWAYS;
    } else if (!policy.hidesFromDesks()) {
      return WhenAllShort.NEVER;
    }
    return desks.see(account) ? WhenAllShort.ALWAYS : WhenAllShort.WITH_A_DESK;
  }

  /** The rule is no secret. {@code spareMillis} runs until the allowance before expiry. */
  public static long windowMillis(long gapMillis, long spareMillis) {
    long leastMillis = Math.min((spareMillis - URGENT_MILLIS) / LEAST_PARTS, LEAST_AT_MOST_MILLIS);
    long coverMillis = GAPS * Math.min(gapMillis, MOST_MILLIS);
    return Math.min(
        Math.max(coverMillis, leastMillis), Math.min(spareMillis / MOST_PARTS, MOST_MILLIS));
  }

  boolean endsInTime(Claimant one) {
    return one.pauseEndMillis() <= context.nowMillis() + spareMillis(one);
  }

  /** How long the pauses of others may hold this one back. */
  long mostMillisAheadOf(Claimant rival) {
    return spareMillis(rival) / MOST_PARTS;
  }

  /**
   * The same where it waits for their proceeds, in a line that needs so many times those. An
   * account that must turn its balance over again and again would otherwise pause until all had
   * expired. One that has time itself keeps its whole pause, whoever waits.
   */
  long mostMillisInChain(Claimant one, Claimant waiter, long times) {
    long spareMillis = spareMillis(waiter);
    return Math.max(spareMillis, spareMillis(one)) < URGENT_MILLIS && times > MOST_PARTS
        ? spareMillis / (MOST_PARTS * Math.min(times, MOST_LINKS))
        : Timers.NEVER;
  }

  private long spareMillis(Claimant one) {
    Deadline stop = one.nextStop(context.rulebook().calendar(), context.nowMillis());
    long expiryMillis = context.headroom().expiryMillis(one.scope(), stop);
    return Math.max(0, expiryMillis - context.ladder().allowanceMillis() - context.nowMillis());
  }

  /** From 0 to the window's end, evenly. */
  long draw(long windowMillis) {
    if (windowMillis == 0) {
      return 0;
    }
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
