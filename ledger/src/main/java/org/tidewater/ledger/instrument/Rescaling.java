package org.tidewater.ledger.instrument;

import org.tidewater.ledger.attempt.AttemptRow.Getting;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.instruction.Blocker;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.Dues;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;

/**
 * Counts an open instruction in the decimals that its ISIN has been listed with since it came. Each
 * ledger does so when it hears. Until both sides have, their legs differ, and no root matches them.
 */
public final class Rescaling {

  private final Context context;
  private final Book book;
  private final InstructionTable table;
  private final InstructionTimers timers;
  private final Dues dues;
  private final Allocator allocator;
  private final Matching matching;
  private final Driver driver;
  private final Sweep sweep;

  public Rescaling(
      Context context,
      Book book,
      InstructionTable table,
      InstructionTimers timers,
      Dues dues,
      Allocator allocator,
      Matching matching,
      Driver driver,
      Sweep sweep) {
    this.context = context;
    this.book = book;
    this.table = table;
    this.timers = timers;
    this.dues = dues;
    this.allocator = allocator;
    this.matching = matching;
    this.driver = driver;
    this.sweep = sweep;
    context.whenInstrumentsAreListed(this::reviewAll);
  }

  private void reviewAll() {
    sweep.start();
    runTimers();
    matching.lookAgainSoon();
  }

  public void runTimers() {
    sweep.run(
        context.nowMillis(),
        slot -> {
          InstructionRow row = table.at(slot);
          if (row.isOpen() && reviewBlocker(row)) {
            timers.set(row, context.nowMillis());
          }
        });
  }

  /**
   * Sets or lifts its blocker, and returns that. A quantity that would pass 63 bits stays as it is.
   * Nobody can hold so much.
   */
  public boolean reviewBlocker(InstructionRow row) {
    int listed = context.rulebook().instruments().size();
    if (row.isScaledFor(listed)) {
      return false;
    }
    boolean awaits =
        (isListedOtherwise(row, Direction.OUT) || isListedOtherwise(row, Direction.IN))
            && !asListed(row).equals(row.order());
    row.setBlocked(Blocker.INSTRUMENT, awaits);
    if (!awaits) {
      row.noteScaledFor(listed);
    }
    return awaits;
  }

  private boolean isListedOtherwise(InstructionRow row, Direction direction) {
    return row.has(direction) && !asListed(row.asset(direction)).equals(row.asset(direction));
  }

  private Asset asListed(Asset asset) {
    return context.rulebook().instruments().resolve(asset);
  }

  private Order.Settle asListed(InstructionRow row) {
    return row.order().rescaled(this::asListed);
  }

  /** For one that is open and has no lock. An EXPECT bears the old leg, so that ends first. */
  public void advance(InstructionRow row) {
    if (row.getting() == Getting.EXPECTING) {
      driver.withdraw(row);
      return;
    }
    allocator.leave(row);
    dues.restate(row, () -> row.restate(asListed(row), book));
    row.setBlocked(Blocker.INSTRUMENT, false);
    if (row.isGuessing()) {
      row.guessUntil(0); // A rebuilt ledger would look for the guess of the new terms.
    }
  }
}
