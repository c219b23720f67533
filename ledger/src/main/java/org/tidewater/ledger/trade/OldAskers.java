package org.tidewater.ledger.trade;

import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;

/**
 * A party that asks as it arrives is in no list, since most are answered at once. When others lack
 * room, this finds those that still ask, so that they take turns too.
 */
record OldAskers(Context context, PartyTable table, StartGate gate, Sweep sweep) {
  void runTimers() {
    if (!sweep.isUnderWay() && gate.needsMoreAskers()) {
      sweep.start();
    }
    sweep.run(
        context.nowMillis(),
        slot -> {
          PartyRow row = table.at(slot);
          if (row.phase() == Phase.ASKING && !row.asksLate()) {
            gate.asks(row);
          }
        });
  }
}
