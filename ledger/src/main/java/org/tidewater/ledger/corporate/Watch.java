package org.tidewater.ledger.corporate;

import java.util.Collection;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.corporate.Distribution.Doubt;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The proof that these books record an action's positions themselves. They were whole when they
 * first heard of it, had booked nothing from after its record time, and have not gone back across
 * that time since. An action without that proof is in doubt until an operator confirms it.
 */
final class Watch {
  /**
   * The desks get this long to enter their lost moves anew, whatever an operator has confirmed. See
   * journal/proof-of-positions.md.
   */
  private static final long MENDING_MILLIS = 31 * SettlementDate.DAY_MILLIS;

  private final Context context;
  private final CheckedSecurities checked;

  /** No settlement of any security that these books hold has a later cut-off. */
  private long latestCutoffMillis;

  /** The time of the latest move, issue or redemption of any security. */
  private long latestMoveMillis;

  Watch(Context context, CheckedSecurities checked) {
    this.context = context;
    this.checked = checked;
  }

  void noteTimeOf(Cause cause) {
    Receipt receipt = cause.receipt();
    if (receipt != null) {
      latestCutoffMillis = Math.max(latestCutoffMillis, receipt.cutoff().epochMillis());
    } else {
      latestMoveMillis = context.nowMillis();
    }
  }

  /** What cannot be proved of an action that is first heard of now. */
  Doubt doubtOf(ActionTerms terms) {
    long recordMillis = terms.recordMillis();
    if (latestCutoffMillis > recordMillis) {
      return Doubt.SETTLEMENTS;
    }
    return latestMoveMillis >= recordMillis || mayLackMoves(terms) ? Doubt.MOVES : Doubt.NONE;
  }

  /** A lost move makes later positions wrong too, whether or not their record time has come. */
  void noteLoss(Collection<Distribution> open) {
    open.stream().filter(this::followsTheLoss).forEach(one -> one.doubt(Doubt.MOVES));
  }

  private boolean followsTheLoss(Distribution one) {
    return context.loss().fromMillis() <= one.terms().recordMillis() && mayLackMoves(one.terms());
  }

  /** No desk can enter a move anew while the ledger is still drained after its loss. */
  private boolean mayLackMoves(ActionTerms terms) {
    return context.loss().epoch() != 0
        && (!checked.has(terms.security())
            || terms.recordMillis() <= context.loss().untilMillis() + MENDING_MILLIS
            || (context.closures().isDraining() && context.closures().keepsAllPostings()));
  }

  /**
   * For the books of 0.6.0 and earlier. Those did not note when they had come from a release that
   * kept no times, so only something from before a record time shows that they watched it pass.
   */
  void takeOver(Collection<Distribution> all) {
    long watchedMillis = Math.min(orNever(latestCutoffMillis), orNever(latestMoveMillis));
    for (Distribution one : all) {
      watchedMillis = Math.min(watchedMillis, orNever(one.endedMillis));
    }
    // The depository has announced each one itself.
    watchedMillis =
        context.config().role().isRoot() ? 0 : Math.min(watchedMillis, context.nowMillis());
    for (Distribution one : all) {
      if (!one.hasEnded() && !one.isConfirmed) {
        one.doubt(one.terms().recordMillis() < watchedMillis ? Doubt.SETTLEMENTS : Doubt.NONE);
        one.doubt(followsTheLoss(one) ? Doubt.MOVES : Doubt.NONE);
      }
    }
    latestCutoffMillis =
        Math.max(latestCutoffMillis, context.nowMillis() + context.ladder().furthestCutoffMillis());
  }

  private static long orNever(long millis) {
    return millis == 0 ? Timers.NEVER : millis;
  }

  void write(ByteWriter out) {
    out.writeLong(latestCutoffMillis).writeLong(latestMoveMillis);
  }

  void restore(ByteReader in) {
    latestCutoffMillis = in.readLong();
    latestMoveMillis = in.readLong();
  }
}
