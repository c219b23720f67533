package org.tidewater.server.translate;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Matching;
import org.tidewater.api.json.NearMiss;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.SettlementDate;

/** Allegements, and how far an instruction by name has come, as the API shows them. */
public final class MatchViews {
  private MatchViews() {}

  public static long allegementId(String text) {
    if (!text.matches("[1-9][0-9]{0,17}")) {
      throw new IllegalArgumentException("must be the id of a listed allegement");
    }
    return Long.parseLong(text);
  }

  /** {@code found} has one more than the limit if another page follows. */
  public static Allegement.Page page(
      List<org.tidewater.ledger.command.Allegement> found, int limit) {
    boolean more = found.size() > limit;
    return new Allegement.Page(
        new ConvertedList<>(more ? found.subList(0, limit) : found, MatchViews::allegement),
        more ? Long.toString(found.get(limit - 1).id()) : null);
  }

  static Allegement allegement(org.tidewater.ledger.command.Allegement theirs) {
    MatchTerms terms = theirs.terms();
    Deadline deadline = terms.statedDeadline();
    return new Allegement(
        Long.toString(theirs.id()),
        theirs.counterparty().value(),
        terms.side() == Side.DELIVER
            ? InstructionRequest.Side.RECEIVE
            : InstructionRequest.Side.DELIVER,
        code(terms.securities()),
        units(terms.securities()),
        units(terms.cash()),
        code(terms.cash()),
        tradeDate(terms.tradeDay()),
        InstructionViews.date(terms.date()),
        deadline == null ? null : Deadlines.format(deadline, terms.date()),
        terms.commonId() != CommonId.NONE,
        Instant.ofEpochMilli(theirs.receivedMillis()),
        theirs.resemblesOwn());
  }

  /** While it is open, one that awaits the last answer is only not yet matched. */
  static @Nullable Matching matching(@Nullable Match match, Status status) {
    if (match == null) {
      return null;
    } else if (match.isMatched()) {
      return Matching.MATCHED;
    }
    return match.isUnconfirmed() && status.isFinal() ? Matching.UNCONFIRMED : Matching.UNMATCHED;
  }

  static @Nullable String matchedAmount(Instruction instruction) {
    Match.Agreed agreed = agreed(instruction);
    return agreed != null
            && agreed.hasAmount()
            && instruction.order() instanceof Order.Settle order
            && order.cash() != null
        ? Decimals.format(order.cash().asset(), agreed.cashUnits())
        : null;
  }

  /** The later of its own settlement date and the other side's, as far as it knows that. */
  static SettlementDate settlesFrom(Instruction instruction) {
    Match.Agreed agreed = agreed(instruction);
    if (agreed != null) {
      return agreed.date();
    }
    return instruction.order() instanceof Order.Settle order
        ? order.settlesFrom().orLater(instruction.takersDate())
        : SettlementDate.NONE;
  }

  static @Nullable NearMiss nearMiss(Instruction instruction) {
    Match.NearMiss nearest = instruction.match() == null ? null : instruction.match().nearest();
    if (nearest == null || !(instruction.order() instanceof Order.Settle order)) {
      return null;
    }
    Allegement alleged = allegement(nearest.allegement());
    InstructionRequest ours = InstructionViews.request("", order);
    InstructionRequest theirs = alleged.acceptance("", null);
    // Sides differ by being the same.
    return new NearMiss(
        alleged.id(),
        nearest.differences().stream()
            .map(term -> InstructionField.valueOf(term.name()))
            .map(field ->
                new NearMiss.Difference(
                    field.title(),
                    field.textOf(ours),
                    field.textOf(field == InstructionField.SIDE ? ours : theirs)))
            .toList());
  }

  /** Whether it is matched, and its counterparty has not asked to cancel. */
  static boolean lacksConsent(Instruction instruction) {
    Match match = instruction.match();
    return match != null && match.isMatched() && !match.counterpartyCancels();
  }

  /** Sentences on what a desk may have to act on, each after a space. */
  static String remarks(Instruction instruction) {
    NearMiss nearest = nearMiss(instruction);
    if (nearest != null) {
      return " The nearest allegement differs: " + nearest.text() + ".";
    } else if (instruction.cancelRequested()) {
      Standing standing = instruction.standing();
      return lacksConsent(instruction)
              && (standing == null
                  || (standing.cause() != Standing.Cause.REJECTED
                      && standing.cause() != Standing.Cause.NO_CARD))
          ? " You have asked to cancel, but it may settle until the counterparty does too."
          : "";
    }
    return instruction.match() != null && instruction.match().counterpartyCancels()
        ? " The counterparty has asked to cancel."
        : "";
  }

  static @Nullable String tradeDate(int epochDay) {
    return epochDay == 0 ? null : LocalDate.ofEpochDay(epochDay).toString();
  }

  private static Match.@Nullable Agreed agreed(Instruction instruction) {
    return instruction.match() == null ? null : instruction.match().agreed();
  }

  static @Nullable String code(@Nullable Leg leg) {
    return leg == null ? null : leg.asset().code();
  }

  static @Nullable String units(@Nullable Leg leg) {
    return leg == null ? null : Decimals.format(leg.asset(), leg.amount().units());
  }
}
