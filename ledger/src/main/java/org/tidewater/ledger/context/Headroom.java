package org.tidewater.ledger.context;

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
  private final Ladder ladder;
  private long extraMillis;

  /** The part of that by which a fast clock may put a cut-off late. */
  private long leadMillis;

  Headroom(Ladder ladder) {
    this.ladder = ladder;
  }

  public long extraMillis() {
    return extraMillis;
  }

  public void widenBy(long millis, long leadMillis) {
    extraMillis = millis;
    this.leadMillis = leadMillis;
  }

  /**
   * From this moment a party starts nothing. A root knows of no widening, and gives each attempt
   * its full length, so there must be time for that too.
   */
  public long expiryMillis(Scope scope, Deadline deadline) {
    return ladder.expiryMillis(deadline) - soonerMillis(scope);
  }

  /** How much sooner that is than the ladder's expiry. */
  public long soonerMillis(Scope scope) {
    return applies(scope)
        ? extraMillis + ladder.longestAttemptMillis() - ladder.shortestAttemptMillis()
        : 0;
  }

  /**
   * Whether a lock with this cut-off would be booked or refunded in time. It has any lead in it
   * already.
   */
  public boolean allows(Scope scope, Cutoff cutoff, Deadline deadline) {
    return !applies(scope)
        || cutoff.epochMillis() + ladder.descentMillis() + extraMillis - leadMillis
            <= deadline.epochMillis();
  }

  private boolean applies(Scope scope) {
    return extraMillis > 0 && !scope.isInternal();
  }

  public void write(ByteWriter out) {
    out.writeLong(extraMillis).writeLong(leadMillis);
  }

  public void restore(ByteReader in) {
    extraMillis = in.readLong();
    leadMillis = in.readLong();
  }
}
