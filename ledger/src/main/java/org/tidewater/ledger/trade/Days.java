package org.tidewater.ledger.trade;

import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Schedule;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.fail.Fail;
import org.tidewater.ledger.posting.Journal;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tree;

/**
 * Gives a dated instruction its hours from the calendar, and carries one by name over to the next
 * business day if it fails. It keeps its hash. Its deadline follows from its date, the calendar and
 * the clock alone, so the two sides come to the same one with no word between them.
 */
final class Days {
  private static final int UNMATCHED_BUSINESS_DAYS = 20;
  private static final int MATCHED_BUSINESS_DAYS = 60;

  /** When a row may settle. {@code dueDay} is as in {@link DatedRow}. */
  record Window(int dueDay, long opensMillis, Deadline deadline) {
    boolean isOf(PartyRow row) {
      return dueDay == row.dueDay()
          && opensMillis == row.notBeforeMillis()
          && deadline.equals(row.deadline());
    }

    void giveTo(PartyRow row) {
      row.setDays(row.day(), dueDay);
      row.setTimes(opensMillis, deadline);
    }
  }

  private final Context context;
  private final Parties parties;
  private final Journal journal;

  Days(Context context, Parties parties, Journal journal) {
    this.context = context;
    this.parties = parties;
    this.journal = journal;
    context.whenTheCalendarChanges(this::wakeAll);
  }

  /** What an earlier release took keeps the times that it had there. */
  static boolean mayConcern(Order.Settle order) {
    return order.level() > 0 && (order.byName() != null || order.settlesFrom().isStated());
  }

  private BusinessCalendar calendar() {
    return context.rulebook().calendar();
  }

  /** A date that its ticket has too was judged when that was issued. */
  boolean namesAClosedDay(Order.Settle order) {
    return order.date().isStated()
        && (order.ticket() == null
            || (order.ticket().level() > 0 && !order.ticket().date().isStated()))
        && !calendar().isOpen((int) order.date().epochDay());
  }

  /** A new order, with the times that it would start with. */
  Order.Settle timed(Order.Settle order, long nowMillis) {
    int day = dayOf(order);
    if (day == 0) {
      return order;
    }
    int dueDay = firstDueDay(order, nowMillis);
    Order.Settle opened =
        order.date().isDay() ? order.deferred(calendar().opensMillis(dueDay), order.held()) : order;
    return order.isByTheDay() ? opened.withDeadline(cutOff(dueDay, cutOffSecond(order))) : opened;
  }

  private int firstDueDay(Order.Settle order, long nowMillis) {
    return order.isRecycled()
        ? dueDay(dayOf(order), cutOffSecond(order), () -> false, nowMillis)
        : dayOf(order);
  }

  private int cutOffSecond(Order.Settle order) {
    return calendar().hours().cutOff(order.securities() != null, order.cash() != null);
  }

  private static int dayOf(Order.Settle order) {
    SettlementDate date =
        order.isByTheDay() && order.ticket() != null ? order.ticket().date() : order.date();
    return order.level() > 0 && date.isDay() ? (int) date.epochDay() : 0;
  }

  /** For a new row. */
  void begin(PartyRow row, Order.Settle order) {
    int day = dayOf(order);
    if (day != 0) {
      Order.Settle timed = timed(order, context.nowMillis());
      row.setDays(day, order.isByTheDay() ? firstDueDay(order, context.nowMillis()) : 0);
      row.setOpensWithItsDay(order.date().isDay());
      row.setTimes(timed.notBeforeMillis(), timed.deadline());
    }
  }

  /**
   * Its counterparty may have brought a date, a time, or a deadline that ends the carrying over.
   */
  void matched(PartyRow row, Match.Agreed agreed) {
    int day = agreed.date().isDay() ? (int) agreed.date().epochDay() : 0;
    // A deadline that a side states is within the horizon, and the one that stands for none is not.
    boolean statesNone =
        agreed.deadline().epochMillis()
            > context.nowMillis() + Ladder.HORIZON_MILLIS + SettlementDate.DAY_MILLIS;
    row.setDays(day, day != 0 && statesNone ? row.dueDay() : 0);
  }

  /**
   * Records each cut-off that it has missed, and says when it may settle now. It must be open and
   * have no lock.
   */
  Window review(PartyRow row) {
    if (row.dueDay() == 0) {
      return new Window(0, firstOpeningMillis(row), row.deadline());
    }
    int second = cutOffSecond(row);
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
    return new Window(dueDay, calendar().opensMillis(dueDay), cutOff(dueDay, second));
  }

