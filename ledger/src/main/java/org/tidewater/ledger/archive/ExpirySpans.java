package org.tidewater.ledger.archive;

import java.util.ArrayDeque;
import java.util.Deque;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** When each stretch of a tape may be forgotten. Stretches go in order, from the oldest. */
final class ExpirySpans {
  /** So that nothing is kept more than about this fraction longer than it need be. */
  private static final int PER_KEEPING_TIME = 64;

  private static final class Span {
    long openUntilMillis;
    long end;
    long forgetAfterMillis;
    long weight;
  }

  private final Deque<Span> spans = new ArrayDeque<>();
  private long weight;
  private long latestMillis;

  /** Notes a record that ends at this address. */
  void add(long end, int itsWeight, long nowMillis, long forgetAfterMillis) {
    Span span = spans.peekLast();
    if (span == null || nowMillis > span.openUntilMillis) {
      span = new Span();
      span.openUntilMillis = nowMillis + (forgetAfterMillis - nowMillis) / PER_KEEPING_TIME;
      spans.add(span);
    }
    span.end = end;
    span.forgetAfterMillis = Math.max(span.forgetAfterMillis, forgetAfterMillis);
    latestMillis = Math.max(latestMillis, forgetAfterMillis);
    span.weight += itsWeight;
    weight += itsWeight;
  }

  /** Drops the spans whose time has passed, and returns where they ended, or 0 if none has. */
  long expire(long nowMillis) {
    long end = 0;
    while (!spans.isEmpty() && spans.getFirst().forgetAfterMillis < nowMillis) {
      Span span = spans.removeFirst();
      weight -= span.weight;
      end = span.end;
    }
    return end;
  }

  /** When the last of them may go. */
  long latestMillis() {
    return latestMillis;
  }

  /** What would remain if it expired now. */
  long weightAt(long nowMillis) {
    long left = weight;
    for (Span span : spans) {
      if (span.forgetAfterMillis >= nowMillis) {
        break;
      }
      left -= span.weight;
    }
    return left;
  }

  long weight() {
    return weight;
  }

  void write(ByteWriter out) {
    out.writeInt(spans.size());
    for (Span span : spans) {
      out.writeLong(span.openUntilMillis).writeLong(span.end);
      out.writeLong(span.forgetAfterMillis).writeLong(span.weight);
    }
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      Span span = new Span();
      span.openUntilMillis = in.readLong();
      span.end = in.readLong();
      span.forgetAfterMillis = in.readLong();
      latestMillis = Math.max(latestMillis, span.forgetAfterMillis);
      span.weight = in.readLong();
      spans.add(span);
      weight += span.weight;
    }
  }
}
