package org.tidewater.ledger.intake;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.Footprint;
import org.tidewater.ledger.instruction.HoldState;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.lifecycle.Arrivals;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.listing.InstructionViews;
import org.tidewater.ledger.oversight.Oversight;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;

/** Judges an instruction, and starts or books one that is new and sound. */
public record Intake(
    Context context,
    Book book,
    Footprint footprint,
    Allocator allocator,
    InstructionViews views,
    Arrivals arrivals,
    Archive archive,
    References references,
    Vetting vetting,
    OldClaims claims,
    PastRefusals refusals,
    Amendments amendments,
    Reallocations reallocations,
    Credentials credentials,
    Oversight oversight) {
  Result rehearse(Command.Instruct instruct, long nowMillis) {
    Result answer = references.answerUnvetted(instruct);
    return answer != null
        ? answer
        : check(instruct, hashOfSecret(instruct), nowMillis)
            .filter(refused -> refused.reason() != Refusal.OVERLOADED)
            .map(Result.class::cast)
            .orElse(Result.DONE);
  }

  @Nullable Refusal whyClosed() {
    Refusal stop = references.whyStopped();
    return stop != null ? stop : whyFull(archive.keptWeight());
  }

  private @Nullable Refusal whyFull(long keptWeight) {
    if (keptWeight + footprint.weight() >= context.limits().keptInstructions()) {
      return Refusal.HISTORY_FULL;
    }
    return context.memory().hasRoomForInstruction() ? null : Refusal.MEMORY_FULL;
  }

  Result instruct(Command.Instruct request) {
    archive.seed(request.entropy());
    Result result = judge(request);
    // A block's refusal is its last message's, and another message may mend the pool.
    if (result instanceof Result.Refused refused && !Pooling.isGathered(request.order())) {
      refusals.note(request, refused);
    }
    return result;
  }

  private Result judge(Command.Instruct request) {
    Result answer = references.answerUnvetted(request);
    if (answer instanceof Result.Accepted(Instruction earlier, _)
        && earlier.status() == Status.LOST
        && !(request.order() instanceof Order.Settle)) {
      // Callers take any answer to a move but a refusal for its booking.
      return new Result.Refused(Refusal.APPROVAL_LOST, Field.REFERENCE);
    } else if (answer != null) {
      return answer;
    }
    Refusal full = whyFull(archive.trim(context.limits().keptInstructions() - footprint.weight()));
    if (full != null || oversight.list().isOutOfTurn()) {
      return new Result.Refused(full != null ? full : Refusal.OUT_OF_TURN, Field.NONE);
    }
    if (request.secret() == null
        && request.order() instanceof Order.Settle order
        && order.byName() != null) {
      return new Result.Refused(Refusal.BAD_SECRET, Field.NONE);
    }
    HashLock drawn = hashOfSecret(request);
    Optional<Result.Refused> refused = check(request, drawn, context.nowMillis());
    if (refused.isPresent()) {
      return refused.get();
    }
    Instruction state = carryOut(request, drawn);
    context.runErrands();
    return new Result.Accepted(state, true);
  }

  private Optional<Result.Refused> check(
      Command.Instruct request, @Nullable HashLock drawn, long nowMillis) {
    if (request.order().reallocation() > 0) {
      return vetting.checkReallocation(request);
    }
    Optional<Result.Refused> repeated = claims.checkNew(request);
    return repeated.isPresent() ? repeated : vetting.check(request, drawn, nowMillis);
  }

  private @Nullable HashLock hashOfSecret(Command.Instruct request) {
    Secret secret = request.secret();
    return secret != null
            && request.order() instanceof Order.Settle settle
            && settle.holdsSecret()
            && settle.byName() == null
        ? context.hasher().hash(secret)
        : null;
  }

  private Instruction start(
      Command.Instruct request, Order.Settle order, @Nullable HashLock drawn) {
    allocator.pauses().stir(request.entropy());
    refusals.noteDate(request);
    InstructionRow row = startParty(request, order, drawn);
    context.runErrands();
    if (!row.isFinished()) {
      return views.of(row, request.reference(), order, views.waitOf(row));
    }
    // The archive would read a whole page to find it.
    return row.event() != 0 && !row.lacksALeg()
        ? views.ofSettled(row, request.reference(), order)
        : requireNonNull(archive.find(request.client(), request.reference(), Abridgement.NONE));
  }

  private Instruction reallocate(Command.Instruct request) {
    reallocations.apply(request, credentials.subtreeOf(request.client()), oversight.stops(request));
    context.runErrands();
    return requireNonNull(
        references.lookUp(request.client(), request.reference(), Abridgement.NONE));
  }

  private InstructionRow startParty(
      Command.Instruct request, Order.Settle order, @Nullable HashLock drawn) {
    boolean stopped = oversight.stops(request);
    if (order.amendment() > 0 && references.isKnown(request)) {
      return amendments.replace(request, credentials.subtreeOf(request.client()), stopped);
    }
    HoldState hold = HoldState.NEVER_HELD;
    if (order.held()) {
      hold = hold.heldBy(credentials.subtreeOf(request.client()));
    }
    if (stopped) {
      hold = hold.awaitingApproval(credentials.subtreeOf(request.client()));
    }

    if (order.byName() != null) {
      return arrivals.startByName(request, hold, 0);
    }
    HashLock hash = drawn != null ? drawn : requireNonNull(order.ticket()).hash();
    return arrivals.start(
        request, hash, drawn == null && vetting.isShadowed(request.client(), hash), hold);
  }

  private Instruction carryOut(Command.Instruct request, @Nullable HashLock drawn) {
    switch (request.order()) {
      case Order.Settle settle when settle.reallocation() > 0 -> {
        return reallocate(request);
      }
      case Order.Settle settle -> {
        Order.Settle taken = vetting.asTakenNow(settle);
        return start(request.with(taken), taken, drawn);
      }
      case Order.Move move -> {
        Cause cause = Cause.local(Cause.Kind.MOVE, request);
        book.debit(ResolvedLeg.of(book.get(move.from()), move.leg()), cause);
        book.credit(ResolvedLeg.of(book.get(move.to()), move.leg()), cause);
      }
      case Order.Issue(AccountPath account, Leg leg, _) ->
          book.credit(
              ResolvedLeg.of(book.get(account), leg), Cause.local(Cause.Kind.ISSUE, request));
      case Order.Redeem(AccountPath account, Leg leg) ->
          book.debit(
              ResolvedLeg.of(book.get(account), leg), Cause.local(Cause.Kind.REDEEM, request));
    }
    new Openings(book, archive).note(request.order());
    return archive.addDone(request.client(), request.reference(), request.order());
  }
}
