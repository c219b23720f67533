package org.tidewater.ledger.operate;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.protocol.value.LedgerName;

/** Suspends and drains. Only EXPECT and LOCK are turned away, so claims and outcomes still flow. */
public final class Restrictions {
  private final Context context;
  private final Links links;
  private final Recovery recovery;
  private final Consumer<LedgerName> withdrawExpects;
  private final Function<LedgerName, @Nullable Refusal> whyNotEmpty;

  public Restrictions(
      Context context,
      Links links,
      Recovery recovery,
      Consumer<LedgerName> withdrawExpects,
      Function<LedgerName, @Nullable Refusal> whyNotEmpty) {
    this.whyNotEmpty = whyNotEmpty;
    this.context = context;
    this.links = links;
    this.recovery = recovery;
    this.withdrawExpects = withdrawExpects;
  }

  public Result change(Command.Restrict request) {
    LedgerName child = request.child();
    if (child != null && !isChild(child)) {
      return new Result.Refused(Refusal.NOT_A_CHILD, Field.CHILD);
    }
    if (child == null
        && !request.closed()
        && context.closures().holdsCards()
        && !request.confirmsCards()) {
      return new Result.Refused(Refusal.CARDS_UNCONFIRMED, Field.NONE);
    }
    Closures.Closure now = context.closures().of(child);
    boolean endsDispute = child != null && !request.closed() && recovery.comparison(child) != null;
    boolean isExcused = child != null && context.closures().isExcused(child);
    return now.revision()
        .guard(
            request.revision(),
            now.closed() == request.closed() && !endsDispute && !isExcused,
            child == null ? Field.DRAIN_REVISION : Field.SUSPENSION_REVISION,
            () -> set(child, request.closed()));
  }

  /** With no record open, nothing can reach the omnibus of a child that is suspended. */
  public Result close(Command.CloseChild request) {
    LedgerName child = request.child();
    if (!isChild(child)) {
      return new Result.Refused(Refusal.NOT_A_CHILD, Field.CHILD);
    }
    Closures closures = context.closures();
    Closures.Closure now = closures.of(child);
    Refusal reason = whyNotEmpty.apply(child);
    // A refusal too takes the next revision, or a late copy could act once the child is empty.
    Runnable change =
        reason == null ? () -> closures.markLeft(child) : () -> closures.set(child, now.closed());
    Result result =
        now.revision().guard(request.revision(), now.hasLeft(), Field.SUSPENSION_REVISION, change);
    return reason == null ? result : new Result.Refused(reason, Field.CHILD);
  }

  private boolean isChild(LedgerName name) {
    return links.find(name) != null && !context.config().trusts(name);
  }

  private void set(@Nullable LedgerName child, boolean closed) {
    context.closures().set(child, closed);
    if (closed) {
      // An EXPECT that stayed would draw attempts, and lock the other party's leg for nothing.
      for (Link link : links.all()) {
        if (child == null || child.equals(link.neighbour())) {
          withdrawExpects.accept(link.neighbour());
        }
      }
    } else if (child != null) {
      recovery.endDispute(child);
    }
  }
}
