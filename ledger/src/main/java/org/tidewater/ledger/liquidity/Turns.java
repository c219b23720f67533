package org.tidewater.ledger.liquidity;

import static java.util.Objects.requireNonNull;

import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.ladder.Ladder;

/**
 * Says who has been passed over enough to earn a {@link Turn}. The measure is the line's flow: all
 * that others have paid while it waited. A waiter that the flow could not have paid never earns
 * one.
 */
record Turns(Context context, Book book, Claimants claimants, Lines lines) {
  /** A waiter is considered each time that others have taken this many times what it lacks. */
  private static final int PATIENCE = 2;

  /** The same, for a turn that is expected to hold the others for longer than a hop's margin. */
  private static final int LONG_PATIENCE = 8;

  /** A large trade may cost many small ones, so turns divert one part of the flow in this many. */
  private static final int FLOW_PER_TURN = 50;

  private static final long MOST_PATIENCE_MILLIS = 86_400_000;

  /** A period that is drawn out is checked at least so often. */
  private static final long MARGINS_A_CHECK = 4;

  static long dueFlow(long flow, long need) {
    return Entry.plus(flow, PATIENCE, need);
  }

  /** So much has gone to another, ahead of all who still wait. */
  void paid(Line line, LineRow row, long units) {
    row.addFlow(units);
    Entry senior = line.senior();
    if (senior == null || row.turn() != null || row.flow() < row.nextTurnFlow()) {
      return;
    }
    long free = Math.max(0, line.available() - line.reservedAbove(-1));
    if (senior.need > free && senior.flow <= dueFlow(row.flow(), free)) {
      consider(row, senior, senior.need - free, units);
    }
  }

  private void consider(LineRow row, Entry senior, long gap, long paid) {
    Ladder ladder = context.ladder();
    Claimant one = claimants.at(senior.slot);
    long waitedMillis = context.nowMillis() - one.joinedMillis();
    long passed = row.flow() - one.sinceFlow();
    // What flowed past was also credited, so it tells how long the gap would take to fill.
    long timesPassed = Math.max(1, passed / gap);
    long expectedMillis = waitedMillis / timesPassed;
    if (one.isGuessing() || (expectedMillis > ladder.hopMillis() && timesPassed < LONG_PATIENCE)) {
      lines.refile(one, one.stake(book), () -> one.setDueFlow(dueFlow(row.flow(), senior.need)));
      return;
    }
    long periodMillis =
        Math.clamp(expectedMillis / 2, ladder.hopMillis(), ladder.longestAttemptMillis());
    // Credits of the size of that payment come so far apart.
    long apartMillis = waitedMillis / Math.max(1, passed / paid);
    long patienceMillis =
        Math.min(Math.max(PATIENCE * apartMillis, expectedMillis / 2), MOST_PATIENCE_MILLIS);
    // Waiting for credits costs small trades. Where they come often, another turn soon can.
    if (row.nextTurnFlow() == 0 && patienceMillis < ladder.longestAttemptMillis()) {
      patienceMillis = 0;
    }
    row.setNextTurnFlow(Entry.plus(row.flow(), FLOW_PER_TURN, gap));
    row.setTurn(
        new Turn(
                senior.number,
                one.priority(),
                senior.need,
                gap,
                periodMillis,
                patienceMillis,
                0,
                0,
                0)
            .nextPeriod(context.nowMillis(), gap));
  }

  /** Ends a turn that is closing its gap too slowly, or would let a covered instruction expire. */
  void check(Line line, LineRow row) {
    long nowMillis = context.nowMillis();
    if (nextTimerMillis(line, row) > nowMillis) {
      return;
    }
    Turn turn = requireNonNull(row.turn());
    Entry holder = requireNonNull(line.waiterWith(turn));
    long gap = Math.max(0, Funds.gapOf(line, holder, line.available()));
    boolean mayGoOn = nowMillis < urgentMillis(line, turn);
    if (mayGoOn && turn.isWorking(gap)) {
      row.setTurn(turn.nextPeriod(nowMillis, gap));
    } else if (mayGoOn && nowMillis < turn.giveUpMillis()) {
      long stepMillis = MARGINS_A_CHECK * context.ladder().hopMillis();
      row.setTurn(turn.checkedAgainAt(nowMillis + Math.min(turn.periodMillis(), stepMillis)));
    } else {
      // It diverted nothing, so the next one may come sooner.
      row.setNextTurnFlow(dueFlow(row.flow(), turn.firstGap()));
      Claimant one = claimants.at(holder.slot);
      lines.join(one, one.stake(book), one.share());
    }
  }

  /** When the first that it keeps from funds has only the time left that it needs to settle. */
  private long urgentMillis(Line line, Turn turn) {
    return urgentMillis(line, turn.number(), turn.priority());
  }

  /** The same for any holder that keeps waiters of up to this priority from funds. */
  long urgentMillis(Line line, long holder, int priority) {
    Ladder ladder = context.ladder();
    long millis = Timers.NEVER;
    for (Entry head = line.firstHead(); head != null; head = line.headAfter(head)) {
      Entry rival = line.mostUrgent(head, line.available());
      if (rival != null && rival.number != holder && Line.priorityOfWaiter(rival) <= priority) {
        Claimant one = claimants.at(rival.slot);
        millis =
            Math.min(
                millis,
                context.headroom().expiryMillis(one.scope(), one.deadline())
                    - ladder.allowanceMillis());
      }
    }
    return millis;
  }

  long nextTimerMillis(Line line, LineRow row) {
    Turn turn = row.turn();
    return turn == null || line.waiterWith(turn) == null
        ? Timers.NEVER
        : Math.min(turn.checkMillis(), urgentMillis(line, turn));
  }
}
