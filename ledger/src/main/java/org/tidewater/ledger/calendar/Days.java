package org.tidewater.ledger.calendar;

import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Schedule;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.fail.Fail;
import org.tidewater.ledger.instruction.Blocker;
import org.tidewater.ledger.instruction.DatedRow;
import org.tidewater.ledger.instruction.Division;
import org.tidewater.ledger.instruction.EarlierVersions;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.instruction.Phase;
import org.tidewater.ledger.posting.Journal;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tree;

/**
 * Gives a dated instruction its hours from the calendar, and carries one by name over to the next
 * business day if it fails. It keeps its hash. Its deadline follows from its date, the calendar and
 * the clock alone, so the two sides come to the same one with no word between them.
 */
public final class Days {
  private static final int UNMATCHED_BUSINESS_DAYS = 20;
  private static final int MATCHED_BUSINESS_DAYS = 60;

  /** When a row may settle. {@code dueDay} is as in {@link DatedRow}. */
  public record Window(int dueDay, long opensMillis, Deadline deadline) {
    boolean isOf(InstructionRow row) {
      return dueDay == row.dueDay()
          && opensMillis == row.notBeforeMillis()
          && deadline.equals(row.deadline());
    }

    public void giveTo(InstructionRow row) {
      row.setDays(row.day(), dueDay);
      row.setTimes(opensMillis, deadline);
    }
  }

  private final Context context;
  private final Book book;
  private final Journal journal;
  private final InstructionTimers timers;
  private final IntPredicate isBound;

  /** {@code isBound} tells, by its slot, whether matching has tied an instruction to another. */
  public Days(
      Context context, Book book, Journal journal, InstructionTimers timers, IntPredicate isBound) {
    this.context = context;
    this.book = book;
    this.journal = journal;
    this.timers = timers;
    this.isBound = isBound;
  }

  private BusinessCalendar calendar() {
    return context.rulebook().calendar();
  }

  /** A date that its ticket has too was judged when that was issued. */
  public boolean namesAClosedDay(Order.Settle order) {
    return order.date().isStated()
        && (order.ticket() == null
            || (order.ticket().level() > 0 && !order.ticket().date().isStated()))
        && !calendar().isOpen((int) order.date().epochDay());
  }

  /** A new order, with the times that it would start with. */
  public Order.Settle timed(Order.Settle order, long nowMillis) {
    if (dayOf(order) == 0) {
      return order;
    }
    Window first = firstWindow(order, nowMillis);
    return order
        .deferred(new SettlementDate.Moment(first.opensMillis, 0), order.held())
        .withDeadline(first.deadline);
  }

  private Window firstWindow(Order.Settle order, long nowMillis) {
    int dueDay = firstDueDay(order, nowMillis);
    long opensMillis =
        startOf(order).isDay()
            ? calendar().opensMillis(dueDay)
            : calendar().opensMillis(startOf(order));
    return order.isByTheDay()
        ? new Window(dueDay, opensMillis, cutOff(dueDay, cutOffSecond(order)))
        : new Window(0, opensMillis, order.deadline());
  }

  private int firstDueDay(Order.Settle order, long nowMillis) {
    return order.isRecycled()
        ? dueDay(dayOf(order), cutOffSecond(order), () -> false, nowMillis)
        : dayOf(order);
  }

  private int cutOffSecond(Order.Settle order) {
    return calendar().hours().cutOff(order.securities() != null, order.cash() != null);
  }

  /** A payer asks by locking its funds, so it waits even for a date that only its ticket has. */
  private static SettlementDate startOf(Order.Settle order) {
    return order.gets() == null ? order.settlesFrom() : order.date();
  }

  private static int dayOf(Order.Settle order) {
    SettlementDate date =
        order.isByTheDay() && order.ticket() != null ? order.ticket().date() : startOf(order);
    return order.level() > 0 && date.isDay() ? (int) date.epochDay() : 0;
  }

