package org.tidewater.ledger.trade;

import java.util.function.LongConsumer;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.liquidity.Instructions;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** Answers the waiting room from the parties' rows. */
final class EnrolledParties implements Instructions {
  private final PartyTable table;
  private final Book book;
  private final StallWatch stalls;
  private final LongConsumer advance;

  EnrolledParties(PartyTable table, Book book, StallWatch stalls, LongConsumer advance) {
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
  public boolean isPatient(long number) {
    return StallWatch.isPatientPayer(table.get(number));
  }

  @Override
  public void wake(long number) {
    advance.accept(number);
  }
}
