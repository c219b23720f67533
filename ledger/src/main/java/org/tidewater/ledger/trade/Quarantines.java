package org.tidewater.ledger.trade;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.matching.LostMatches;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.suspense.DoubtfulMoves;
import org.tidewater.protocol.value.HashLock;

/**
 * Begins every instruction's {@link Quarantine} after a loss, and ends it on an operator's word. A
 * sweep ends it, and also holds the look-alikes of what an operator has allocated.
 */
public final class Quarantines {
  /**
   * @param lastNumber of the youngest party whose quarantine the sweep is to end, or 0
   */
  private record Lifting(long lastNumber, boolean protectsMoves) {
    static final Lifting NONE = new Lifting(0, false);
  }

  private final Context context;
  private final Parties parties;
  private final LostWork lostWork;
  private final Rivals rivals;
  private final DoubtfulMoves moves;
  private final Sweep sweep;

  private Lifting lifting = Lifting.NONE;

  /** The allocations with which the sweep has yet to compare every party. */
  private final Set<HashLock> allocated = new TreeSet<>();

  Quarantines(
      Context context, Parties parties, LostWork lostWork, Rivals rivals, DoubtfulMoves moves) {
    this.moves = moves;
    this.rivals = rivals;
    this.sweep = parties.newSweep();
    this.context = context;
    this.parties = parties;
    this.lostWork = lostWork;
  }

  /** Offers are taken back too, since a cancel that follows a match needs the counterparty. */
  public void impose() {
    lifting = Lifting.NONE;
    for (PartyRow row : parties.oldestFirst()) {
      if (!row.isFinished() && row.quarantine() != Quarantine.RULED_OUT) {
        row.become(Quarantine.IN_FORCE);
        moves.note(row.order());
        if (row.hasListing() && !parties.naming().matching().isBound(row.number())) {
          if (lostWork.isRebuilding()) {
            parties.naming().matching().lostMatches().forgetOffer(row.number());
          }
          parties.naming().enterAgain(row);
        }
      }
    }
  }

  /** By clearing the alarms an operator says that the desks have sent everything again. */
  Result clearAlarms(Revision seen) {
    Revision before = context.alarmRevision();
    boolean wasInQuarantine = context.isInQuarantine();
    Result result = context.clearAlarms(seen);
    if (!context.alarmRevision().equals(before)) {
      lifting =
          new Lifting(parties.arrivals().lastNumber(), wasInQuarantine || lifting.protectsMoves());
      sweep.start();
      runTimers();
    }
    if (wasInQuarantine && !context.isInQuarantine()) {
      moves.endQuarantine();
      context.aftermath().newRules().clear();
    }
    return result;
  }

  /** An operator has booked these legs, so their debit no longer stops a copy that was released. */
  public void holdLookAlikes(HashLock hash) {
    allocated.add(hash);
    sweep.start();
    runTimers();
  }

  /** A party asks this before it does anything, so the hold acts at once. Says if it placed one. */
  boolean holdIfLookAlike(PartyRow row) {
    boolean isOwed =
        !allocated.isEmpty()
            && !row.isFinished()
            && !row.hold().warns()
            && lostWork.isLookAlike(row, allocated::contains);
    if (isOwed) {
      row.setHold(row.hold().asLookAlike());
    }
    return isOwed;
  }

  void runTimers() {
    if (sweep.isUnderWay()) {
      List<PartyRow> rows = new ArrayList<>();
      sweep.run(context.nowMillis(), slot -> rows.add(parties.table().at(slot)));
      visit(rows);
    }
    if (!sweep.isUnderWay()) {
      lifting = Lifting.NONE;
      allocated.clear();
    }
  }

  /** None goes on before all are changed, since one can wake another. */
  private void visit(List<PartyRow> rows) {
    List<PartyRow> lifted =
        rows.stream()
            .filter(row ->
                row.quarantine() == Quarantine.IN_FORCE && row.number() <= lifting.lastNumber())
            .toList();
    if (!lifted.isEmpty()) {
      lift(lifted);
    }
    parties.holdAll(
        Stream.concat(lifted.stream(), rows.stream().filter(this::holdIfLookAlike)),
        (hold, _) -> hold);
  }

  public Section section() {
    return Section.flat(
        "quarantine-sweep",
        out ->
            out.writeLong(lifting.lastNumber())
                .writeBoolean(lifting.protectsMoves())
                .writeList(allocated, HashLock::write),
        in -> {
          lifting = new Lifting(in.readLong(), in.readBoolean());
          allocated.addAll(in.readList(HashLock::read));
        });
  }

  /** Legs or a match end a doubt. Otherwise a new hold sees that no earlier release does. */
  private void reviewDoubt(PartyRow row) {
    if (!row.isInDoubt()) {
      return;
    }
    boolean hasEvidence =
        lostWork.isHalfFound(row)
            || row.isMatched()
            || parties.naming().lostMatchOf(row) == LostMatches.Word.MATCHED;
    if (!hasEvidence) {
      HoldState hold = row.hold();
      // The hold of a loss may stand for a desk's, so one that nobody has released stays too.
      row.setHold(hold.isHeld() ? hold.heldBy(Subtree.WHOLE) : hold.doubtedBy(Subtree.WHOLE));
      return;
    } else if (row.hasCancelInDoubt()) {
      row.become(PartyRow.Course.CANCELLING);
    }
    row.setDoubts(false, false);
  }

  private void lift(List<PartyRow> rows) {
    Predicate<Order.Settle> competesWithAMove =
        DoubtfulMoves.competingWith(
            parties
                .oversight()
                .proposals()
                .waiting("", context.nowMillis())
                .filter(one -> lifting.protectsMoves() && one.request() instanceof Command.Instruct)
                .map(one -> ((Command.Instruct) one.request()).order()));
    for (PartyRow row : rows) {
      reviewDoubt(row);
      if (lostWork.isHalfFound(row) && !row.hold().isHeld()) {
        row.setHold(row.hold().heldBy(Subtree.WHOLE));
      } else if (lostWork.mayBeAnUnmarkedCopy(row, _ -> true)
          || parties.naming().acceptsNothing(row)) {
        row.setHold(row.hold().asLookAlike());
      } else if (!row.hold().isHeld() && competesWithAMove.test(row.order())) {
        row.setHold(row.hold().doubtedBy(Subtree.WHOLE));
      }
      row.become(Quarantine.NONE);
      boolean hadBeenRefused = rivals.hadBeenRefused(row);
      if (hadBeenRefused) {
        row.become(PartyRow.Course.CANCELLING);
      }
      if (hadBeenRefused || (lostWork.isHalfFound(row) && rivals.wasNeverReleased(row))) {
        // An earlier entry may have found its rival contested.
        parties.table().players(row.hash(), row.holdsSecret()).stream()
            .filter(rival -> rival.quarantine() == Quarantine.CONTESTED)
            .forEach(rival -> parties.setTimer(rival, context.nowMillis()));
        rivals.ruleOut(row);
      }
    }
  }
}
