package org.tidewater.ledger.trade;

import java.util.function.LongConsumer;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.liquidity.Instructions;
import org.tidewater.ledger.liquidity.Strength;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** Answers the waiting room from the parties' rows. */
final class EnrolledParties implements Instructions {
  private final Context context;
  private final PartyTable table;
  private final Book book;
  private final StallWatch stalls;
  private final LongConsumer advance;

  EnrolledParties(
      Context context, PartyTable table, Book book, StallWatch stalls, LongConsumer advance) {
    this.context = context;
    this.table = table;
    this.book = book;
    this.stalls = stalls;
    this.advance = advance;
  }

  @Override
  public Leg leg(long number) {
    return table.get(number).terms(Direction.OUT).leg();
  }

  @Override
  public Deadline deadline(long number) {
    return table.get(number).deadline();
  }

  @Override
  public long dueMillis(long number) {
    return table.get(number).dueMillis();
  }

  @Override
  public Scope scope(long number) {
    return table.get(number).scope();
  }

  @Override
  public ResolvedLeg stake(long number) {
    return table.get(number).stake(Direction.OUT, book);
  }

  @Override
  public int priority(long number) {
    return table.get(number).priority();
  }

  @Override
  public int weight(long number) {
    return table.workOf(table.get(number));
  }

  @Override
  public long renewLien(long number) {
    return stalls.renewalMillis(table.get(number));
  }

  @Override
  public Strength heeds(long number) {
    PartyRow row = table.get(number);
    if (mayAskAhead(row)) {
      return Strength.FIRM;
    }
    return context.nowMillis() < row.passMillis() ? Strength.ASKING : Strength.SOFT;
  }

  /** To ask locks nothing. If all who have liens ask at once, their waits do not add up. */
  private static boolean mayAskAhead(PartyRow row) {
    return row.priority() > 0
        && row.has(Direction.IN)
        && row.getting() == PartyRow.Getting.OPEN
        && !row.isAwaited();
  }

  @Override
  public void givePass(long number, long untilMillis) {
    table.get(number).setPass(untilMillis);
  }

  @Override
  public boolean seemsAbsent(long number) {
    return StallWatch.seemsAbsent(table.get(number));
  }

  @Override
  public boolean hasYetToLock(long number, long sinceMillis) {
    PartyRow row = table.find(number);
    return row != null && row.isWilling() && row.lockedMillis() < sinceMillis;
  }

  @Override
  public void funded(long number) {
    table.get(number).noteFunded(context.nowMillis());
  }

  @Override
  public void wake(long number) {
    advance.accept(number);
  }
}
