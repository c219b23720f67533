package org.tidewater.ledger.funding;

import java.util.function.BiConsumer;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.liquidity.Claimant;
import org.tidewater.ledger.liquidity.Claimants;

/** The parties as the allocator sees them. */
public record InstructionClaimants(Context context, InstructionTable table, Driver driver)
    implements Claimants {
  @Override
  public Claimant at(int slot) {
    return table.at(slot);
  }

  @Override
  public int workOf(int slot) {
    return table.workOf(table.at(slot));
  }

  @Override
  public void wake(int slot) {
    later(slot, Driver::advance);
  }

  @Override
  public void interrupt(int slot) {
    later(slot, Driver::resume);
  }

  private void later(int slot, BiConsumer<Driver, InstructionRow> action) {
    long number = table.at(slot).number();
    context.later(() -> {
      InstructionRow row = table.rows().has(slot) ? table.at(slot) : null;
      if (row != null && row.number() == number) {
        action.accept(driver, row);
      }
    });
  }
}
