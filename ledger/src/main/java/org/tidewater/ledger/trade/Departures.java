package org.tidewater.ledger.trade;

import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.Ending;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Direction;

/** Records a party's outcome, and then frees its row. */
record Departures(
    Context context, Parties parties, PartyTable table, Wakeups wakeups, Archive archive) {
  void finish(PartyRow row, Ending ending) {
    if (parties.oversight().proposals().stopAny()) {
      parties.oversight().ended(row.client(), row.reference());
    }
    retire(row, ending.status() == Status.SETTLED);
    if ((ending.status() == Status.CANCELLED || ending.status() == Status.LOST)
        && !row.isShadowed()) {
      passTicketOn(row);
    }
    archive.add(
        row.client(),
        ending,
        row.has(Direction.OUT) ? row.stake(Direction.OUT, parties.book()) : null,
        row.has(Direction.IN) ? row.stake(Direction.IN, parties.book()) : null);
  }

  /** Its reference no longer finds it, though its last record may be open still. */
  void retire(PartyRow row, boolean settled) {
    parties.dues().finished(row);
    row.become(PartyRow.Course.FINISHED);
    table.finish(row);
    parties.gate().ended(row, settled);
    if (row.predatesLoss()) {
      parties.lostWork().remove(row);
    }
    if (row.hasListing()) {
      if (!settled) {
        parties.naming().matching().endsUnsettled(row.number());
      }
      parties.naming().matching().close(row.number());
    }
    if (settled && row.isGuessing()) {
      parties.naming().guesses().settled(row);
    }
  }

  /**
   * A ticket whose instruction is cancelled or lost may be used again, so it passes to the next in
   * line.
   */
  private void passTicketOn(PartyRow row) {
    PartyRow next = table.firstPlayer(row.hash(), row.holdsSecret(), _ -> true);
    if (next != null) {
      next.setShadowed(false);
      long number = table.enrol(next);
      context.later(() -> advance(number));
    }
  }

  private void advance(long number) {
    PartyRow row = table.find(number);
    if (row != null) {
      parties.party(row).advance();
    }
  }

  void forget(PartyRow row) {
    parties.footprint().remove(row);
    wakeups.remove(row);
    table.remove(row);
  }
}
