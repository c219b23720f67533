package org.tidewater.simulator.oracle;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Violation.Promise;

/** No ticket is taken by a side whose names or day differ from those of the ticket's issuer. */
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
            || differ(maker.notBeforeMillis(), taker.notBeforeMillis()))) {
      throw Promise.CONTROL.broken(party + " was accepted as " + taker + " against " + maker);
    }
  }

  private static boolean differ(@Nullable PartyName one, @Nullable PartyName other) {
    return one != null && other != null && !one.value().equalsIgnoreCase(other.value());
  }

  private static boolean differ(long oneMillis, long otherMillis) {
    return oneMillis != 0 && otherMillis != 0 && oneMillis / DAY_MILLIS != otherMillis / DAY_MILLIS;
  }
}
