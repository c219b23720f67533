package org.tidewater.ledger.trade;

import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;

/**
 * Counts an open instruction in the decimals that its ISIN has been listed with since it came. Each
 * ledger does so when it hears. Until both sides have, their legs differ, and no root matches them.
 */
final class Rescaling {
  private final Context context;
  private final Parties parties;

  private final Sweep sweep;

  Rescaling(Context context, Parties parties, Sweep sweep) {
    this.sweep = sweep;
    this.context = context;
    this.parties = parties;
    context.whenInstrumentsAreListed(this::reviewAll);
  }

  private void reviewAll() {
    sweep.start();
    runTimers();
    parties.naming().matching().lookAgainSoon();
  }

  void runTimers() {
    sweep.run(
        context.nowMillis(),
        slot -> {
          PartyRow row = parties.table().at(slot);
          if (row.isOpen() && isAwaitedBy(row)) {
            parties.setTimer(row, context.nowMillis());
          }
        });
  }

  /** A quantity that would pass 63 bits stays as it is. Nobody can hold so much. */
  boolean isAwaitedBy(PartyRow row) {
    int listed = context.rulebook().instruments().size();
    if (row.isScaledFor(listed)) {
      return false;
    }
    boolean awaits =
        (isListedOtherwise(row, Direction.OUT) || isListedOtherwise(row, Direction.IN))
            && !asListed(row).equals(row.order());
    if (!awaits) {
      row.noteScaledFor(listed);
    }
    return awaits;
  }

  private boolean isListedOtherwise(PartyRow row, Direction direction) {
    return row.has(direction) && !asListed(row.asset(direction)).equals(row.asset(direction));
  }

  private Asset asListed(Asset asset) {
    return context.rulebook().instruments().resolve(asset);
  }

  private Order.Settle asListed(PartyRow row) {
    return row.order().rescaled(this::asListed);
  }

  /** For one that is open and has no lock. An EXPECT bears the old leg, so that ends first. */
  void advance(PartyRow row) {
    if (row.getting() == PartyRow.Getting.EXPECTING) {
      parties.party(row).withdraw();
      return;
    }
    parties.allocator().leave(row);
    parties.restate(row, () -> row.rescale(asListed(row), parties.book()));
    if (row.isGuessing()) {
      row.guessUntil(0); // A rebuilt ledger would look for the guess of the new terms.
    }
  }
}