  /** For a new row, or one that goes back to its own times. */
  public void begin(InstructionRow row, Order.Settle order) {
    row.setDays(dayOf(order), 0);
    if (row.day() == 0) {
      // An order of level 0 knows no calendar.
      row.setTimes(
          order.level() == 0
              ? BusinessCalendar.ALWAYS_OPEN.opensMillis(order.date())
              : opensMillis(startOf(order)),
          order.deadline());
      return;
    }
    row.setOpensWithItsDay(startOf(order).isDay());
    row.setKeepsBusinessHours(order.isRecycled());
    firstWindow(order, context.nowMillis()).giveTo(row);
  }

  /**
   * Its counterparty may have brought a day, a time, or a deadline that ends the carrying over.
   * None of those lets it settle outside its own hours.
   */
  public void matched(InstructionRow row, Match.Agreed agreed) {
    // No parent would take a deadline past the horizon, which only a cheat can have stated.
    boolean statesNone =
        agreed.isByTheDay()
            || agreed.deadline().epochMillis()
                > context.nowMillis() + Ladder.HORIZON_MILLIS + SettlementDate.DAY_MILLIS;
    int day = agreed.date().isDay() ? (int) agreed.date().epochDay() : row.day();
    row.setDays(day, statesNone ? row.dueDay() : 0);
    row.setTimes(opensMillis(agreed.date()), agreed.deadline());
  }

  /** Sets or lifts the calendar's blockers. An attempt that has a lock keeps its hours. */
  public void reviewBlockers(InstructionRow row) {
    row.setBlocked(
        Blocker.HOURS, row.day() != 0 && !row.hasLock() && row.isOpen() && !review(row).isOf(row));
    row.setBlocked(Blocker.DATE, isEarly(row));
  }

  /**
   * It has withdrawn its EXPECT, and stays blocked until that ends, even if its hours change back.
   */
  public void awaitNewHours(InstructionRow row) {
    row.setBlocked(Blocker.HOURS, true);
  }

  /** For a row from a snapshot. A review would record its fails out of turn. */
  public void restoreBlockers(InstructionRow row) {
    row.setBlocked(Blocker.HOURS, row.phase() == Phase.CHANGING_DAY);
    row.setBlocked(Blocker.DATE, isEarly(row));
  }

  public boolean isEarly(InstructionRow row) {
    return context.nowMillis() < row.notBeforeMillis();
  }

  /**
   * Records each cut-off that it has missed, and says when it may settle now. It must be open and
   * have no lock.
   */
  public Window review(InstructionRow row) {
    if (row.dueDay() == 0) {
      if (row.failedDay() != 0 || row.earlier() != null) {
        withdrawFailIfExtended(
            row, firstNotOver(row.cutOffSecond(calendar()), context.nowMillis()));
      }
      return new Window(0, nextOpeningMillis(row), row.deadline());
    }
    int second = row.cutOffSecond(calendar());
    if (!row.isByName()) {
      // A ticket's taker may have no date of its own, or a time.
      long opensMillis = row.opensWithItsDay() ? firstOpeningMillis(row) : row.notBeforeMillis();
      return new Window(row.day(), opensMillis, cutOff(row.day(), second));
    }
    int dueDay = dueDay(row.day(), second, () -> mayBeMatched(row), context.nowMillis());
    // Days that it has left behind were judged by the calendar of their time.
    int firstDay = context.nowMillis() == row.instructedMillis() ? row.day() : row.dueDay();
    for (int day = calendar().after(Math.max(firstDay - 1, row.failedDay()), 1);
        day <= dueDay && isOver(day, second, context.nowMillis());
        day = calendar().after(day, 1)) {
      recordFail(row, day, day != row.dueDay() && isOver(day, second, row.instructedMillis()));
    }
    if (!isOver(dueDay, second, context.nowMillis())) {
      withdrawFailIfExtended(row, dueDay);
    }
    return new Window(dueDay, calendar().opensMillis(dueDay), cutOff(dueDay, second));
  }

