package org.tidewater.ledger.naming;

import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.section.Section;

/**
 * How guesses have lately fared here, and so how long the next lasts. In a backlog the two sides
 * arrive far apart, and notes would only lengthen it.
 */
public final class Guesses {
  /** Two sides of one execution seldom instruct further apart. */
  private static final long MARGINS = 20;

  private static final long LAGS_A_TRADE = 8;

  /** Between two guesses that end while there is a queue. Each second of calm halves it. */
  private static final long GAP_MILLIS = 1_000;

  /** So many that settle earn one more, so that a busy ledger can still match its near misses. */
  private static final long SETTLED_A_GAP = 32;

  private final Context context;
  private final Lag lag;
  private final Pacer pacer;

  /** When the next guess may end by the clock. */
  private long nextEndMillis;

  /** How long guesses have taken to settle here. */
  private final RecentTime settling = new RecentTime();

  public Guesses(Context context, Lag lag, Pacer pacer) {
    this.pacer = pacer;
    this.context = context;
    this.lag = lag;
  }

  /** As things are now. Half of its time is left for notes, which in a queue go no sooner. */
  private long endMillis(InstructionRow row) {
    long sinceMillis = Math.max(row.instructedMillis(), pacer.begunMillis(row));
    long halfMillis = (expiryMillis(row) - sinceMillis) / 2;
    long lastsMillis =
        pacer.calmMillis() == 0
            ? halfMillis
            : Math.min(leastMillis() + backlogMillis(), halfMillis);
    // The line may be at the counterparty alone, and notes would start it all again.
    boolean mayQueue = pacer.isBusy() || pacer.calmMillis() == 0;
    return sinceMillis + Math.max(lastsMillis, mayQueue ? atMostAStall(backlogMillis()) : 0);
  }

  private long backlogMillis() {
    return Math.max(
        LAGS_A_TRADE * lag.millis(Route.TRADE), 2 * settling.millis(context.nowMillis()));
  }

  /** Any longer time comes of a stall, which may end at any moment. */
  private long atMostAStall(long millis) {
    return Math.min(millis, leastMillis() + context.ladder().longestAttemptMillis());
  }

  /** When to ask again, since a backlog may end at any time; or now, if the guess is over. */
  long reviewMillis(InstructionRow row) {
    long nowMillis = context.nowMillis();
    long leftMillis = expiryMillis(row) - nowMillis;
    long spareMillis = leftMillis - notesMillis(row);
    long waitMillis = Math.max(0, endMillis(row) - nowMillis);
    if (waitMillis == 0 && (spareMillis < 0 || pacer.isMarginal(row) || !takeTurnToEnd())) {
      waitMillis =
          Math.max(context.ladder().hopMillis(), (spareMillis < 0 ? leftMillis : spareMillis) / 4);
    }
    return nowMillis + Math.min(waitMillis, longestWaitMillis(row));
  }

  /** An offer that shows a guess to be in vain is likely to come early. */
  private long longestWaitMillis(InstructionRow row) {
    long ageMillis = context.nowMillis() - row.instructedMillis();
    long leftMillis = expiryMillis(row) - context.nowMillis();
    return pacer.isInLine(row)
        ? leastMillis()
        : Math.clamp(Math.min(ageMillis, leftMillis) / 2, leastMillis() / 5, leastMillis());
  }

  /** With less time than this, notes would only add to the queue. */
  private long notesMillis(InstructionRow row) {
    if (pacer.calmMillis() > 0) {
      // One that has outlasted a queue may have an other side on its way back from a refusal.
      long ageMillis = context.nowMillis() - row.instructedMillis();
      return ageMillis > (pacer.isBusy() ? 2 : 3) * leastMillis() ? leastMillis() : 0;
    }
    // Only a bid fails with no counterparty, so after any other failure the guess is right.
    boolean isRight = row.failures() > (row.hasBid() ? 1 : 0);
    return atMostAStall(isRight ? Long.MAX_VALUE : 3 * backlogMillis() / 2);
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

  private long expiryMillis(InstructionRow row) {
    return context.headroom().expiryMillis(row.scope(), row.deadline());
  }

  public void settled(InstructionRow row) {
    settling.note(context.nowMillis() - row.instructedMillis(), context.nowMillis());
    nextEndMillis -= GAP_MILLIS / SETTLED_A_GAP;
  }

  long leastMillis() {
    return MARGINS * context.ladder().hopMillis();
  }

  public Section section() {
    return Section.flat(
        "guesses",
        out -> settling.write(out.writeLong(nextEndMillis)),
        in -> {
          nextEndMillis = in.readLong();
          settling.restore(in);
        });
  }
}
