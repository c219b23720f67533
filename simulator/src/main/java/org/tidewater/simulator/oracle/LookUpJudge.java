package org.tidewater.simulator.oracle;

import org.tidewater.ledger.command.Instruction;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Promise 5, on look-ups and listings: none shows a trade as undecided once a party knows better.
 */
final class LookUpJudge implements ClientHistory.Listener {
  private final Trust trust;

  LookUpJudge(Trust trust) {
    this.trust = trust;
  }

  @Override
  public void shown(SimulatedParty party, Instruction instruction, long beganMicros) {
    if (instruction.status().isFinal() || !trust.isBeyondCheaters(party)) {
      return;
    }
    SimulatedParty other = party.counterparty().orElse(party);
    if (knewSettled(party, beganMicros)
        || (knewSettled(other, beganMicros) && !instruction.isDecided())) {
      throw Promise.FRESH_READS.broken(
          party + " was shown as " + instruction.status() + " after it had settled");
    }
  }

  private static boolean knewSettled(SimulatedParty party, long micros) {
    return party.isSettled() && party.toldMicros() < micros;
  }
}
