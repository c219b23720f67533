package org.tidewater.ledger.instruction;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.agreement.AgreementRow.Pairing;
import org.tidewater.ledger.archive.Ending;
import org.tidewater.ledger.command.AsLost;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.instruction.InstructionRow.Course;
import org.tidewater.protocol.value.Direction;

/** What clients, the archive and snapshots are told of a row. */
public final class Summaries {
  private Summaries() {}

  /** How it ends, having booked these legs, if it will book no more. */
  public static Ending ending(InstructionRow row, long expiryMillis) {
    boolean paid = row.isBooked(Direction.OUT);
    boolean received = row.isBooked(Direction.IN);
    boolean cancelling = row.course() == Course.CANCELLING;
    Status status;
    if (!paid && !received) {
      status = cancelling ? Status.CANCELLED : row.predatesLoss() ? Status.LOST : Status.EXPIRED;
    } else {
      status =
          paid == row.has(Direction.OUT) && received == row.has(Direction.IN)
              ? Status.SETTLED
              : Status.IRREGULAR;
    }
    return new Ending(
        row.reference(),
        row.details().stored(),
        row.weight(),
        row.hash(),
        row.holdsSecret(),
        row.instructedDeadlineMillis(),
        status,
        row.isCancelRequested(),
        status == Status.LOST
            ? new AsLost(row.hold().outlastsAnApproval(), row.priority(), false)
            : null,
        timeline(row, expiryMillis),
        match(row),
        row.takersDate());
  }

  public static Milestones timeline(InstructionRow row, long expiryMillis) {
    return new Milestones(
        row.firstInstructedMillis(),
        expiryMillis,
        row.fundedMillis(),
        row.attempts(),
        row.lockedMillis(),
        row.lastCutoff().epochMillis(),
        row.rungMillis());
  }

  public static @Nullable Match match(InstructionRow row) {
    if (!row.isByName()) {
      return null;
    }
    EarlierVersions earlier = row.earlier();
    boolean hasConfirmed =
        (row.wasAnsweredLate() && row.phase() == Phase.ENDING)
            || row.pairing() == Pairing.PAIRED
            || row.pairing() == Pairing.UNANSWERED;
    return new Match(
        row.isMatched() ? agreed(row) : null,
        hasConfirmed && !row.isMatched(),
        row.counterpartyCancels(),
        row.original(),
        earlier == null ? 0 : earlier.replacedMillis(),
        null);
  }

  public static Match.Agreed agreed(InstructionRow row) {
    return new Match.Agreed(row.cashUnits(), row.deadline(), row.jointDate());
  }
}
