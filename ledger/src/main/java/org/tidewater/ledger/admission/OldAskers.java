package org.tidewater.ledger.admission;

import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.Phase;

/**
 * A party that asks as it arrives is in no list, since most are answered at once. When others lack
 * room, this finds those that still ask, so that they take turns too.
 */
public record OldAskers(Context context, InstructionTable table, StartGate gate, Sweep sweep) {
  public void runTimers() {
    if (!sweep.isUnderWay() && gate.needsMoreAskers()) {
      sweep.start();
    }
    sweep.run(
        context.nowMillis(),
        slot -> {
          InstructionRow row = table.at(slot);
          if (row.phase() == Phase.ASKING && !row.asksLate()) {
            gate.asks(row);
          }
        });
  }
}
