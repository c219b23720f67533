package org.tidewater.simulator.seed;

import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.world.Dice;

/**
 * A whole ledger or link is out for no longer than the ladder allows, among trades whose cut-offs
 * leave no more than one descent. For runs that demand deadlines, since it excuses none.
 */
final class BriefOutage {
  private static final int TRADES = 20;
  private static final int BUSY_MILLIS = 400;

  private BriefOutage() {}

  static void stage(Simulation simulation, ClientTraffic traffic, Dice dice) {
    Ladder ladder = simulation.cluster().layout().ladder();
    int mostMillis = (int) (ladder.allowanceMillis() - ladder.skewMillis());
    LedgerName ledger = dice.pick(simulation.cluster().topology().names());
    FaultDraws draws = new FaultDraws(simulation, dice);
    for (int left = TRADES; left > 0; left--) {
      traffic.hurryAt(dice.nextInt(BUSY_MILLIS));
    }
    simulation.runFor(dice.nextInt(BUSY_MILLIS));
    Fault outage = draws.outage(ledger);
    simulation.runFor(dice.nextBoolean() ? mostMillis : dice.between(1, mostMillis));
    outage.heal();
    simulation.heal();
  }
}
