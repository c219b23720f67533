package org.tidewater.ledger.liquidity;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Measures how far each waiter in a line has been passed over, and says who has earned a {@link
 * Turn}. The measure is the line's flow: all that others have locked while it waited. A waiter that
 * the flow could not have paid never earns one.
 */
final class Seniority {
  /** A waiter is considered each time that others have taken this many times what it lacks. */
  private static final int PATIENCE = 2;

  /** The same, for a turn that is expected to hold the others for longer than a hop's margin. */
  private static final int LONG_PATIENCE = 8;

  /** A large trade may cost many small ones, so turns divert one part of the flow in this many. */
  private static final int FLOW_PER_TURN = 50;

  private record Standing(Waiter waiter, long sinceMillis, long sinceFlow, long dueFlow) {
    void write(ByteWriter out) {
      waiter.write(out);
      out.writeLong(sinceMillis).writeLong(sinceFlow).writeLong(dueFlow);
    }

    static Standing read(ByteReader in) {
      return new Standing(Waiter.read(in), in.readLong(), in.readLong(), in.readLong());
    }
  }

  private final Map<Long, Standing> byNumber = new LinkedHashMap<>();
  private final NavigableSet<Standing> byDue =
      new TreeSet<>(
          comparingLong(Standing::dueFlow).thenComparingLong(one -> one.waiter().number()));
  private long flow;
  private long nextTurnFlow;

  void add(Waiter waiter, long nowMillis) {
    put(waiter, nowMillis, flow);
  }

  private void put(Waiter waiter, long sinceMillis, long sinceFlow) {
    put(new Standing(waiter, sinceMillis, sinceFlow, plus(flow, PATIENCE, waiter.need())));
  }

  private void put(Standing standing) {
    byNumber.put(standing.waiter().number(), standing);
    byDue.add(standing);
  }

  void remove(Waiter waiter) {
    byDue.remove(requireNonNull(byNumber.remove(waiter.number())));
  }

  void passedBy(long units) {
    flow = plus(flow, 1, units);
  }

  /** The turn that is due, if any, given what is neither locked nor earmarked. */
  @Nullable Turn nextTurn(long free, long nowMillis, Ladder ladder) {
    if (byDue.isEmpty() || flow < nextTurnFlow) {
      return null;
    }
    Standing first = byDue.first();
    Waiter waiter = first.waiter();
    long gap = waiter.need() - free;
    if (gap <= 0 || first.dueFlow() > plus(flow, PATIENCE, free)) {
      return null;
    }
    // What flowed past was also credited, so it tells how long the gap would take to fill.
    long timesPassed = Math.max(1, (flow - first.sinceFlow()) / gap);
    long expectedMillis = (nowMillis - first.sinceMillis()) / timesPassed;
    if (expectedMillis > ladder.hopMillis() && timesPassed < LONG_PATIENCE) {
      remove(waiter);
      put(waiter, first.sinceMillis(), first.sinceFlow());
      return null;
    }
    nextTurnFlow = plus(flow, FLOW_PER_TURN, gap);
    long periodMillis =
        Math.clamp(expectedMillis / 2, ladder.hopMillis(), ladder.longestAttemptMillis());
    return new Turn(waiter, gap, periodMillis, gap, nowMillis + periodMillis);
  }

  /** A turn that was given up diverted nothing, so the next one may come sooner. */
  void abandoned(Turn turn) {
    nextTurnFlow = plus(flow, PATIENCE, turn.firstGap());
  }

  /** {@code base + times * units}, or the largest long if that is more. */
  static long plus(long base, long times, long units) {
    return units > (Long.MAX_VALUE - base) / times ? Long.MAX_VALUE : base + times * units;
  }

  void write(ByteWriter out) {
    out.writeLong(flow).writeLong(nextTurnFlow).writeList(byDue, Standing::write);
  }

  void restore(ByteReader in) {
    flow = in.readLong();
    nextTurnFlow = in.readLong();
    in.readList(Standing::read).forEach(this::put);
  }
}
