package org.tidewater.ledger.corporate;

import java.util.Collection;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.corporate.Distribution.Doubt;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The proof that these books record an action's positions themselves. They were whole when they
 * first heard of it, had booked nothing from after its record time, and have not gone back across
 * that time since. An action without that proof is in doubt until an operator confirms it.
 */
final class Watch {
  private final Context context;

  /** No settlement of any security that these books hold has a later cut-off. */
  private long latestCutoffMillis;

  /** The time of the latest move, issue or redemption of any security. */
  private long latestMoveMillis;

  /** Since when the desks have had nothing to enter anew after a loss. Never, while they may. */
  private long wholeFromMillis;

  Watch(Context context) {
    this.context = context;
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
  Doubt doubtOf(long recordMillis) {
    if (latestCutoffMillis > recordMillis) {
      return Doubt.SETTLEMENTS;
    }
    return Math.max(latestMoveMillis, wholeFromMillis) < recordMillis ? Doubt.NONE : Doubt.MOVES;
  }

  /** A lost move makes every later position wrong, whether or not its record time has come. */
  void noteLoss(Collection<Distribution> open) {
    wholeFromMillis = Timers.NEVER;
    open.stream().filter(this::followsTheLoss).forEach(one -> one.doubt(Doubt.MOVES));
  }

  private boolean followsTheLoss(Distribution one) {
    return context.loss().epoch() != 0 && context.loss().fromMillis() <= one.terms().recordMillis();
  }

  /** It frees no action that is known already. No desk has entered anything while it is drained. */
  void noteDesksTold() {
    if (wholeFromMillis == Timers.NEVER && !context.closures().isDraining()) {
      wholeFromMillis = context.nowMillis();
    }
  }

  /**
   * For the books of 0.6.0 and earlier. Those did not note when they had come from a release that
   * kept no times, so only something from before a record time shows that they watched it pass.
   */
  void takeOver(Collection<Distribution> all, boolean areDesksTold) {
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
    wholeFromMillis = areDesksTold ? 0 : Timers.NEVER;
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

  Section section() {
    return Section.flat(
        "whole-from", out -> out.writeLong(wholeFromMillis), in -> wholeFromMillis = in.readLong());
  }
}
