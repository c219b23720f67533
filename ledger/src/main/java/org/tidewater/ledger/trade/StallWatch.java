package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Keeps the lien of a party that a stall further up has failed. Its own links are well, and its
 * counterparty's silence looks like absence, so it asks its parents for their lag.
 */
final class StallWatch {
  private static final long MARGINS_A_RENEWAL = 8;

  private final Context context;
  private final Lag lag;
  private long nextProbeMillis = Timers.NEVER;
  private long lastProbeMillis;

  StallWatch(Context context, Lag lag) {
    this.context = context;
    this.lag = lag;
  }

  /** A party asks for an attempt. */
  void begins(PartyRow row) {
    if (isWatched(row)) {
      probeFor(newsMillis(row));
    }
  }

  /** How much longer a lien that is due is to last: until a counterparty could have rested. */
  long renewalMillis(PartyRow row) {
    if (!isWatched(row)) {
      return 0;
    }
    long stalledMillis = Math.max(row.lapsedMillis(), lag.stalledMillis(row.route()));
    long untilMillis =
        Math.max(
            row.restsUntilMillis() + newsMillis(row),
            stalledMillis + Backoff.LONGEST_MILLIS + 2 * marginMillis());
    long millis =
        Math.clamp(untilMillis - context.nowMillis(), 0, MARGINS_A_RENEWAL * marginMillis());
    if (millis > 0) {
      probeFor(millis);
    }
    return millis;
  }

  /** News of a stall comes one level down for each PING, from just below the root. */
  private long newsMillis(PartyRow row) {
    Branch branch = requireNonNull(context.config().branch(row.tree(Direction.OUT)));
    return Math.max(0, branch.depth() - 2) * marginMillis();
  }

  private void probeFor(long millis) {
    lastProbeMillis = Math.max(lastProbeMillis, context.nowMillis() + millis);
    if (nextProbeMillis == Timers.NEVER) {
      probe();
    }
  }

  void runTimers() {
    if (context.nowMillis() >= nextProbeMillis) {
      probe();
    }
  }

  private void probe() {
    lag.probe();
    long nextMillis = context.nowMillis() + marginMillis();
    nextProbeMillis = nextMillis <= lastProbeMillis ? nextMillis : Timers.NEVER;
  }

  long nextTimerMillis() {
    return nextProbeMillis;
  }

  private long marginMillis() {
    return context.ladder().hopMillis();
  }

  void write(ByteWriter out) {
    out.writeLong(nextProbeMillis).writeLong(lastProbeMillis);
  }

  void restore(ByteReader in) {
    nextProbeMillis = in.readLong();
    lastProbeMillis = in.readLong();
  }

  /** Nothing here depends on which accounts pay, or the PINGs would show it. */
  private static boolean isWatched(PartyRow row) {
    return row.priority() > 0
        && row.has(Direction.OUT)
        && row.failures() > 0
        && !row.scope().isInternal();
  }
}
