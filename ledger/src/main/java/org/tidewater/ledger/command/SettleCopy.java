package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** The terms of an {@link Order.Settle} that a copy of it may change. */
final class SettleCopy {
  private final Order.Settle original;
  @Nullable Split securities;
  Deadline deadline;
  @Nullable Ticket ticket;
  SettlementDate date;
  boolean held;
  PartyNames names;
  int level;
  long accruedUnits;
  boolean endsWithItsDay;

  SettleCopy(Order.Settle original) {
    this.original = original;
    securities = original.securities();
    deadline = original.deadline();
    ticket = original.ticket();
    date = original.date();
    held = original.held();
    names = original.names();
    level = original.level();
    accruedUnits = original.accruedUnits();
    endsWithItsDay = original.endsWithItsDay();
  }

  Order.Settle toOrder() {
    return new Order.Settle(
        original.side(),
        securities,
        original.cash(),
        deadline,
        original.scope(),
        original.priority(),
        ticket,
        date,
        held,
        names,
        level,
        accruedUnits,
        endsWithItsDay);
  }
}
