package org.tidewater.ledger.intake;

import java.util.stream.Stream;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Ticket;

/** Whom a ticket names. With a card, a BIC, an LEI and a ledger's name all mean one party. */
record TicketNames(PartyName ledger, Naming naming) {
  /** A sale or a receipt as its ticket is to name the two sides. */
  Order.Settle resolve(Order.Settle order) {
    Counterparty other =
        order.holdsSecret() && order.byName() == null ? naming.counterpartyOf(order) : null;
    return other == null
        ? order
        : other
            .ledger()
            .filter(theirs -> !theirs.equals(order.names().counterparty()))
            .map(theirs ->
                order.named(order.names().between(new PartyNames.Ledgers(ledger, theirs))))
            .orElse(order);
  }

  boolean namesRevoked(Order.Settle order) {
    Counterparty other = naming.counterpartyOf(order);
    return other != null && other.isRevoked();
  }

  boolean isFromCounterparty(Order.Settle order, Ticket ticket) {
    PartyName given = order.names().counterparty();
    if (given == null || mayName(ticket.issuer(), given, ticket)) {
      return true;
    }
    Counterparty other = naming.counterpartyOf(order);
    return (other != null ? Stream.of(other) : naming.counterpartiesAt(given))
        .flatMap(one -> Stream.concat(one.names().stream(), one.ledger().stream()))
        .anyMatch(name -> mayName(ticket.issuer(), name, ticket));
  }

  /** Where two ledgers name each other, the name in the ticket must be compared with something. */
  boolean canTellWhoseItIs(Order.Settle order, Ticket ticket) {
    return order.names().counterparty() == null
        || order.names().party() != null
        || order.scope().stepsUp() == 0
        || mayName(ticket.taker(), ledger, ticket);
  }

  /**
   * A side goes by its ledger's name too. One with no name of its own, and no card to go by, is not
   * checked.
   */
  boolean isForThisSide(Order.Settle order, Ticket ticket) {
    PartyName given = order.names().party();
    return (given == null
            ? naming.counterpartyOf(order) == null
            : mayName(ticket.taker(), given, ticket))
        || mayName(ticket.taker(), ledger, ticket);
  }

  private static boolean mayName(int digest, PartyName name, Ticket ticket) {
    return Ticket.mayBeSame(digest, name.digest(ticket.hash()));
  }
}
