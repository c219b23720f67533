package org.tidewater.simulator.oracle;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * No ticket is taken by a side whose names or day differ from those of the ticket's issuer, or that
 * cannot be told from a stranger.
 */
final class TermsJudge implements ClientHistory.Listener {
  private static final long DAY_MILLIS = 86_400_000;

  @Override
  public void telling(SimulatedParty party, Instruction told) {
    if (party.order() instanceof Order.Settle taker
        && !taker.holdsSecret()
        && !party.isByName()
        && party.counterparty().map(SimulatedParty::order).orElse(null)
            instanceof Order.Settle maker
        && (differ(maker.names().party(), taker.names().counterparty())
            || differ(maker.names().counterparty(), taker.names().party())
            || isUnnamed(maker, taker, party.ledger())
            || differ(maker.date().encodedMillis(), taker.date().encodedMillis()))) {
      throw Promise.CONTROL.broken(party + " was accepted as " + taker + " against " + maker);
    }
  }

  /** Whether the taker must be refused until it says who it is. */
  static boolean hasUnnamedTaker(Deal deal) {
    SimulatedParty taker = deal.taker();
    return !taker.isByName()
        && isUnnamed(
            (Order.Settle) deal.maker().order(), (Order.Settle) taker.order(), taker.ledger());
  }

  /** Two ledgers name each other, and the taker has no name to compare with the ticket's. */
  private static boolean isUnnamed(Order.Settle maker, Order.Settle taker, LedgerName takers) {
    return taker.names().party() == null
        && taker.names().counterparty() != null
        && taker.scope().stepsUp() != 0
        && differ(maker.names().counterparty(), new PartyName(takers.value()));
  }

  private static boolean differ(@Nullable PartyName one, @Nullable PartyName other) {
    return one != null && other != null && !one.value().equalsIgnoreCase(other.value());
  }

  private static boolean differ(long oneMillis, long otherMillis) {
    return oneMillis != 0 && otherMillis != 0 && oneMillis / DAY_MILLIS != otherMillis / DAY_MILLIS;
  }
}
