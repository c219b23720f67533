package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Says when a party with a priority has waited long enough for its counterparty, and gives up its
 * lien. Silence on its own route looks just like absence, so it asks its parents for their lag.
 */
final class StallWatch {
  /** Longer than a failover anywhere, and than news of a silent link takes to come down a route. */
  private static final long MARGINS_OF_PATIENCE = 7;

  /** The trips from an EXPECT to its READY, each of which may meet the same queue. */
  private static final long LAGS_OF_PATIENCE = 4;

  private static final long MARGINS_A_RENEWAL = 8;

  /**
   * A payer hears only refunds, whether its receiver is absent or late. With this many it has tried
   * for 2 s, and lets nobody expire for its sake.
   */
  private static final int REFUNDS_OF_DOUBT = 10;

  /** With this many it has tried for 20 s, twice as long as a stall can keep an attempt. */
  private static final int REFUNDS_OF_PATIENCE = 15;

  private record Asker(long number, long dueMillis) {}

  private final Context context;
  private final Lag lag;
  private final PartyTable table;

  /** Most are answered within a margin, and then nothing shows that they had a priority. */
  private final Deque<Asker> askers = new ArrayDeque<>();

  private long nextProbeMillis = Timers.NEVER;
  private long lastProbeMillis;

  StallWatch(Context context, Lag lag, PartyTable table) {
    this.context = context;
    this.lag = lag;
    this.table = table;
  }

  /** A party asks for an attempt, or a payer locks. */
  void begins(PartyRow row) {
    if (!isWatched(row)) {
      return;
    }
    row.setBackoff(row.failures(), context.nowMillis());
    if (row.failures() > 0) {
      probeFor(newsMillis(row));
    }
    if (row.has(Direction.IN)) {
      askers.add(new Asker(table.enrol(row), context.nowMillis() + marginMillis()));
    }
  }

  /** How long one that now waits only for its counterparty keeps its lien, if all is well. */
  long patienceMillis(PartyRow row) {
    long restMillis = Backoff.counterpartyMillis(row);
    return restMillis + (row.scope().stepsUp() == 0 ? 1 : MARGINS_OF_PATIENCE) * marginMillis();
  }

  /** Whether it is a transfer's payer whose receiver may well be absent. */
  static boolean isDoubtfulPayer(PartyRow row) {
    return !row.has(Direction.IN) && row.failures() >= REFUNDS_OF_DOUBT;
  }

  static boolean isPatientPayer(PartyRow row) {
    return isDoubtfulPayer(row) && row.failures() < REFUNDS_OF_PATIENCE;
  }

  /** How much longer a lien that is due is to last, since its route is slow or has stalled. */
  long renewalMillis(PartyRow row) {
    if (!isWatched(row)) {
      return 0;
    }
    // A counterparty may rest that long after a stall, and a payer as long again before it looks.
    long restsMillis = (row.has(Direction.IN) ? 1 : 2) * Backoff.LONGEST_MILLIS;
    row.noteStall(lag.stalledMillis(row.route()));
    long untilMillis = row.stalledMillis() + restsMillis + 2 * marginMillis();
    long lagMillis = lag.millis(row.route());
    if (row.has(Direction.IN) && 2 * lagMillis >= marginMillis()) {
      long askedMillis = row.restsUntilMillis();
      untilMillis =
          Math.max(untilMillis, askedMillis + patienceMillis(row) + LAGS_OF_PATIENCE * lagMillis);
    }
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
    while (!askers.isEmpty() && askers.getFirst().dueMillis() <= context.nowMillis()) {
      PartyRow row = table.find(askers.removeFirst().number());
      if (row != null && row.getting() == PartyRow.Getting.EXPECTING) {
        probeFor(patienceMillis(row) - marginMillis());
      }
    }
    if (context.nowMillis() >= nextProbeMillis) {
      probe();
    }
  }

  private void probe() {
    lag.probe();
    long nextMillis = context.nowMillis() + marginMillis();
    nextProbeMillis = nextMillis <= lastProbeMillis ? nextMillis : Timers.NEVER;
  }

  /** Askers are looked at in runs, so that a flow of them does not cost a commit for each. */
  long nextTimerMillis() {
    return askers.isEmpty()
        ? nextProbeMillis
        : Math.min(nextProbeMillis, askers.getFirst().dueMillis() + marginMillis() / 10);
  }

  private long marginMillis() {
    return context.ladder().hopMillis();
  }

  void write(ByteWriter out) {
    out.writeLong(nextProbeMillis).writeLong(lastProbeMillis);
    out.writeList(askers, (one, to) -> to.writeLong(one.number()).writeLong(one.dueMillis()));
  }

  void restore(ByteReader in) {
    nextProbeMillis = in.readLong();
    lastProbeMillis = in.readLong();
    askers.addAll(in.readList(from -> new Asker(from.readLong(), from.readLong())));
  }

  /** Nothing here depends on which accounts pay, or the PINGs would show it. */
  private static boolean isWatched(PartyRow row) {
    return row.priority() > 0
        && row.has(Direction.OUT)
        && !row.isShadowed()
        && !row.scope().isInternal();
  }
}
