package org.tidewater.ledger.intake;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.listing.InstructionViews;
import org.tidewater.ledger.partial.Partials;

/** What each reference stands for already, and so what a request under it is told. */
public record References(
    Context context,
    Archive archive,
    InstructionTable table,
    InstructionViews views,
    PastRefusals refusals,
    Amendments amendments,
    Reallocations reallocations,
    Partials partials) {
  private static final Result CONFLICT =
      new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE);
  private static final Result TWIN = new Result.Refused(Refusal.TWIN_REFERENCE, Field.REFERENCE);
  private static final Result ONLY_ACCOUNTS =
      new Result.Refused(Refusal.ONLY_ACCOUNTS, Field.REALLOCATION);
  private static final char NO_BREAK_SPACE = '\u00a0';
  private static final Result UNCLEAR =
      new Result.Refused(Refusal.UNCLEAR_REFERENCE, Field.REFERENCE);

  public @Nullable Instruction lookUp(
      ClientId client, Reference reference, Abridgement abridgement) {
    InstructionRow row = table.find(client, reference);
    return row != null ? views.of(row, abridgement) : archive.find(client, reference, abridgement);
  }

  /** The answer that does not depend on the order's terms being sound, or null. */
  @Nullable Result answerUnvetted(Command.Instruct request) {
    if (request.order().amendment() > 0 || request.order().reallocation() > 0 || isKnown(request)) {
      return answerUnderAKnownReference(request);
    } else if (wasStoredSpaced(request)) {
      return TWIN;
    }
    return request.reference().isClear() ? whyBarred(request) : UNCLEAR;
  }

  /** 0.1.0 stored the no-break spaces of a file's references as plain ones. */
  private boolean wasStoredSpaced(Command.Instruct request) {
    String text = request.reference().value();
    if (context.upgradedMillis() == 0
        || text.indexOf(NO_BREAK_SPACE) < 0
        || !request.reference().isClear()) {
      return false;
    }
    Instruction twin =
        lookUp(
            request.client(), new Reference(text.replace(NO_BREAK_SPACE, ' ')), Abridgement.BRIEF);
    return twin != null
        && twin.timeline() != null
        && twin.takenMillis() <= context.upgradedMillis();
  }

  boolean isKnown(Command.Instruct request) {
    return table.holdsAnySpelling(request.client(), request.reference())
        || archive.holdsAnySpelling(request.client(), request.reference());
  }

  private @Nullable Result answerUnderAKnownReference(Command.Instruct request) {
    InstructionRow open = table.find(request.client(), request.reference());
    if (open != null && !(request.order() instanceof Order.Settle)) {
      return CONFLICT;
    }
    Abridgement enough = Abridgement.toCompareWith(request.order());
    Instruction earlier =
        open != null
            ? views.of(open, enough)
            : archive.find(request.client(), request.reference(), enough);
    if (earlier != null && differsOnParts(earlier, open, request.order())) {
      return request.order().reallocation() > 0 ? ONLY_ACCOUNTS : CONFLICT;
    } else if (Reallocations.concern(earlier, request.order())) {
      Result answer = reallocations.answer(earlier, open, request.order());
      return answer != null ? answer : whyBarred(request);
    } else if (Amendments.concern(earlier, request.order())) {
      Result answer = amendments.answer(earlier, open, request.order());
      return answer != null ? answer : whyBarred(request);
    }
    if (earlier != null && namesAnotherTrade(earlier.order(), request.order())) {
      return CONFLICT;
    } else if (earlier != null) {
      return earlier.order().isRepeatedBy(request.order())
          ? new Result.Accepted(earlier, false)
          : conflict(earlier.order(), request.order());
    }
    return request.reference().isClear() ? TWIN : UNCLEAR;
  }

  private static boolean namesAnotherTrade(Order earlier, Order later) {
    return earlier instanceof Order.Settle own
        && later instanceof Order.Settle again
        && again.remarks().namesAnotherTradeThan(own.remarks());
  }

  /**
   * Only an amendment changes {@code whole}. To add it is no change for one that is whole anyway,
   * as are those whose NPAR 0.5.0 did not keep.
   */
  private boolean differsOnParts(Instruction earlier, @Nullable InstructionRow open, Order later) {
    if (!(earlier.order() instanceof Order.Settle own)
        || !(later instanceof Order.Settle again)
        || own.amendment() != again.amendment()
        || !own.remarks().partRule().isContradictedBy(again.remarks().partRule())) {
      return false;
    }
    boolean isWholeAnyway =
        own.remarks().refusesParts()
            || (open == null ? earlier.parts() == null : partials.predatesParts(open));
    return !(isWholeAnyway && again.remarks().partRule().isWhole());
  }

  private @Nullable Result whyBarred(Command.Instruct request) {
    Result.Refused bound = refusals.binding(request);
    Refusal stop = whyStopped();
    return bound != null || stop == null ? bound : new Result.Refused(stop, Field.NONE);
  }

  /** A desk that is told only of "a different instruction" would send this one again as new. */
  private static Result conflict(Order earlier, Order later) {
    if (earlier instanceof Order.Settle first
        && later instanceof Order.Settle again
        && Objects.equals(first.byName(), again.byName())
        && first.isRepeatedBy(again.named(first.names()))) {
      boolean same = Objects.equals(first.names().counterparty(), again.names().counterparty());
      return new Result.Refused(Refusal.NAMES_DIFFER, same ? Field.PARTY : Field.COUNTERPARTY);
    }
    return CONFLICT;
  }

  @Nullable Refusal whyStopped() {
    if (context.isFrozen()) {
      return Refusal.FROZEN;
    }
    return context.closures().isDraining() ? Refusal.DRAINING : null;
  }
}
