package org.tidewater.ledger.admission;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.Details;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Dated and released parties, which fall due together and cannot be refused. They wait here with
 * nothing locked, the most urgent first and then by hash, so that the two sides of a trade start
 * together. Each that settles makes room for the next. The number that may be open follows the lag,
 * and its low aim leaves the network quick for everyone else.
 */
final class Crowd {
  /** The window is in thousandths of a party, so that a millisecond can change a small one. */
  private static final long PARTY = 1_000;

  /** Small, because every ledger's crowd may start in the same instant. */
  private static final long FEW = 8 * PARTY;

  /** The first window. Of ten seconds' work it is 400 ms, however that is spread. */
  private static final long FIRST_SHARE = 25;

  /** Other trades make about six round trips, so a quarter of a margin on each is 375 ms. */
  private static final long AIMS_A_MARGIN = 4;

  private static final long LEAST_MARGINS_OPEN = 3;

  /** A lag that outlasts so much giving way is other people's. */
  private static final long MARGINS_OF_PATIENCE = 8;

  /** Past this lag even a crowd that is late waits, or its attempts would lapse. */
  private static final long MOST_MARGINS_OF_LAG = 6;

  /** Parties start in runs, so that a crowd does not cost a commit for each. */
  private static final long TURN_MILLIS = 20;

  /** A window that nobody has waited for in this long is forgotten. */
  private static final long KEPT_MILLIS = 2_000;

  private static final long UNHEARD = -1;

  private final Context context;
  private final Lag lags;
  private final Route route;
  private final InstructionTable table;

  /**
   * A turn is due halfway from joining to expiry. By expiry alone, payers whose receivers are away
   * would take every turn with their retries.
   */
  private final Timers turns = new Timers();

  private int waiting;
  private long window = FEW;
  private long open;

  /** Starts that are due whatever the window, so that all who wait start in time. */
  private long owed;

  private long owedASecond;
  private long quickMillis;

  /**
   * The least lag since just before it began, up to a margin. That is distance, or others' work.
   */
  private long standingMillis = UNHEARD;

  /** Whether the lag has yet to pass the aim. */
  private boolean searching = true;

  private long advancedMillis;
  private long untilMillis;

  Crowd(Context context, InstructionTable table, Lag lags, Route route) {
    this.context = context;
    this.table = table;
    this.lags = lags;
    this.route = route;
  }

  /** Whether this party may begin now. Otherwise it waits until it may. */
  boolean takeTurn(InstructionRow row) {
    if (waiting == 0) {
      forgetIfIdle();
    }
    if (!hasRoom()) {
      add(row);
      return false;
    }
    if (open >= window) {
      owed -= PARTY;
    }
    open += PARTY;
    return true;
  }

  private void forgetIfIdle() {
    long nowMillis = context.nowMillis();
    if (nowMillis >= untilMillis) {
      untilMillis = nowMillis + KEPT_MILLIS;
      window = FEW;
      open = 0;
      owed = 0;
      quickMillis = nowMillis;
      searching = true;
      standingMillis = UNHEARD;
    }
    advancedMillis = nowMillis;
  }

  /** The ladder's, which no widening moves. */
  private long expiryMillis(InstructionRow row) {
    return context.ladder().expiryMillis(row.deadline());
  }

  void add(InstructionRow row) {
    add(row, (context.nowMillis() + expiryMillis(row)) / 2);
  }

  private void add(InstructionRow row, long dueMillis) {
    remove(row);
    turns.set(row.slot(), dueMillis, row.sharedRank());
    waiting++;
  }

  private boolean hasRoom() {
    return open < window || owed >= PARTY;
  }

  void settled() {
    open = Math.max(0, open - PARTY);
  }

  /** All that are open here count, since a date takes some time to reach them all. */
  void runTimers(BooleanSupplier hasPace, Consumer<InstructionRow> advance) {
    long nowMillis = context.nowMillis();
    if (waiting == 0) {
      return;
    }
    if (nowMillis > advancedMillis) {
      resize(nowMillis, table.rows().size());
    }
    untilMillis = nowMillis + KEPT_MILLIS;
    advancedMillis = nowMillis;
    while (waiting > 0 && hasRoom() && hasPace.getAsBoolean()) {
      InstructionRow called = table.at(turns.first());
      remove(called);
      advance.accept(called);
    }
  }

