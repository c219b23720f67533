package org.tidewater.replica.link;

import java.util.ArrayDeque;
import org.tidewater.ledger.link.Link;

/**
 * This ledger's own decisions that are on their way to one child. A child's word stops no ledger,
 * so each waits until a witness outside could show that it was lost. What follows it waits too.
 */
final class Unwitnessed {
  /**
   * Once that entry was applied, some lay between these positions.
   *
   * @param onlyTrades they are the cash root's, and the depository is being told of each
   */
  private record Span(long index, long after, long through, boolean onlyTrades) {}

  private final ArrayDeque<Span> spans = new ArrayDeque<>();
  private final Witnesses witnesses;
  private long seen;

  Unwitnessed(Witnesses witnesses, long acknowledged) {
    this.witnesses = witnesses;
    this.seen = acknowledged;
  }

  /** {@code shown} is how far the child has been sent, by this leader or an earlier one. */
  void update(Link link, long appliedIndex, long shown) {
    long last = Math.max(link.lastDecision(), link.lastTrade());
    if (last > seen) {
      spans.add(new Span(appliedIndex, seen, last, link.lastDecision() <= seen));
    }
    seen = link.sent();
    while (!spans.isEmpty() && (spans.getFirst().through() <= shown || isFree(spans.getFirst()))) {
      spans.removeFirst();
    }
  }

  private boolean isFree(Span span) {
    return (span.onlyTrades() && witnesses.isKept(span.index()))
        || witnesses.isWitnessed(span.index());
  }

  /** The last position that may leave. */
  long limit() {
    return spans.isEmpty() ? Long.MAX_VALUE : spans.getFirst().after();
  }

  boolean isEmpty() {
    return spans.isEmpty();
  }
}
