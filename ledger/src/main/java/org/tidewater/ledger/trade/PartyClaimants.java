package org.tidewater.ledger.trade;

import java.util.function.Consumer;
import java.util.function.Function;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.liquidity.Claimant;
import org.tidewater.ledger.liquidity.Claimants;

/** The parties as the allocator sees them. */
record PartyClaimants(Context context, PartyTable table, Function<PartyRow, Party> parties)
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
    later(slot, Party::advance);
  }

  @Override
  public void interrupt(int slot) {
    later(slot, Party::resume);
  }

  private void later(int slot, Consumer<Party> action) {
    long number = table.at(slot).number();
    context.later(() -> {
      PartyRow row = table.rows().has(slot) ? table.at(slot) : null;
      if (row != null && row.number() == number) {
        action.accept(parties.apply(row));
      }
    });
  }
}
