package org.tidewater.simulator.oracle;

import org.tidewater.ledger.command.Instruction;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Promise 5, on look-ups and listings. Once a party knows that a trade has settled, the other is
 * shown it as settled, or as overdue with a leg to come, and never as locked.
 */
final class LookUpJudge implements ClientHistory.Listener {
  private final Trust trust;

  LookUpJudge(Trust trust) {
    this.trust = trust;
  }

  @Override
  public void shown(
      SimulatedParty party, Instruction instruction, long beganMicros, long shownMillis) {
    if (instruction.status().isFinal() || !trust.isBeyondCheaters(party)) {
      return;
    }
    SimulatedParty other = party.counterparty().orElse(party);
    if (knewSettled(party, beganMicros)
        || (knewSettled(other, beganMicros)
            && !(instruction.isDecided() && instruction.isOverdue(shownMillis)))) {
      throw Promise.FRESH_READS.broken(
          party + " was shown as " + instruction.status() + " after it had settled");
    }
  }

  private static boolean knewSettled(SimulatedParty party, long micros) {
    return party.isSettled() && party.toldMicros() < micros;
  }
}
