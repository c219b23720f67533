package org.tidewater.ledger.posting;

import java.util.List;
import java.util.stream.Stream;

/** The times whose postings were lost. A rebuild dates all that it learns at such a span's end. */
public record LostSpans(List<Span> spans) {
  public record Span(long fromMillis, long untilMillis) {}

  static final LostSpans NONE = new LostSpans(List.of());

  static final long OPEN = Long.MAX_VALUE;

  LostSpans closedAt(long millis) {
    if (spans.isEmpty()
        || spans.getLast().untilMillis != OPEN
        || millis <= spans.getLast().fromMillis) {
      return this;
    }
    return with(new Span(spans.getLast().fromMillis, millis));
  }

  /** It takes the place of an open one, which began at the same moment. */
  LostSpans with(Span next) {
    return new LostSpans(
        Stream.concat(spans.stream().filter(span -> span.untilMillis != OPEN), Stream.of(next))
            .toList());
  }

  /** Whether something may have settled before this moment, and be dated at it or after. */
  boolean surround(long millis) {
    return spans.stream().anyMatch(span -> span.fromMillis < millis && millis <= span.untilMillis);
  }
}
