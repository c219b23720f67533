package org.tidewater.ledger.trade;

import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.section.Section;

/**
 * How long a guess lasts. Notes cost more than the trade, so in a backlog they would only lengthen
 * the wait that has kept it from settling.
 */
final class GuessSpan {
  /** Two sides of one execution seldom instruct further apart. */
  private static final long MARGINS = 20;

  private static final long LAGS_A_TRADE = 8;
  private static final long SMOOTHING = 16;

  private final Context context;
  private final Lag lag;

  /** A moving average of how long guesses have taken to settle here, times {@link #SMOOTHING}. */
  private long scaledMillis;

  private long lastSettledMillis;

  GuessSpan(Context context, Lag lag) {
    this.context = context;
    this.lag = lag;
  }

  /** As things are now. Half of its time is always left for notes. */
  private long endMillis(PartyRow row) {
    long leftMillis =
        context.headroom().expiryMillis(row.scope(), row.deadline()) - row.instructedMillis();
    long backlogMillis =
        Math.max(LAGS_A_TRADE * lag.millis(Route.TRADE), 2 * recentScaledMillis() / SMOOTHING);
    return row.instructedMillis() + Math.min(leastMillis() + backlogMillis, leftMillis / 2);
  }

  /** When to ask again, since a backlog may end at any time. */
  long reviewMillis(PartyRow row) {
    return Math.min(endMillis(row), context.nowMillis() + leastMillis());
  }

  void settled(PartyRow row) {
    long before = recentScaledMillis();
    scaledMillis = before - before / SMOOTHING + context.nowMillis() - row.instructedMillis();
    lastSettledMillis = context.nowMillis();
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
        out -> out.writeLong(scaledMillis).writeLong(lastSettledMillis),
        in -> {
          scaledMillis = in.readLong();
          lastSettledMillis = in.readLong();
        });
  }
}