  private void resize(long nowMillis, int parties) {
    Ladder ladder = context.ladder();
    long marginMillis = ladder.hopMillis();
    long aimMillis = Math.ceilDiv(marginMillis, AIMS_A_MARGIN);
    long stepMillis = Math.min(nowMillis - advancedMillis, aimMillis);
    long lag = lags.queueMillis(route);
    lags.heardMillis(route)
        .ifPresent(heard ->
            standingMillis =
                Math.min(heard, standingMillis == UNHEARD ? marginMillis : standingMillis));
    long roomMillis =
        Math.max(
            aimMillis - Math.min(lag, Math.max(0, lags.millis(route) - standingMillis)),
            -aimMillis);
    if (roomMillis >= 0) {
      // Whatever is still open is not queueing: it waits for the other side.
      window = Math.max(window, open);
      quickMillis = nowMillis;
    }
    if (roomMillis < 0 || open >= window) {
      long change = window * roomMillis / aimMillis * stepMillis / marginMillis;
      // A start makes most of its work some round trips later, so near the aim it must go gently.
      window += roomMillis < 0 ? change / 2 : change * roomMillis / aimMillis;
    }
    long all = waiting * PARTY;
    long leftMillis =
        expiryMillis(table.at(turns.first()))
            - context.headroom().soonerMillis(Scope.NETWORK)
            - nowMillis;
    // A noisy machine shows lag with no load. A network that can finish the crowd in time can
    // finish this much of it within those margins, so it is never worth holding back.
    long least =
        all
            * LEAST_MARGINS_OPEN
            * marginMillis
            / Math.max(leftMillis, ladder.longestAttemptMillis());
    window = Math.max(window, least);
    searching &= roomMillis >= 0;
    window = Math.max(window, Math.max(FEW, searching ? parties * PARTY / FIRST_SHARE : 0));

    if (nowMillis - quickMillis < MARGINS_OF_PATIENCE * marginMillis) {
      owedASecond = 0;
      // Where every commit is slow, that window is too small. A little lag is better than a loss.
      long withinMillis = Math.max(leftMillis - 4 * marginMillis, 8 * marginMillis);
      owed =
          lag < marginMillis * 3 / 4 ? Math.min(owed, PARTY) + all * stepMillis / withinMillis : 0;
    } else if (lag < MOST_MARGINS_OF_LAG * marginMillis) {
      // Within half of the first one's time, but never in a rush.
      long withinMillis = Math.max(leftMillis, ladder.longestAttemptMillis()) / 2;
      // Both round up, or a few with a distant deadline would be owed nothing.
      owedASecond = Math.max(owedASecond, Math.ceilDiv(1_000 * all, Math.max(1, withinMillis)));
      owed = Math.min(owed, PARTY) + Math.ceilDiv(owedASecond * stepMillis, 1_000);
    }
  }

  long nextTimerMillis() {
    return waiting == 0 ? Timers.NEVER : context.nowMillis() + TURN_MILLIS;
  }

  boolean isEmpty() {
    return waiting == 0;
  }

  void remove(InstructionRow row) {
    if (turns.isSet(row.slot())) {
      turns.clear(row.slot());
      waiting--;
    }
  }

  Frozen freeze() {
    if (waiting == 0) {
      return Frozen.copyOf(this::write);
    }
    Rows<Details> rows = table.rows().freeze();
    IntToLongFunction dueMillis = turns.freeze();
    return Frozen.inOrder(
        Frozen.copyOf(this::write),
        out ->
            InstructionTable.oldestFirst(
                    rows, row -> dueMillis.applyAsLong(row.slot()) != Timers.NEVER)
                .forEach(row ->
                    out.writeLong(dueMillis.applyAsLong(row.slot())).writeLong(row.number())));
  }

  private void write(ByteWriter out) {
    out.writeLong(window)
        .writeLong(open)
        .writeLong(owed)
        .writeLong(owedASecond)
        .writeLong(quickMillis)
        .writeBoolean(searching);
    out.writeLong(advancedMillis).writeLong(untilMillis);
    out.writeInt(waiting);
  }

  void restore(ByteReader in) {
    window = in.readLong();
    open = in.readLong();
    owed = in.readLong();
    owedASecond = in.readLong();
    quickMillis = in.readLong();
    searching = in.readBoolean();
    advancedMillis = in.readLong();
    untilMillis = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      long dueMillis = in.readLong();
      add(table.get(in.readLong()), dueMillis);
    }
  }

  void writeStandingLag(ByteWriter out) {
    out.writeInt((int) standingMillis);
  }

  void restoreStandingLag(ByteReader in) {
    standingMillis = in.readInt();
  }
}
