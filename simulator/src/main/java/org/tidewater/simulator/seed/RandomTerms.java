package org.tidewater.simulator.seed;

import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.DealSide;
import org.tidewater.simulator.client.SimulatedClients;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Dice;

/** Names for one deal in three, and now and then a taker that has a name or the day wrong. */
record RandomTerms(SimulatedClients clients, Dice dice) {
  private static final long DAY_MILLIS = 86_400_000;
  private static final String MAKER = "Maker & Co";
  private static final String TAKER = "Taker & Co";

  /**
   * Call it before the parties are instructed, and after they have their dates.
   *
   * @return a second taker, which the maker's ticket does not fit
   */
  Optional<SimulatedParty> agree(Deal deal) {
    if (!dice.percent(33)) {
      return Optional.empty();
    }
    deal.taker().name(new PartyNames(sometimes(TAKER), sometimes(MAKER)));
    if (!dice.percent(20)) {
      deal.maker().name(new PartyNames(sometimes(MAKER), sometimes(TAKER)));
      return Optional.empty();
    }
    deal.maker().name(new PartyNames(spelled(MAKER), spelled(TAKER)));
    return Optional.of(mistaken(deal));
  }

  private SimulatedParty mistaken(Deal deal) {
    Order.Settle terms = (Order.Settle) deal.taker().order();
    SimulatedParty taker =
        clients.rival(
            deal, new DealSide(deal.taker().ledger(), terms.securities(), terms.cash(), 0));
    long dateMillis = ((Order.Settle) deal.maker().order()).date().encodedMillis();
    if (dateMillis != 0) {
      taker.defer(dateMillis - 2 * DAY_MILLIS, false);
    } else if (dice.nextBoolean()) {
      taker.name(new PartyNames(spelled("Stranger"), sometimes(MAKER)));
    } else {
      taker.name(new PartyNames(sometimes(TAKER), spelled("Stranger")));
    }
    return taker;
  }

  private @Nullable PartyName sometimes(String name) {
    return dice.percent(70) ? spelled(name) : null;
  }

  private PartyName spelled(String name) {
    return new PartyName(dice.nextBoolean() ? name : name.toUpperCase(Locale.ROOT));
  }
}
