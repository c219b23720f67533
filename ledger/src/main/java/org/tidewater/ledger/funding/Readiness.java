package org.tidewater.ledger.funding;

import static java.util.Objects.requireNonNull;
import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.stream.Stream;
import org.tidewater.ledger.attempt.AttemptRow.Giving;
import org.tidewater.ledger.attempt.Backoff;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RecordDates;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.Phase;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.liquidity.Claim;
import org.tidewater.ledger.liquidity.Patience;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The one timed rule: a counterparty counts as ready until it has been asked in vain for the {@link
 * Patience}. Until then its instruction keeps its funds from lower priorities. Silence on this
 * ledger's own route looks just like absence, so that time does not count.
 */
public final class Readiness {
  /** The trips from an EXPECT to its READY, each of which may meet the same queue. */
  private static final long LAGS_OF_PATIENCE = 4;

  /** While a stall excuses a counterparty, the route is looked at again so often. */
  private static final long MARGINS_A_LOOK = 8;

  /** How long an unanswered PING takes to show as lag, at worst. */
  private static final long MARGINS_TO_SHOW = 2;

  /** A counterparty that answers and then does not pay, so many times, is as good as absent. */
  private static final int REFUNDS_OF_A_TRADE = 3;

  /** Looks go in runs, so that a flow of askers does not cost a commit for each. */
  private static final long RUNS_A_MARGIN = 10;

  private final Context context;
  private final Lag lag;
  private final Allocator allocator;
  private long nextProbeMillis = Timers.NEVER;
  private long lastProbeMillis;

  public Readiness(Context context, Lag lag, Allocator allocator) {
    this.context = context;
    this.lag = lag;
    this.allocator = allocator;
  }

  /** A party asks for an attempt, or a payer locks. */
  public void begins(InstructionRow row) {
    if (row.askedMillis() == 0 && row.has(IN)) {
      row.setAsked(context.nowMillis() + Backoff.counterpartyMillis(row));
    }
    shareDoubt(row);
    if (!isWatched(row)) {
      return;
    }
    boolean isInternal = row.scope().isInternal();
    if (row.failures() > 0 && !isInternal) {
      probeFor(newsMillis(row));
    }
    // Most are answered within a margin, and then nothing shows that they had a priority. No news
    // has to come down to a trade that the parent decides, so one late PING is enough.
    lookAfter(
        row,
        (row.scope().stepsUp() == 1 ? Patience.MARGINS - MARGINS_TO_SHOW : 1) * marginMillis());
  }

  /** Its counterparty has answered, or this side has kept it waiting. */
  public void restart(InstructionRow row) {
    if (!isRefused(row)) {
      row.setAsked(0);
    }
  }

  /** It is short or held, and what it learned will be out of date when it next asks. */
  public void forget(InstructionRow row) {
    row.setAsked(0);
    row.setRefunds(0);
  }

  /** A transfer's payer hears only refunds, so its time runs from the first. */
  public void refunded(InstructionRow row) {
    row.setRefunds(Math.min(row.refunds() + 1, REFUNDS_OF_A_TRADE));
    if (row.askedMillis() == 0) {
      row.setAsked(context.nowMillis());
    }
  }

  /** A payer that tries an account in doubt gets no more time when another's payment ends that. */
  private void shareDoubt(InstructionRow row) {
    long doubtMillis = row.has(IN) ? Timers.NEVER : allocator.doubtMillis(row);
    if (doubtMillis < (row.askedMillis() == 0 ? Timers.NEVER : row.askedMillis())) {
      row.setAsked(doubtMillis);
    }
  }

  private static boolean isRefused(InstructionRow row) {
    return row.refunds() >= (row.has(IN) ? REFUNDS_OF_A_TRADE : 1);
  }

  private static boolean mayHaveOutrunItsReceiver(InstructionRow row) {
    return row.refunds() == 1 && !row.hasWaited();
  }

  /** Whether its locks come back in vain. One that is merely unanswered costs nobody anything. */
  public boolean isAbsent(InstructionRow row) {
    return isRefused(row)
        && !mayHaveOutrunItsReceiver(row)
        && row.claim() == Claim.NONE
        && untilMillis(row) <= context.nowMillis();
  }

  /** Says whether a party keeps its funds, and returns when to ask again. */
  public long review(InstructionRow row) {
    if (row.priority() == 0 || !row.has(OUT)) {
      return Timers.NEVER;
    }
    if (awaitsARecord(row)) {
      row.noteStall(context.nowMillis());
    }
    long lookMillis = row.phase() == Phase.ASKING ? look(row) : Timers.NEVER;
    if (row.claim() != Claim.NONE && row.claim() != Claim.KEPT) {
      return lookMillis;
    }
    boolean mayLock = row.isWilling() && row.giving() == Giving.OPEN;
    long untilMillis = mayLock ? untilMillis(row) : 0;
    // A payer gives up only at a refund, so that its receiver has all of the time.
    boolean hasTryLeft = mayLock && !row.has(IN) && row.claim() == Claim.KEPT;
    allocator.keep(row, hasTryLeft || context.nowMillis() < untilMillis);
    if (row.claim() != Claim.KEPT || untilMillis == Timers.NEVER) {
      return lookMillis;
    } else if (!row.has(IN)) {
      row.setBackoff(row.failures(), Math.min(row.restsUntilMillis(), untilMillis));
      return lookMillis;
    }
    return Math.min(
        Math.min(lookMillis, untilMillis), context.nowMillis() + MARGINS_A_LOOK * marginMillis());
  }

