package org.tidewater.ledger.instruction;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.agreement.AgreementRow.Pairing;
import org.tidewater.ledger.archive.Ending;
import org.tidewater.ledger.command.AsLost;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Struck;
import org.tidewater.ledger.instruction.InstructionRow.Course;

/** What clients, the archive and snapshots are told of a row. */
public final class Summaries {
  private Summaries() {}

  /** How it ends, having booked these legs, if it will book no more. */
  public static Ending ending(InstructionRow row, long expiryMillis) {
    Status status = status(row);
    Status rest = status == Status.PARTLY_SETTLED ? unsettled(row) : null;
    return new Ending(
        row.reference(),
        row.details().stored(),
        row.weight(),
        row.hash(),
        row.holdsSecret(),
        row.instructedDeadlineMillis(),
        status,
        row.isCancelRequested(),
        status == Status.LOST || rest == Status.LOST
            ? new AsLost(row.hold().outlastsAnApproval(), row.priority(), false)
            : null,
        timeline(row, expiryMillis),
        match(row, rest),
        row.takersDate());
  }

  private static Status status(InstructionRow row) {
    if (row.hasBookedALeg()) {
      return row.lacksALeg() ? Status.IRREGULAR : Status.SETTLED;
    }
    Division.Progress progress = row.division().progress();
    return progress != null && progress.number() > 0 ? Status.PARTLY_SETTLED : unsettled(row);
  }

  private static Status unsettled(InstructionRow row) {
    return row.course() == Course.CANCELLING
        ? Status.CANCELLED
        : row.predatesLoss() ? Status.LOST : Status.EXPIRED;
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
    return match(row, null);
  }

  private static @Nullable Match match(InstructionRow row, @Nullable Status rest) {
    if (!row.isByName()) {
      return null;
    }
    EarlierVersions earlier = row.earlier();
    Division.Progress progress = row.progress();
    boolean hasConfirmed =
        (row.wasAnsweredLate() && row.phase() == Phase.ENDING)
            || row.pairing() == Pairing.PAIRED
            || row.pairing() == Pairing.UNANSWERED;
    return new Match(
        row.isMatched() ? asKnown(agreed(row), progress) : null,
        hasConfirmed && !row.isMatched(),
        row.counterpartyCancels(),
        row.original(),
        earlier == null ? 0 : earlier.replacedMillis(),
        progress == null ? null : progress.done().ending(rest),
        struck(row));
  }

  private static Struck struck(InstructionRow row) {
    if (!row.isMatched()) {
      return Struck.UNKNOWN;
    }
    return row.isGuessing() || row.pairing() == Pairing.WAITING ? Struck.BY_GUESS : row.struck();
  }

  private static Match.Agreed asKnown(Match.Agreed agreed, Division.@Nullable Progress progress) {
    return progress == null || progress.knowsAmount()
        ? agreed
        : new Match.Agreed(0, agreed.deadline(), agreed.date());
  }

  public static Match.Agreed agreed(InstructionRow row) {
    Division.Progress progress = row.progress();
    return new Match.Agreed(
        progress == null ? row.cashUnits() : progress.cashUnits(), row.deadline(), row.jointDate());
  }
}
