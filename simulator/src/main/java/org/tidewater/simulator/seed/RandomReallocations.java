package org.tidewater.simulator.seed;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;

/** Parties change their own accounts: before the other comes, as they lock, and while they wait. */
record RandomReallocations(Simulation simulation, FundedAccounts holders, Dice dice) {
  /**
   * @param bothMillis when the later party instructs
   * @param staysFunded whether the deal may be sure to settle
   */
  void meddle(Deal deal, int bothMillis, boolean staysFunded) {
    if (!dice.percent(Draw.REALLOCATIONS, 15)) {
      return;
    }
    SimulatedParty party = dice.nextBoolean() ? deal.maker() : deal.taker();
    Order.Settle terms = (Order.Settle) party.order();
    long millis = bothMillis - 100L;
    for (int number = 1, last = dice.between(1, 3); number <= last; number++) {
      boolean isRich = staysFunded || dice.nextBoolean();
      Split securities = splitAnew(party, terms.securities(), isRich);
      Split cash = splitAnew(party, terms.cash(), isRich);
      int version = number;
      millis += dice.anyScale(1, 2_000);
      simulation.after(
          Math.max(0, millis),
          () -> simulation.clients().reallocate(party, version, securities, cash));
    }
  }

  private @Nullable Split splitAnew(SimulatedParty party, @Nullable Split old, boolean isRich) {
    return old == null ? null : holders.split(party.ledger(), old.leg(), isRich, dice);
  }
}
