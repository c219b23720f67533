package org.tidewater.simulator.oracle;

import java.util.HashSet;
import java.util.Set;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Status;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Violation.Promise;

/** Nothing that was held with no lock settles before its release, and nothing before its date. */
final class ControlJudge implements ClientHistory.Listener {
  private final Trust trust;
  private final Set<SimulatedParty> held = new HashSet<>();

  ControlJudge(Trust trust) {
    this.trust = trust;
  }

  @Override
  public void telling(SimulatedParty party, Instruction told) {
    // A receiver that pays nothing cannot stop a cheat's gift from settling its transfer.
    if (!(party.order() instanceof Order.Settle order)
        || !trust.protects(party.ledger())
        || (order.gives() == null && trust.mayGetGift(party))) {
      return;
    }
    if (order.held() || told.status() == Status.HELD) {
      held.add(party);
    }
    // Answers cross, so the one that says "held" may come after the outcome.
    boolean settled = told.status() == Status.SETTLED || party.isSettled();
    if (settled && held.contains(party) && !party.mayBeReleased()) {
      throw Promise.CONTROL.broken(party + " was held with no lock, and settled unreleased");
    }
    if (told.status() == Status.SETTLED && told.finishedMillis() < order.date().encodedMillis()) {
      throw Promise.CONTROL.broken(party + " settled before its date: " + told);
    }
  }
}