  /** Its date may have been closed since it was instructed. */
  private long firstOpeningMillis(PartyRow row) {
    return calendar().opensMillis(calendar().after(row.day() - 1, 1));
  }

  /** The first business day from its date on that is not over, or else its last. */
  private int dueDay(int day, int second, BooleanSupplier isMatched, long nowMillis) {
    long marginMillis =
        nowMillis - context.headroom().expiryMillis(Scope.NETWORK, new Deadline(nowMillis));
    int due =
        Math.max(
            calendar().after(day - 1, 1),
            calendar().firstOpenAfter(nowMillis + marginMillis, second));
    return due - day <= UNMATCHED_BUSINESS_DAYS
        ? due
        : Math.min(due, lastDay(day, isMatched.getAsBoolean()));
  }

  private int lastDay(int day, boolean isMatched) {
    int last = calendar().after(day, isMatched ? MATCHED_BUSINESS_DAYS : UNMATCHED_BUSINESS_DAYS);
    while (last > day && (last > day + Order.Settle.MOST_DAYS_LATE || !calendar().isOpen(last))) {
      last--;
    }
    return last;
  }

  private boolean mayBeMatched(PartyRow row) {
    return row.hasListing() && parties.naming().matching().isBound(row.number());
  }

  private int cutOffSecond(PartyRow row) {
    boolean isTrade = row.kind() == Kind.TRADE;
    Tree tree = row.tree(row.has(Direction.OUT) ? Direction.OUT : Direction.IN);
    return calendar()
        .hours()
        .cutOff(isTrade || tree == Tree.SECURITIES, isTrade || tree == Tree.CASH);
  }

  private Deadline cutOff(int day, int second) {
    return new Deadline(calendar().millisAt(day, second));
  }

  private boolean isOver(int day, int second, long atMillis) {
    return atMillis >= context.headroom().expiryMillis(Scope.NETWORK, cutOff(day, second));
  }

  /** For a row that an amendment is about to replace. */
  EarlierVersions handOver(PartyRow row) {
    if (row.dueDay() != 0) {
      review(row); // Its timer may be waiting its turn.
    }
    IntStream failed =
        row.failedDay() == 0
            ? IntStream.empty()
            : IntStream.rangeClosed(row.day(), row.failedDay());
    return EarlierVersions.upTo(row, failed.filter(calendar()::isOpen), context.nowMillis());
  }

  private void recordFail(PartyRow row, int day, boolean cameLater) {
    EarlierVersions earlier = row.earlier();
    if (earlier != null && earlier.failedDays().contains(day)) {
      row.noteFail(day, earlier.lastCause());
      return;
    }
    Order.Settle order = row.order();

    row.noteFail(day, cameLater ? FailCause.LATE_INSTRUCTION : causeOf(row));
    journal.record(
        new Fail(
                row.client(),
                row.reference().value(),
                day,
                row.day(),
                row.failCause(),
                order.side(),
                legIn(Tree.SECURITIES, row),
                legIn(Tree.CASH, row),
                String.valueOf(order.names().counterparty()))
            .toAction());
  }

  private FailCause causeOf(PartyRow row) {
    if (!row.isMatched()) {
      return FailCause.UNMATCHED;
    } else if (row.isHeld()) {
      return FailCause.HOLD;
    } else if (row.has(Direction.OUT)
        && (row.phase() == Phase.SHORT || !row.stake(parties.book()).isCovered())) {
      return row.tree(Direction.OUT) == Tree.CASH ? FailCause.OWN_CASH : FailCause.OWN_SECURITIES;
    }
    return FailCause.OTHER_SIDE;
  }

  private static @Nullable Leg legIn(Tree tree, PartyRow row) {
    return Stream.of(Direction.values())
        .filter(direction -> row.has(direction) && row.tree(direction) == tree)
        .map(direction -> row.terms(direction).leg())
        .findAny()
        .orElse(null);
  }

  /** Null unless it follows the calendar. For a frozen row, any thread may call it. */
  @Nullable Schedule scheduleOf(PartyRow row) {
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

  private void wakeAll() {
    PartyTable table = parties.table();
    table
        .rows()
        .slots()
        .mapToObj(table::at)
        .filter(row -> row.day() != 0 && row.isOpen())
        .forEach(row -> parties.setTimer(row, context.nowMillis()));
  }
}
