package org.tidewater.ledger.trade;

import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How much longer than the ladder allows an outcome could take to get here, because the ledgers
 * above are far apart or their clocks differ. This ledger's own parties stop that much sooner.
 */
public final class Headroom {
  private final Context context;
  private long extraMillis;

  Headroom(Context context) {
    this.context = context;
  }

  public long extraMillis() {
    return extraMillis;
  }

  public void widenBy(long millis) {
    extraMillis = millis;
  }

  /**
   * From this moment a party starts nothing. A root knows of no widening, and gives each attempt
   * its full length, so there must be time for that too.
   */
  long expiryMillis(Scope scope, Deadline deadline) {
    Ladder ladder = context.ladder();
    long soonerMillis =
        applies(scope)
            ? extraMillis + ladder.longestAttemptMillis() - ladder.shortestAttemptMillis()
            : 0;
    return ladder.expiryMillis(deadline) - soonerMillis;
  }

  /** Whether a lock with this cut-off would be booked or refunded in time. */
  boolean allows(Scope scope, Cutoff cutoff, Deadline deadline) {
    return !applies(scope)
        || cutoff.epochMillis() + context.ladder().descentMillis() + extraMillis
            <= deadline.epochMillis();
  }

  private boolean applies(Scope scope) {
    return extraMillis > 0 && !scope.isInternal();
  }

  void write(ByteWriter out) {
    out.writeLong(extraMillis);
  }

  void restore(ByteReader in) {
    extraMillis = in.isBefore(3) ? 0 : in.readLong();
  }
}
