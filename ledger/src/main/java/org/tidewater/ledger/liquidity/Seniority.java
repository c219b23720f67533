package org.tidewater.ledger.liquidity;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Measures how far each waiter in a line has been passed over, and says who has earned a {@link
 * Turn}. The measure is the line's flow: all that others have paid while it waited. A waiter that
 * the flow could not have paid never earns one.
 */
final class Seniority {
  /** A waiter is considered each time that others have taken this many times what it lacks. */
  private static final int PATIENCE = 2;

  /** The same, for a turn that is expected to hold the others for longer than a hop's margin. */
  private static final int LONG_PATIENCE = 8;

  /** A large trade may cost many small ones, so turns divert one part of the flow in this many. */
  private static final int FLOW_PER_TURN = 50;

  private static final long MOST_PATIENCE_MILLIS = 86_400_000;

  /** How many, in each of two orders, are looked at for a deadline that a wait would cost them. */
  static final int RIVALS = 64;

  record Standing(
      long line, int slot, Waiter waiter, long sinceMillis, long sinceFlow, long dueFlow)
      implements Members.Member {
    void write(ByteWriter out) {
      waiter.write(out);
      out.writeLong(sinceMillis).writeLong(sinceFlow).writeLong(dueFlow);
    }
  }

  static final Comparator<Standing> BY_DUE =
      comparingLong(Standing::dueFlow).thenComparingLong(one -> one.waiter().number());

  private final Members<Standing> sleepers;
  private final long line;
  private final Instructions instructions;
  private long flow;
  private long nextTurnFlow;

  /** Only a long line has one, since a short one can be searched. */
  private @Nullable NavigableSet<Waiter> byDeadline;

  Seniority(WaitingFacts register, long line, Instructions instructions) {
    this.instructions = instructions;
    this.sleepers = new Members<>(register, BY_DUE);
    this.line = line;
  }

  void add(Waiter waiter, long nowMillis) {
    put(waiter, nowMillis, flow);
  }

  private void put(Waiter waiter, long sinceMillis, long sinceFlow) {
    put(waiter, sinceMillis, sinceFlow, plus(flow, PATIENCE, waiter.need()));
  }

  private void put(Waiter waiter, long sinceMillis, long sinceFlow, long dueFlow) {
    sleepers.put(slot -> new Standing(line, slot, waiter, sinceMillis, sinceFlow, dueFlow));
    if (byDeadline != null) {
      byDeadline.add(waiter);
    } else if (sleepers().size() > RIVALS) {
      byDeadline =
          new TreeSet<>(
              comparingLong((Waiter one) -> instructions.deadline(one.number()).epochMillis())
                  .thenComparingLong(Waiter::number));
      byDeadline.addAll(sleepers());
    }
  }

  void remove(Waiter waiter) {
    Invariant.check(sleepers.remove(waiter), "a waiter is not in its line");
    if (byDeadline != null) {
      byDeadline.remove(waiter);
      byDeadline = sleepers().size() > RIVALS ? byDeadline : null;
    }
  }

  /** The first in line that so much could pay, and on request those with the nearest deadlines. */
  List<Waiter> rivals(long available, boolean fromFarBack) {
    List<Waiter> rivals = new ArrayList<>();
    Waiter next = sleepers.isEmpty() ? null : sleepers().first();
    while (next != null && rivals.size() < RIVALS) {
      if (next.need() <= available) {
        rivals.add(next);
      }
      next = sleepers().higher(next.need() <= available ? next : next.endOfPriority());
    }
    if (fromFarBack && next != null && byDeadline != null) {
      byDeadline.stream().limit(RIVALS).filter(one -> one.need() <= available).forEach(rivals::add);
    }
    return rivals;
  }

  /** In the order of the line. */
  NavigableSet<Waiter> sleepers() {
    return sleepers.waiters();
  }

  /** Whether a balance could pay any one of them. */
  boolean coversAny(long balance) {
    Waiter next = sleepers.isEmpty() ? null : sleepers().first();
    while (next != null && next.need() > balance) {
      next = sleepers().higher(next.endOfPriority());
    }
    return next != null;
  }

  /** The one who is next to be considered for a turn. */
  @Nullable Waiter senior() {
    Standing first = sleepers.first();
    return first == null ? null : first.waiter();
  }

  void passedBy(long units) {
    flow = plus(flow, 1, units);
  }

  /** The turn that is due after a payment, if any, given what is neither locked nor earmarked. */
  @Nullable Turn nextTurn(long paid, long free, long nowMillis, Ladder ladder) {
    Standing first = sleepers.first();
    if (first == null || flow < nextTurnFlow) {
      return null;
    }
    Waiter waiter = first.waiter();
    long gap = waiter.need() - free;
    if (gap <= 0 || first.dueFlow() > plus(flow, PATIENCE, free)) {
      return null;
    }
    // What flowed past was also credited, so it tells how long the gap would take to fill.
    long timesPassed = Math.max(1, (flow - first.sinceFlow()) / gap);
    long expectedMillis = (nowMillis - first.sinceMillis()) / timesPassed;
    if (expectedMillis > ladder.hopMillis() && timesPassed < LONG_PATIENCE) {
      put(waiter, first.sinceMillis(), first.sinceFlow());
      return null;
    }
    boolean isFirst = nextTurnFlow == 0;
    nextTurnFlow = plus(flow, FLOW_PER_TURN, gap);
    long periodMillis =
        Math.clamp(expectedMillis / 2, ladder.hopMillis(), ladder.longestAttemptMillis());
    // Credits of the size of that payment come so far apart.
    long apartMillis =
        (nowMillis - first.sinceMillis()) / Math.max(1, (flow - first.sinceFlow()) / paid);
    long patienceMillis =
        Math.min(Math.max(PATIENCE * apartMillis, expectedMillis / 2), MOST_PATIENCE_MILLIS);
    // Waiting for credits costs small trades. Where they come often, another turn soon can.
    if (isFirst && patienceMillis < ladder.longestAttemptMillis()) {
      patienceMillis = 0;
    }
    return new Turn(waiter, gap, periodMillis, gap, 0, patienceMillis, 0)
        .nextPeriod(nowMillis, gap);
  }

  /** A turn that was given up diverted nothing, so the next one may come sooner. */
  void abandoned(Turn turn) {
    nextTurnFlow = plus(flow, PATIENCE, turn.firstGap());
  }

  /** {@code base + times * units}, or the largest long if that is more. */
  static long plus(long base, long times, long units) {
    return units > (Long.MAX_VALUE - base) / times ? Long.MAX_VALUE : base + times * units;
  }

  long flow() {
    return flow;
  }

  long nextTurnFlow() {
    return nextTurnFlow;
  }

  void restore(ByteReader in) {
    flow = in.readLong();
    nextTurnFlow = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      put(Waiter.read(in), in.readLong(), in.readLong(), in.readLong());
    }
  }
}
