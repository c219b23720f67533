package org.tidewater.simulator.seed;

import java.util.List;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedClients;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Dice;

/**
 * Holds, releases, priorities, settlement dates and pause policies, drawn for one deal in three.
 */
record RandomControls(Simulation simulation, Dice dice) {
  /**
   * Call it before the parties are instructed.
   *
   * @param bothMillis when the later party instructs
   * @return when nothing stands in the deal's way any more, or never
   */
  int meddle(Deal deal, int bothMillis) {
    SimulatedParty party = dice.nextBoolean() ? deal.maker() : deal.taker();
    int midFlightMillis = bothMillis + (int) dice.anyScale(1, 200) - 20;
    int laterMillis = midFlightMillis + (int) dice.anyScale(1, 4_000);
    SimulatedClients clients = simulation.clients();
    return switch (dice.nextInt(16)) {
      case 0 -> {
        party.defer(simulation.deadlineIn(laterMillis).epochMillis(), false);
        yield laterMillis;
      }
      case 1 -> {
        party.defer(0, true);
        simulation.after(laterMillis, () -> clients.release(party));
        yield laterMillis;
      }
      case 2 -> {
        simulation.after(midFlightMillis, () -> clients.hold(party));
        if (dice.percent(70)) {
          simulation.after(laterMillis, () -> clients.release(party));
        }
        yield Integer.MAX_VALUE; // A late copy of the hold may follow the release.
      }
      case 3 -> {
        int priority = dice.between(0, Order.Settle.MAX_PRIORITY);
        simulation.after(
            dice.nextBoolean() ? midFlightMillis : laterMillis,
            () -> clients.prioritise(party, priority));
        yield bothMillis;
      }
      case 4 -> {
        List<PausePolicy> policies = List.of(PausePolicy.values());
        PausePolicy policy = policies.get(Math.floorMod(laterMillis, policies.size()));
        Command.SetPause change = new Command.SetPause(Subtree.WHOLE, policy, Revision.ANY);
        simulation.after(
            midFlightMillis, () -> clients.submit(party.ledger(), List.of(change), _ -> {}));
        yield bothMillis;
      }
      default -> bothMillis;
    };
  }
}