  /** Until when its counterparty counts as ready. One that has its funds is always asked once. */
  private long untilMillis(InstructionRow row) {
    if (row.isGuessing()) {
      return row.askedMillis() + allocator.answerMillis();
    } else if (row.askedMillis() == 0) {
      return Timers.NEVER;
    }
    long sinceMillis = Math.min(row.askedMillis(), allocator.doubtMillis(row));
    long answerMillis =
        row.claim() == Claim.KEPT ? row.askedMillis() + allocator.answerMillis() : 0;
    return Math.max(
        Math.max(sinceMillis + patienceMillis(), answerMillis),
        excusedMillis(row, givesWayMillis(row)));
  }

  /** Whether a venue would refund its securities until a record time has been recorded. */
  private boolean awaitsARecord(InstructionRow row) {
    return isBarred(row, context.nowMillis() + context.ladder().furthestCutoffMillis());
  }

  /** A cut-off in the past is barred if a record has been taken since. */
  private boolean isBarred(InstructionRow row, long cutoffMillis) {
    RecordDates dates = context.recordDates();
    return dates.hasAny()
        && Stream.of(OUT, IN)
            .anyMatch(leg ->
                row.has(leg)
                    && row.tree(leg) == Tree.SECURITIES
                    && !dates.admits(row.asset(leg), cutoffMillis));
  }

  /** A record time hides an absent counterparty too, so that wait lets no other expire. */
  private long givesWayMillis(InstructionRow row) {
    long latelyMillis =
        context.nowMillis() - restMillis() - context.ladder().furthestCutoffMillis();
    return row.stalledMillis() != 0 && (awaitsARecord(row) || isBarred(row, latelyMillis))
        ? allocator.givesWayMillis(row)
        : Timers.NEVER;
  }

  /** A counterparty may rest that long after a stall. */
  private long restMillis() {
    return Backoff.LONGEST_MILLIS + 2 * marginMillis();
  }

  /** Until when a record time, or a queue or a stall on its route, may be why it has no answer. */
  private long excusedMillis(InstructionRow row, long givesWayMillis) {
    long afterNotedMillis = Math.min(row.stalledMillis() + restMillis(), givesWayMillis);
    if (!isWatched(row)) {
      return row.priority() > 0 && row.stalledMillis() != 0 ? afterNotedMillis : 0;
    }
    long afterStallMillis = Math.max(afterNotedMillis, stalledMillis(row) + restMillis());
    long lagMillis =
        row.scope().isInternal()
            ? lag.inHouse().millis(row.scope().stepsUp())
            : lag.millis(row.route());
    return row.has(IN) && 2 * lagMillis >= marginMillis()
        ? Math.max(
            afterStallMillis, row.askedMillis() + patienceMillis() + LAGS_OF_PATIENCE * lagMillis)
        : afterStallMillis;
  }

  /** A PONG speaks of the whole way to the roots, which is no excuse for an internal trade. */
  private long stalledMillis(InstructionRow row) {
    if (row.scope().isInternal()) {
      return lag.isStalledWithin(row.scope().stepsUp()) ? context.nowMillis() : 0;
    }
    return lag.stalledMillis(row.route());
  }

  /**
   * Pings for one that is unanswered, for as long as it could keep its funds. Nothing here depends
   * on which accounts pay, or the PINGs would show it.
   */
  private long look(InstructionRow row) {
    if (isWatched(row) && row.lookMillis() != 0 && row.lookMillis() <= context.nowMillis()) {
      row.noteStall(stalledMillis(row));
      long untilMillis =
          Math.max(row.askedMillis() + patienceMillis(), excusedMillis(row, Timers.NEVER));
      long millis = Math.min(untilMillis - context.nowMillis(), MARGINS_A_LOOK * marginMillis());
      row.setLook(0);
      if (millis > 0) {
        if (row.scope().isInternal()) {
          lag.inHouse().probe(row.scope().stepsUp());
          millis = row.scope().stepsUp() > 1 ? Math.min(millis, marginMillis()) : millis;
        } else {
          probeFor(millis);
        }
        lookAfter(row, millis);
      }
    }
    return isWatched(row) && row.lookMillis() != 0 ? row.lookMillis() : Timers.NEVER;
  }

  private void lookAfter(InstructionRow row, long millis) {
    long runMillis = Math.ceilDiv(marginMillis(), RUNS_A_MARGIN);
    row.setLook(Math.ceilDiv(context.nowMillis() + millis, runMillis) * runMillis);
  }

  private static boolean isWatched(InstructionRow row) {
    return row.priority() > 0 && row.has(OUT) && row.scope().stepsUp() != 0;
  }

  /** News of a stall comes one level down for each PING, from just below the root. */
  private long newsMillis(InstructionRow row) {
    Branch branch = requireNonNull(context.config().branch(row.tree(OUT)));
    return Math.max(0, branch.depth() - 2) * marginMillis();
  }

  private void probeFor(long millis) {
    lastProbeMillis = Math.max(lastProbeMillis, context.nowMillis() + millis);
    if (nextProbeMillis == Timers.NEVER) {
      probe();
    }
  }

  public void runTimers() {
    if (context.nowMillis() >= nextProbeMillis) {
      probe();
    }
  }

  private void probe() {
    lag.probe();
    long nextMillis = context.nowMillis() + marginMillis();
    nextProbeMillis = nextMillis <= lastProbeMillis ? nextMillis : Timers.NEVER;
  }

  public long nextTimerMillis() {
    return nextProbeMillis;
  }

  private long patienceMillis() {
    return Patience.millis(context.ladder());
  }

  private long marginMillis() {
    return context.ladder().hopMillis();
  }

  public void write(ByteWriter out) {
    out.writeLong(nextProbeMillis).writeLong(lastProbeMillis);
  }

  public void restore(ByteReader in) {
    nextProbeMillis = in.readLong();
    lastProbeMillis = in.readLong();
  }
}
