package org.tidewater.ledger.trade;

import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.section.Section;

/**
 * How guesses have lately fared here, and so how long the next lasts and whether it bids. In a
 * backlog the two sides arrive far apart, and notes or futile bids would only lengthen it.
 */
final class Guesses {
  /** Two sides of one execution seldom instruct further apart. */
  private static final long MARGINS = 20;

  private static final long LAGS_A_TRADE = 8;
  private static final long SMOOTHING = 16;

  /** A bid that comes back, and then an attempt by READY, on a deep route. */
  private static final long LAGS_FOR_A_SECOND_TRY = 30;

  /** A bid that fails costs about three times the messages that one saves. */
  private static final int DOUBT_A_REFUND = 3;

  private static final int DOUBT_TO_ASK = 64;

  /** One in so many still bids, to find out when sellers are in time again. */
  private static final int PROBES = 8;

  /** Between two guesses that end while there is a queue. Each second of calm halves it. */
  private static final long GAP_MILLIS = 1_000;

  /** So many that settle earn one more, so that a busy ledger can still match its near misses. */
  private static final long SETTLED_A_GAP = 32;

  private final Context context;
  private final Lag lag;
  private final Pacer pacer;

  /** When the next guess may end by the clock. */
  private long nextEndMillis;

  /** A moving average of how long guesses have taken to settle here, times {@link #SMOOTHING}. */
  private long scaledMillis;

  private long lastSettledMillis;

  /** Rises with each guessed bid that comes back, and falls with each that settles. */
  private int doubt;

  Guesses(Context context, Lag lag, Pacer pacer) {
    this.pacer = pacer;
    this.context = context;
    this.lag = lag;
  }

  /** As things are now. Half of its time is left for notes. */
  private long endMillis(PartyRow row) {
    long sinceMillis = Math.max(row.instructedMillis(), pacer.begunMillis(row));
    long leftMillis = expiryMillis(row) - sinceMillis;
    return sinceMillis + Math.min(leastMillis() + backlogMillis(), leftMillis / 2);
  }

  private long backlogMillis() {
    return Math.max(LAGS_A_TRADE * lag.millis(Route.TRADE), 2 * recentScaledMillis() / SMOOTHING);
  }

  /** When to ask again, since a backlog may end at any time; or now, if the guess is over. */
  long reviewMillis(PartyRow row) {
    long nowMillis = context.nowMillis();
    long waitMillis = Math.max(0, endMillis(row) - nowMillis);
    if (waitMillis == 0 && (isTooLateForNotes(row) || !takeTurnToEnd())) {
      waitMillis = Math.max(context.ladder().hopMillis(), (expiryMillis(row) - nowMillis) / 2);
    }
    return nowMillis + Math.min(waitMillis, leastMillis());
  }

  /** Its counterparty may be about to settle the guess, and notes would start it all again. */
  private boolean isTooLateForNotes(PartyRow row) {
    long notesMillis =
        leastMillis() + Math.min(backlogMillis(), context.ladder().longestAttemptMillis());
    return pacer.calmMillis() == 0 && expiryMillis(row) - context.nowMillis() < notesMillis;
  }

  /** A queue leaves a crowd of old guesses, whose notes together would bring it straight back. */
  private boolean takeTurnToEnd() {
    long gapMillis = GAP_MILLIS >> Math.min(pacer.calmMillis() / GAP_MILLIS, Long.SIZE - 1);
    if (context.nowMillis() < nextEndMillis) {
      return false;
    }
    nextEndMillis = Math.max(nextEndMillis, context.nowMillis() - GAP_MILLIS) + gapMillis;
    return true;
  }

  private long expiryMillis(PartyRow row) {
    return context.headroom().expiryMillis(row.scope(), row.deadline());
  }

  boolean mayBid(PartyRow row) {
    return (doubt < DOUBT_TO_ASK || row.hash().word0() % PROBES == 0) && !isReadySafer(row);
  }

  /** Where there is time for only one attempt. But READY's is twice as long, and may not fit. */
  private boolean isReadySafer(PartyRow row) {
    return pacer.calmMillis() == 0
        && LAGS_FOR_A_SECOND_TRY * lag.millis(Route.TRADE)
            >= expiryMillis(row) - context.nowMillis()
        && LAGS_A_TRADE * lag.syncs().lagMillis() < context.ladder().longestAttemptMillis();
  }

  /** Before its failure is counted. */
  void refunded(PartyRow row) {
    doubt = Math.min(doubt + (isOnItsBid(row) ? DOUBT_A_REFUND : 0), DOUBT_TO_ASK + PROBES);
  }

  private static boolean isOnItsBid(PartyRow row) {
    return row.hasBid() && row.failures() == 0;
  }

  void settled(PartyRow row) {
    doubt = Math.max(0, doubt - (isOnItsBid(row) ? 1 : 0));
    long before = recentScaledMillis();
    scaledMillis = before - before / SMOOTHING + context.nowMillis() - row.instructedMillis();
    lastSettledMillis = context.nowMillis();
    nextEndMillis -= GAP_MILLIS / SETTLED_A_GAP;
  }

  private long recentScaledMillis() {
    return context.nowMillis() < lastSettledMillis + leastMillis() ? scaledMillis : 0;
  }

  private long leastMillis() {
    return MARGINS * context.ladder().hopMillis();
  }

  Section section() {
    return Section.flat(
        "guesses",
        out ->
            out.writeLong(scaledMillis)
                .writeLong(lastSettledMillis)
                .writeInt(doubt)
                .writeLong(nextEndMillis),
        in -> {
          scaledMillis = in.readLong();
          lastSettledMillis = in.readLong();
          doubt = in.readInt();
          nextEndMillis = in.readLong();
        });
  }
}