  /** A time whose day has been closed since it was instructed waits for the next opening. */
  private long opensMillis(SettlementDate date) {
    int day = (int) date.epochDay();
    long statedMillis = calendar().opensMillis(date);
    return !date.isStated() || calendar().isOpen(day)
        ? statedMillis
        : Math.max(statedMillis, calendar().opensMillis(calendar().after(day, 1)));
  }

  /** Its date may have been closed since it was instructed. */
  private long firstOpeningMillis(InstructionRow row) {
    return calendar().opensMillis(SettlementDate.ofDay(row.day()));
  }

  /** Of one that has a day, and a deadline that either side has stated. */
  private long nextOpeningMillis(InstructionRow row) {
    long agreedMillis = row.isByName() ? opensMillis(row.jointDate()) : 0;
    long firstMillis = Math.max(firstOpeningMillis(row), agreedMillis);
    return row.keepsBusinessHours()
        ? Math.max(
            firstMillis,
            calendar().opensMillis(firstNotOver(row.cutOffSecond(calendar()), context.nowMillis())))
        : firstMillis;
  }

  /** When a cut-off that is not its deadline next stops it, or {@link Timers#NEVER}. */
  public long closesMillis(InstructionRow row) {
    if (!row.keepsBusinessHours() || row.dueDay() != 0 || row.day() == 0) {
      return Timers.NEVER;
    }
    int second = row.cutOffSecond(calendar());
    long nowMillis = context.nowMillis();
    return calendar().millisAt(firstNotOver(second, nowMillis), second) - marginMillis(nowMillis);
  }

  /** The first business day that still leaves time for an attempt. */
  private int firstNotOver(int second, long nowMillis) {
    return calendar().firstOpenAfter(nowMillis + marginMillis(nowMillis), second);
  }

  private long marginMillis(long nowMillis) {
    return nowMillis - context.headroom().expiryMillis(Scope.NETWORK, new Deadline(nowMillis));
  }

  /** The first business day from its date on that is not over, or else its last. */
  private int dueDay(int day, int second, BooleanSupplier isMatched, long nowMillis) {
    int due = Math.max(calendar().after(day - 1, 1), firstNotOver(second, nowMillis));

    return due - day <= UNMATCHED_BUSINESS_DAYS
        ? due
        : Math.min(due, lastDay(day, isMatched.getAsBoolean()));
  }

  private int lastDay(int day, boolean isMatched) {
    int last = calendar().after(day, isMatched ? MATCHED_BUSINESS_DAYS : UNMATCHED_BUSINESS_DAYS);
    // An unmatched one cannot outlast its offer.
    int bound = isMatched ? DatedRow.LAST_DAY : day + Order.Settle.MOST_DAYS_LATE;
    while (last > day && (last > bound || !calendar().isOpen(last))) {
      last--;
    }
    return last;
  }

  private boolean mayBeMatched(InstructionRow row) {
    return row.hasListing() && isBound.test(row.slot());
  }

  private Deadline cutOff(int day, int second) {
    return new Deadline(calendar().millisAt(day, second));
  }

  private boolean isOver(int day, int second, long atMillis) {
    return atMillis >= context.headroom().expiryMillis(Scope.NETWORK, cutOff(day, second));
  }

  /** For a row that an amendment is about to replace. */
  public EarlierVersions handOver(InstructionRow row) {
    if (row.dueDay() != 0) {
      review(row); // Its timer may be waiting its turn.
    }
    IntStream failed =
        row.failedDay() == 0
            ? IntStream.empty()
            : IntStream.rangeClosed(row.day(), row.failedDay());
    return EarlierVersions.upTo(row, failed.filter(calendar()::isOpen), context.nowMillis());
  }

  private void recordFail(InstructionRow row, int day, boolean cameLater) {
    EarlierVersions earlier = row.earlier();
    if (earlier != null && earlier.failedDays().contains(day)) {
      row.noteFail(day, earlier.lastCause());
      return;
    }
    row.noteFail(day, causeOf(row, cameLater));
    journal.record(lastFailOf(row).toAction());
  }

