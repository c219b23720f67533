package org.tidewater.ledger.trade;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.NavigableSet;
import java.util.TreeSet;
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

  /** How long an unanswered PING takes to show as lag, at worst. */
  private static final long MARGINS_TO_SHOW = 2;

  /** With this many a party has tried for 2 s. A payer's first may only outrun its receiver. */
  private static final int REFUNDS_OF_DOUBT = 10;

  /** With this many it has tried for 20 s, twice as long as a stall can keep an attempt. */
  private static final int REFUNDS_OF_PATIENCE = 15;

  /** Askers are looked at in runs, so that a flow of them does not cost a commit for each. */
  private static final long RUNS_A_MARGIN = 10;

  private record Asker(long number, long askedMillis, long dueMillis) {}

  private final Context context;
  private final Lag lag;
  private final PartyTable table;

  /** Most are answered within a margin, and then nothing shows that they had a priority. */
  private final NavigableSet<Asker> askers =
      new TreeSet<>(
          comparingLong(Asker::dueMillis)
              .thenComparingLong(Asker::number)
              .thenComparingLong(Asker::askedMillis));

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
    boolean isInternal = row.scope().isInternal();
    if (row.failures() > 0 && !isInternal) {
      probeFor(newsMillis(row));
    }
    if (row.has(Direction.IN)) {
      // No news has to come down to an internal trade, so one late PING is enough.
      long afterMillis =
          isInternal ? patienceMillis(row) - MARGINS_TO_SHOW * marginMillis() : marginMillis();
      watch(table.enrol(row), context.nowMillis(), afterMillis);
    }
  }

  private void watch(long number, long askedMillis, long afterMillis) {
    long runMillis = Math.ceilDiv(marginMillis(), RUNS_A_MARGIN);
    long dueMillis = Math.ceilDiv(context.nowMillis() + afterMillis, runMillis) * runMillis;
    askers.add(new Asker(number, askedMillis, dueMillis));
  }

  /** How long one that now waits only for its counterparty keeps its lien, if all is well. */
  long patienceMillis(PartyRow row) {
    if (row.scope().stepsUp() == 0) {
      return Backoff.counterpartyMillis(row) + marginMillis();
    }
    // A bid has waited a margin for its seller already.
    long margins = MARGINS_OF_PATIENCE - (row.failures() == 1 && !row.holdsSecret() ? 1 : 0);
    return Backoff.counterpartyMillis(row) + margins * marginMillis();
  }

  static boolean seemsAbsent(PartyRow row) {
    return !row.has(Direction.IN) && row.failures() >= REFUNDS_OF_DOUBT;
  }

  /** Whether the refund that has just come, and is not counted yet, is one too many. */
  static boolean keepsFailing(PartyRow row) {
    return row.failures() + 1 >= REFUNDS_OF_DOUBT;
  }

  /** Whether a refused payer has gone without a try for longer than a lien lasts. */
  boolean isOverdue(PartyRow row) {
    return context.nowMillis() - row.lockedMillis() > MARGINS_OF_PATIENCE * marginMillis();
  }

  /** Whether it has been due for so long that those behind it may have used up their patience. */
  boolean asksLate(PartyRow row) {
    return context.nowMillis() - row.dueMillis() > 2 * marginMillis();
  }

  /** Whether it is a transfer's payer that has been refused for too long to keep a lien. */
  static boolean hasLostPatience(PartyRow row) {
    return row.isRefusedPayer() && row.failures() >= REFUNDS_OF_PATIENCE;
  }

  /** Whether a stall may be why it has no answer. */
  boolean isExcused(PartyRow row) {
    if (isWatched(row)) {
      row.noteStall(stalledMillis(row));
    }
    return isWatched(row) && excusedMillis(row) > context.nowMillis();
  }

  private long excusedMillis(PartyRow row) {
    // A counterparty may rest that long after a stall, and a payer as long again before it looks.
    long restsMillis = (row.has(Direction.IN) ? 1 : 2) * Backoff.LONGEST_MILLIS;
    return Math.max(row.stalledMillis(), stalledMillis(row)) + restsMillis + 2 * marginMillis();
  }

  /** A PONG speaks of the whole way to the roots, which is no excuse for an internal trade. */
  private long stalledMillis(PartyRow row) {
    if (row.scope().isInternal()) {
      return lag.isParentStalled() ? context.nowMillis() : 0;
    }
    return lag.stalledMillis(row.route());
  }

  /**
   * How much longer a lien that is due is to last, since its route is slow or has stalled. This
   * changes nothing and sends nothing, since who has a lien depends on which accounts are shared.
   */
  long renewalMillis(PartyRow row) {
    if (!isWatched(row)) {
      return 0;
    }
    long untilMillis = excusedMillis(row);
    long lagMillis = row.scope().isInternal() ? lag.parentMillis() : lag.millis(row.route());
    if (row.has(Direction.IN) && 2 * lagMillis >= marginMillis()) {
      long askedMillis = row.restsUntilMillis();
      untilMillis =
          Math.max(untilMillis, askedMillis + patienceMillis(row) + LAGS_OF_PATIENCE * lagMillis);
    }
    return Math.clamp(untilMillis - context.nowMillis(), 0, MARGINS_A_RENEWAL * marginMillis());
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
      follow(askers.removeFirst());
    }
    if (context.nowMillis() >= nextProbeMillis) {
      probe();
    }
  }

  /** Pings for one that is unanswered, for as long as it would keep a lien if it had one. */
  private void follow(Asker asker) {
    PartyRow row = table.find(asker.number());
    if (row == null
        || !isWatched(row)
        || row.getting() != PartyRow.Getting.EXPECTING
        || row.restsUntilMillis() != asker.askedMillis()) {
      return;
    }
    row.noteStall(stalledMillis(row));
    long patienceMillis = asker.askedMillis() + patienceMillis(row) - context.nowMillis();
    long millis = patienceMillis > 0 ? patienceMillis : renewalMillis(row);
    if (millis > 0) {
      if (row.scope().isInternal()) {
        lag.probeParent();
      } else {
        probeFor(millis);
      }
      watch(asker.number(), asker.askedMillis(), millis);
    }
  }

  private void probe() {
    lag.probe();
    long nextMillis = context.nowMillis() + marginMillis();
    nextProbeMillis = nextMillis <= lastProbeMillis ? nextMillis : Timers.NEVER;
  }

  long nextTimerMillis() {
    return askers.isEmpty()
        ? nextProbeMillis
        : Math.min(nextProbeMillis, askers.getFirst().dueMillis());
  }

  private long marginMillis() {
    return context.ladder().hopMillis();
  }

  void write(ByteWriter out) {
    out.writeLong(nextProbeMillis).writeLong(lastProbeMillis);
    out.writeList(
        askers,
        (one, to) ->
            to.writeLong(one.number()).writeLong(one.askedMillis()).writeLong(one.dueMillis()));
  }

  void restore(ByteReader in) {
    nextProbeMillis = in.readLong();
    lastProbeMillis = in.readLong();
    askers.addAll(
        in.readList(from -> new Asker(from.readLong(), from.readLong(), from.readLong())));
  }

  /** Nothing here depends on which accounts pay, or the PINGs would show it. */
  private static boolean isWatched(PartyRow row) {
    return row.priority() > 0
        && row.has(Direction.OUT)
        && !row.isShadowed()
        && row.scope().stepsUp() != 0;
  }
}
