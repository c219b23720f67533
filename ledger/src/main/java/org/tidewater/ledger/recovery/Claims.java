package org.tidewater.ledger.recovery;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.intake.OldClaims;
import org.tidewater.ledger.intake.References;
import org.tidewater.ledger.intake.Vetting;
import org.tidewater.ledger.lifecycle.Arrivals;
import org.tidewater.ledger.lifecycle.Departures;
import org.tidewater.ledger.oversight.Oversight;
import org.tidewater.protocol.value.Secret;

/**
 * Answers a request from before a loss. Its first answer depended on funds, rules and cards that
 * were lost with it, so it is never judged again: it takes the legs that it settled, or nothing.
 */
public record Claims(
    Context context,
    Archive archive,
    InstructionTable table,
    Arrivals arrivals,
    Departures departures,
    Driver driver,
    References references,
    Vetting vetting,
    Oversight oversight,
    LostWork lostWork,
    Traces traces)
    implements OldClaims {

  @Override
  public Result claim(Command.Claim claim) {
    Command.Instruct request = marked(claim.request());
    Order order = request.order();
    InstructionRow open = table.find(request.client(), request.reference());
    Instruction known = references.lookUp(request.client(), request.reference(), Abridgement.NONE);
    boolean isSame = known != null && known.order().isRepeatedBy(order);
    if (isSame && open != null && open.predatesLoss() && !open.hasRecord()) {
      return claimOpen(open, request, claim.isCertain());
    }
    boolean hasItsTerms = known != null && Reallocation.sharesTerms(known.order(), order);
    boolean isLater =
        known != null
            && (hasItsTerms
                ? order.reallocation() > known.order().reallocation()
                : order.amendment() > known.order().amendment());
    boolean mayHaveSettled =
        known == null
            || (open == null
                ? known.status() == Status.LOST && (isSame || isLater)
                : open.predatesLoss() && !open.hasRecord() && isLater);
    if (mayHaveSettled && order instanceof Order.Settle settle) {
      Result result = claimUnderEitherSecret(claim, settle, open);
      boolean staysLost =
          isSame
              && result instanceof Result.Refused no
              && !no.reason().putsOff()
              && no.reason() != Refusal.AWAITS_APPROVAL
              && no.reason() != Refusal.HALF_FOUND
              && no.reason() != Refusal.MAY_BE_ANOTHERS;
      return known != null && staysLost ? new Result.Accepted(known, false) : result;
    } else if (known != null
        && hasItsTerms
        && order.reallocation() != known.order().reallocation()) {
      boolean hasBooked =
          known.status() == Status.SETTLED || known.status() == Status.PARTLY_SETTLED;
      return isLater && hasBooked
          ? refuse(Refusal.REALLOCATION_LOST)
          : new Result.Accepted(known, false);
    } else if (known == null || isLater) {
      return refuse(Refusal.NOTHING_TO_CLAIM);
    }
    return isSame || order.amendment() < known.order().amendment()
        ? new Result.Accepted(known, false)
        : new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE);
  }

  private Result claimOpen(InstructionRow row, Command.Instruct request, boolean isCertain) {
    Traces.Trace trace = traces.seek(OldRequest.of(row));
    if (context.isFrozen()) {
      return refuse(Refusal.FROZEN);
    } else if (trace instanceof Traces.Legs found && found.isWhole()) {
      return found.mayBeAnothers() && !isCertain
          ? refuse(Refusal.MAY_BE_ANOTHERS)
          : book(row, found, request);
    }
    driver.advance(row);
    return table.find(request.client(), request.reference()) == null
        ? stateOf(request, false)
        : refuse(whyNot(trace));
  }

  /** A reallocation does not say whether its block came as a pool, whose secret is another. */
  private Result claimUnderEitherSecret(
      Command.Claim claim, Order.Settle order, @Nullable InstructionRow replaced) {
    Command.Instruct plain = marked(claim.request());
    Secret ifPooled = claim.ifPooled();
    if (ifPooled == null || vetting.checkClaim(plain, order).isPresent()) {
      return claimNew(plain, order, replaced, claim);
    }
    Command.Instruct pooled = marked(claim.request().withSecret(ifPooled));
    OldRequest old = OldRequest.of(pooled, order, context.hasher());
    if (!traces.isAll(traces.findHere(old), old) && !traces.searches().makeRoom()) {
      return refuse(Refusal.OVERLOADED);
    }
    boolean mayBePooled =
        switch (traces.seek(old)) {
          case Traces.Legs found -> found.isItsOwn();
          case Traces.OtherAccounts _, Traces.Sought _ -> true;
          case null, default -> false;
        };
    Result result = claimNew(mayBePooled ? pooled : plain, order, replaced, claim);
    if (!mayBePooled
        && result instanceof Result.Refused no
        && no.reason() == Refusal.NOTHING_TO_CLAIM) {
      traces.forgetSeeks(old);
    }
    return result;
  }

  /** {@code replaced} is the version that the books have open, if this is a later one. */
  private Result claimNew(
      Command.Instruct request,
      Order.Settle order,
      @Nullable InstructionRow replaced,
      Command.Claim claim) {
    Optional<Result.Refused> unfit = vetting.checkClaim(request, order);
    if (unfit.isPresent()) {
      return unfit.get();
    } else if (context.isFrozen()) {
      return refuse(Refusal.FROZEN);
    }
    OldRequest old = OldRequest.of(request, order, context.hasher());
    Traces.Trace trace = traces.findHere(old);
    if (!traces.isAll(trace, old)) {
      if (!traces.searches().makeRoom()) {
        return refuse(Refusal.OVERLOADED);
      }
      trace = traces.seek(old);
    }
    if (trace instanceof Traces.Legs found && found.isWhole()) {
      if (found.mayBeAnothers() && !claim.isCertain()) {
        return refuse(Refusal.MAY_BE_ANOTHERS);
      } else if (choosesAccounts(found) && oversight.stops(claim)) {
        return refuse(Refusal.AWAITS_APPROVAL);
      }
      archive.seed(request.entropy());
      if (replaced != null) {
        // As when it was amended, that version ends with no outcome.
        traces.forgetSeeks(OldRequest.of(replaced));
        departures.retire(replaced, false);
        driver.advance(replaced);
      }
      Command.Instruct taken = request.with(vetting.asTaken(order));
      return book(arrivals.startClaimed(taken, found.hash()), found, request);
    } else if (trace == null || trace instanceof Traces.Taken) {
      traces.forgetSeeks(old);
    }
    if (trace == null && archive.mayHaveForgotten(order.deadline().epochMillis())) {
      return refuse(Refusal.TOO_OLD_TO_TELL);
    }
    return refuse(whyNot(trace));
  }

  /**
   * What an operator has allocated stays where it is, but a later part may still be in suspense.
   */
  private boolean choosesAccounts(Traces.Legs found) {
    return found.isPart() || found.legs().stream().anyMatch(traces::isInSuspense);
  }

  private Result book(InstructionRow row, Traces.Legs found, Command.Instruct request) {
    lostWork.book(row, found);
    driver.advance(row);
    return stateOf(request, true);
  }

  private Result stateOf(Command.Instruct request, boolean isNew) {
    context.runErrands();
    return new Result.Accepted(
        requireNonNull(references.lookUp(request.client(), request.reference(), Abridgement.NONE)),
        isNew);
  }

  private static Refusal whyNot(Traces.@Nullable Trace trace) {
    return switch (trace) {
      case null -> Refusal.NOTHING_TO_CLAIM;
      case Traces.Legs _ -> Refusal.HALF_FOUND;
      case Traces.OtherVersion _ -> Refusal.SETTLED_OTHERWISE;
      case Traces.OtherAccounts _ -> Refusal.REALLOCATED_SINCE;
      case Traces.Taken _ -> Refusal.ALREADY_CLAIMED;
      case Traces.Sought _ -> Refusal.STILL_SOUGHT;
    };
  }

  @Override
  public Optional<Result.Refused> checkNew(Command.Instruct request) {
    if (!traces.suspense().wasEverUsed()
        || !(request.order() instanceof Order.Settle order)
        || order.amendment() > 0
        || vetting.checkClaim(request, order).isPresent()) {
      return Optional.empty();
    }
    OldRequest old = OldRequest.of(request, order, context.hasher());
    Refusal why =
        switch (traces.findHere(old)) {
          case Traces.Legs found when traces.isRecent(found.hash()) -> Refusal.UNCLAIMED_SETTLEMENT;
          case Traces.Taken taken when !taken.isClaimed() && traces.isRecent(taken.hash()) ->
              Refusal.UNCLAIMED_SETTLEMENT;
          case Traces.OtherVersion _ -> Refusal.SETTLED_OTHERWISE;
          case Traces.OtherAccounts _ -> Refusal.UNCLAIMED_SETTLEMENT;
          case null, default -> traces.looksUnclaimed(old) ? Refusal.UNCLAIMED_SETTLEMENT : null;
        };
    return Optional.ofNullable(why).map(Claims::refuse);
  }

  /**
   * Puts its reference's mark in the secret of an issuer by ticket. A copy with another deadline
   * has another hash, and is known only by that.
   */
  @Override
  public Command.Instruct marked(Command.Instruct request) {
    Secret own = request.secret();
    if (own == null
        || !(request.order() instanceof Order.Settle order)
        || !order.holdsSecret()
        || order.byName() != null) {
      return request;
    }
    return request.withSecret(
        context.seals().marked(own, request.client(), request.reference(), context.hasher()));
  }

  private static Result.Refused refuse(Refusal reason) {
    return new Result.Refused(reason, Field.NONE);
  }
}