  /** It had settled by then in books that were lost, and its legs have been found only now. */
  public void withdrawFailsAfter(InstructionRow row, long settledMillis) {
    while (row.failedDay() != 0
        && !isOver(row.failedDay(), row.cutOffSecond(calendar()), settledMillis)) {
      withdrawFailIfExtended(row, row.failedDay());
    }
  }

  /** For a day that is not over. If any version has failed on it, it has since been extended. */
  private void withdrawFailIfExtended(InstructionRow row, int day) {
    EarlierVersions earlier = row.earlier();
    if (row.failedDay() != day) {
      if (earlier == null || day < row.day() || !earlier.failedDays().contains(day)) {
        return;
      }
      row.noteFail(day, earlier.lastCause());
    }
    journal.record(lastFailOf(row).withdrawal());
    if (earlier != null) {
      row.follow(earlier.without(day));
    }
    row.withdrawFail(IntStream.range(row.day(), day).filter(calendar()::isOpen).max().orElse(0));
  }

  private static Fail lastFailOf(InstructionRow row) {
    Order.Settle order = row.order();
    Division.Progress progress = row.division().progress();
    return new Fail(
        row.client(),
        row.reference().value(),
        row.failedDay(),
        row.day(),
        row.failCause(),
        order.side(),
        legIn(Tree.SECURITIES, row),
        legIn(Tree.CASH, row),
        progress == null ? 0 : progress.done().quantity(),
        String.valueOf(order.names().counterparty()),
        Subtree.around(order));
  }

  private FailCause causeOf(InstructionRow row, boolean cameLater) {
    if (cameLater) {
      return FailCause.LATE_INSTRUCTION;
    } else if (!row.isMatched()) {
      return FailCause.UNMATCHED;
    } else if (row.isHeld()) {
      return FailCause.HOLD;
    } else if (row.has(Direction.OUT) && (row.phase() == Phase.SHORT || !coversTheRest(row))) {
      return row.tree(Direction.OUT) == Tree.CASH ? FailCause.OWN_CASH : FailCause.OWN_SECURITIES;
    }
    return FailCause.OTHER_SIDE;
  }

  /** The stake of one in parts is only its next part. */
  private boolean coversTheRest(InstructionRow row) {
    ResolvedLeg stake = row.stake(book);
    return row.isInParts()
        ? stake.account(0).balance(stake.asset()) >= row.remaining(Direction.OUT)
        : stake.isCovered();
  }

  private static @Nullable Leg legIn(Tree tree, InstructionRow row) {
    return Stream.of(Direction.values())
        .filter(direction -> row.has(direction) && row.tree(direction) == tree)
        .map(direction -> new Leg(row.asset(direction), new Amount(row.remaining(direction))))
        .findAny()
        .orElse(null);
  }

  /** Null unless it follows the calendar. For a frozen row, any thread may call it. */
  public @Nullable Schedule scheduleOf(InstructionRow row) {
    return row.dueDay() == 0
        ? null
        : new Schedule(
            row.dueDay(),
            calendar().opensMillis(row.dueDay()),
            row.deadline().epochMillis(),
            row.isByName() ? lastDay(row.day(), row.isMatched()) : row.day(),
            row.failedDay(),
            row.failedDay() == 0 ? null : row.failCause());
  }

  /**
   * After a change of the calendar. One with a day reviews its hours whenever it wakes. One with a
   * time is given them here.
   */
  void wake(InstructionRow row) {
    if (row.day() != 0) {
      timers.set(row, context.nowMillis());
    } else if (row.notBeforeMillis() != 0) {
      Order.Settle order = row.order(Abridgement.BRIEF);
      long opensMillis = opensMillis(row.isByName() ? row.jointDate() : startOf(order));
      if (order.level() > 0 && opensMillis != row.notBeforeMillis()) {
        timers.set(row, Timers.NEVER);
        row.setTimes(opensMillis, row.deadline());
        timers.set(row, context.nowMillis());
      } else if (row.phase() == Phase.PAUSED) {
        timers.set(row, context.nowMillis());
      }
    }
  }
}
