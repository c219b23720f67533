package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** The terms of an {@link Order.Settle} that a copy of it may change. */
final class SettleCopy {
  private final Order.Settle original;
  @Nullable Split securities;
  @Nullable Split cash;
  Until until;
  @Nullable Ticket ticket;
  SettlementDate date;
  boolean held;
  PartyNames names;
  int level;
  Remarks remarks;

  SettleCopy(Order.Settle original) {
    this.original = original;
    securities = original.securities();
    cash = original.cash();
    until = original.until();
    ticket = original.ticket();
    date = original.date();
    held = original.held();
    names = original.names();
    level = original.level();
    remarks = original.remarks();
  }

  Order.Settle toOrder() {
    return new Order.Settle(
        original.side(),
        securities,
        cash,
        until,
        original.scope(),
        original.priority(),
        ticket,
        date,
        held,
        names,
        level,
        remarks);
  }
}
