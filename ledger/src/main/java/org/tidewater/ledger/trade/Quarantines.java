package org.tidewater.ledger.trade;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.oversight.Proposals;
import org.tidewater.ledger.suspense.DoubtfulMoves;

/**
 * Begins every instruction's {@link Quarantine} after a loss, and ends it on an operator's word.
 */
public final class Quarantines {
  private final Context context;
  private final Parties parties;
  private final LostWork lostWork;
  private final Rivals rivals;
  private final DoubtfulMoves moves;

  Quarantines(
      Context context, Parties parties, LostWork lostWork, Rivals rivals, DoubtfulMoves moves) {
    this.moves = moves;
    this.rivals = rivals;
    this.context = context;
    this.parties = parties;
    this.lostWork = lostWork;
  }

  /** Offers are taken back too, since a cancel that follows a match needs the counterparty. */
  public void impose() {
    for (PartyRow row : parties.oldestFirst()) {
      if (!row.isFinished() && row.quarantine() != Quarantine.RULED_OUT) {
        row.become(Quarantine.IN_FORCE);
        moves.note(row.order());
        if (row.hasListing() && !parties.naming().matching().isBound(row.number())) {
          if (lostWork.isRebuilding()) {
            parties.naming().matching().forgetOffer(row.number());
          }
          parties.naming().enterAgain(row);
        }
      }
    }
  }

  /** By clearing the alarms an operator says that the desks have sent everything again. */
  Result clearAlarms(Revision seen, Proposals proposals) {
    Revision before = context.alarmRevision();
    boolean wasInQuarantine = context.isInQuarantine();
    Result result = context.clearAlarms(seen);
    if (!context.alarmRevision().equals(before)) {
      lift(
          DoubtfulMoves.competingWith(
              proposals
                  .waiting("", context.nowMillis())
                  .filter(one -> wasInQuarantine && one.request() instanceof Command.Instruct)
                  .map(one -> ((Command.Instruct) one.request()).order())));
    }
    if (wasInQuarantine && !context.isInQuarantine()) {
      moves.endQuarantine();
    }
    return result;
  }

  private void lift(Predicate<Order.Settle> competesWithAMove) {
    List<PartyRow> rows =
        PartyTable.oldestFirst(
            parties.table().rows(), row -> row.quarantine() == Quarantine.IN_FORCE);
    Set<Long> lifted = new TreeSet<>();
    for (PartyRow row : rows) {
      if (lostWork.isHalfFound(row) && !row.hold().isHeld()) {
        row.setHold(row.hold().heldBy(Subtree.WHOLE));
      } else if (lostWork.mayBeAnUnmarkedCopy(row)) {
        row.setHold(row.hold().asLookAlike());
      } else if (!row.hold().isHeld() && competesWithAMove.test(row.order())) {
        row.setHold(row.hold().doubtedBy(Subtree.WHOLE));
      }
      row.become(Quarantine.NONE);
      if (lostWork.isHalfFound(row) && rivals.wasNeverReleased(row)) {
        rivals.ruleOut(row);
      }
      lifted.add(row.number());
    }
    parties.holdAll(row -> lifted.contains(row.number()), (hold, _) -> hold);
  }
}
