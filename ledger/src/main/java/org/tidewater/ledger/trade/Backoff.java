package org.tidewater.ledger.trade;

import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** How long a party rests before it asks for another attempt. Each failure doubles it. */
final class Backoff {
  private static final long FIRST_MILLIS = 4;
  private static final int MAX_DOUBLINGS = 10;
  private static final int MAX_COUNTED_FAILURES = 200;

  private final Context context;
  private int failures;
  private long untilMillis;

  Backoff(Context context) {
    this.context = context;
  }

  int failures() {
    return failures;
  }

  long untilMillis() {
    return untilMillis;
  }

  void failed(long expiryMillis) {
    rest(FIRST_MILLIS << Math.min(failures, MAX_DOUBLINGS), expiryMillis);
    failures = Math.min(failures + 1, MAX_COUNTED_FAILURES);
  }

  /** A long rest must not use up the last chance. */
  void rest(long millis, long expiryMillis) {
    long leftMillis = expiryMillis - context.nowMillis();
    long restMillis = Math.min(millis, Math.max(context.ladder().hopMillis(), leftMillis / 2));
    untilMillis = Math.max(untilMillis, context.nowMillis() + restMillis);
  }

  void write(ByteWriter out) {
    out.writeByte(failures).writeLong(untilMillis);
  }

  void restore(ByteReader in) {
    failures = in.readByte();
    untilMillis = in.readLong();
  }
}
