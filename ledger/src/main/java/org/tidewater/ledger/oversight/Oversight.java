package org.tidewater.ledger.oversight;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.posting.Action;
import org.tidewater.ledger.posting.Action.Verb;
import org.tidewater.ledger.posting.Journal;

/**
 * Every request passes here: it waits if it needs a second person, and is recorded once it acts.
 */
public final class Oversight {
  private static final long LAPSE_MILLIS = 24 * 3_600_000L;
  private static final Result AWAITS = new Result.Refused(Refusal.AWAITS_APPROVAL, Field.NONE);
  private static final Result.Refused REJECTED =
      new Result.Refused(Refusal.NOT_APPROVED, Field.NONE);
  private static final Result.Refused LAPSED =
      new Result.Refused(Refusal.APPROVAL_LAPSED, Field.NONE);
  private static final Result FULL = new Result.Refused(Refusal.TOO_MANY_PROPOSALS, Field.NONE);

  private final Proposals proposals;
  private final MoveList list = new MoveList();
  private final Consumer<Proposal> lapse = this::lapse;
  private final Context context;
  private final Journal journal;
  private final Credentials credentials;
  private final Predicate<Command.Request> isSoAlready;
  private final Supplier<Clerk> clerk;

  /**
   * {@code isSoAlready} tells an account, a credential or a card about which nothing can change.
   * The clerk is made after this.
   */
  public Oversight(
      Context context,
      Journal journal,
      Credentials credentials,
      Predicate<Command.Request> isSoAlready,
      Supplier<Clerk> clerk) {
    this.context = context;
    this.journal = journal;
    this.credentials = credentials;
    this.isSoAlready = isSoAlready;
    this.clerk = clerk;
    this.proposals =
        new Proposals(one -> isOpen(clerk.get().lookUpBriefly(one.client(), one.reference())));
  }

  public Proposals proposals() {
    return proposals;
  }

  public MoveList list() {
    return list;
  }

  /** The sender's rights have been checked. */
  public Result serve(Command.Request request, Sender sender) {
    proposals.sweep(context.nowMillis(), lapse);
    // What became of a request comes before the rule, which may have changed since.
    Proposal earlier = proposals.concerning(request);
    if (earlier != null && earlier.lapsesMillis() <= context.nowMillis()) {
      lapse(earlier);
    } else if (earlier != null) {
      Result answer = answerOf(earlier, request);
      if (answer != null) {
        list.waitBehind(ifQueueWaits(earlier));
        adopt(earlier, request, sender);
        return answer;
      }
    }
    return switch (request) {
      case Command.Instruct sent when sent.order() instanceof Order.Settle order ->
          settle(sent, order, sender);
      case Command.Claim claim -> claim(claim, sender);
      case Command.InOrder items -> begin(items);
      case Control control -> control(control, sender);
      case Approving.Decide word -> decide(word, sender);
      default -> needsApproval(request) ? propose(request, sender) : carryOut(request, sender);
    };
  }

  /** What an instruction would be told because a proposed move has its reference, or null. */
  public @Nullable Result rehearse(Command.Instruct request, long nowMillis) {
    Proposal earlier = proposals.concerning(request);
    if (earlier == null || earlier.state() == Proposal.State.APPROVED || isOvertaken(earlier)) {
      return null;
    }
    return earlier.lapsesMillis() <= nowMillis ? endOf(earlier) : answerOf(earlier, request);
  }

  /** Null if the request is to be judged afresh, or by the books. */
  private @Nullable Result answerOf(Proposal earlier, Command.Request request) {
    if (isOvertaken(earlier)) {
      return null;
    }
    boolean isCopy = earlier.isAskedBy(request);
    return switch (earlier.state()) {
      case WAITING ->
          isCopy ? AWAITS : new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE);
      case REJECTED -> {
        Result answer =
            isCopy ? REJECTED : new Result.Refused(Refusal.REFERENCE_REFUSED, Field.REFERENCE);
        yield earlier.endsForGood() ? answer : null;
      }
      case APPROVED -> null;
    };
  }

  /** Whether the books have what it asks for, or its reference, as 0.4.0 could leave them. */
  private boolean isOvertaken(Proposal proposal) {
    return proposal.request() instanceof Command.Instruct move
        ? clerk.get().lookUpBriefly(move.client(), move.reference()) != null
        : isSoAlready.test(asApproved(proposal.request()));
  }

  /** Whoever sends again what a revoked credential had asked for becomes its maker. */
  private void adopt(@Nullable Proposal earlier, Command.Request request, Sender sender) {
    if (isOrphan(earlier) && requireNonNull(earlier).isAskedBy(request)) {
      ask(earlier.with(sender, earlier.place()));
    }
  }

  /** The same, for a sender that has asked for this open instruction again in another form. */
  public void adoptInstruction(ClientId client, Reference reference, Sender sender) {
    Proposal earlier = proposals.stopping(client, reference, context.nowMillis());
    if (isOrphan(earlier)) {
      ask(requireNonNull(earlier).with(sender, earlier.place()));
    }
  }

  private boolean isOrphan(@Nullable Proposal proposal) {
    return proposal != null
        && proposal.state() == Proposal.State.WAITING
        && proposal.maker().isRevoked(credentials);
  }

  private void lapse(Proposal proposal) {
    if (!proposals.hasLapsed(proposal, context.nowMillis())) {
      proposals.put(proposal.until(context.nowMillis() + LAPSE_MILLIS));
      return;
    }
    proposals.remove(proposal);
    if (proposal.state() != Proposal.State.APPROVED) {
      refuseCopies(proposal, endOf(proposal));
    }
  }

  private static Result.Refused endOf(Proposal lapsed) {
    return lapsed.state() == Proposal.State.REJECTED ? REJECTED : LAPSED;
  }

  private void refuseCopies(Proposal proposal, Result.Refused answer) {
    // A card can be asked for anew, so its copies are refused only as it stops waiting.
    boolean endsCard =
        proposal.request() instanceof Carding.Add && proposal.state() == Proposal.State.WAITING;
    if ((proposal.endsForGood() || endsCard) && !isOvertaken(proposal)) {
      clerk.get().refuseForGood(proposal.request(), answer);
    }
  }

  private Result begin(Command.InOrder items) {
    Reference after = items.after();
    Proposal ahead = after == null ? null : proposals.move(items.client(), after);
    list.begin(
        items.items(),
        after != null && ahead == null && !clerk.get().hasAnswered(items.client(), after),
        ifQueueWaits(ahead) != null || after == null
            ? ahead
            : ifQueueWaits(proposals.followedBy(items.client(), after)));
    return Result.DONE;
  }

  private @Nullable Proposal ifQueueWaits(@Nullable Proposal move) {
    return move == null
            || proposals.ahead(proposals.endOf(move.place().queue()), context.nowMillis()) == null
        ? null
        : move;
  }

  /** Ends the turn of a list's item. Returns whether a waiting move has its reference. */
  public boolean endTurn(Command.Request item) {
    Command.Cancel key =
        switch (Access.unsigned(item)) {
          case Command.Instruct move -> new Command.Cancel(move.client(), move.reference());
          case Command.Invalid(var client, var reference) -> new Command.Cancel(client, reference);
          default -> null;
        };
    boolean waits =
        key != null && proposals.hasMove(key.client(), key.reference(), context.nowMillis());
    Proposal ahead = list.ahead();
    if (key != null && !waits && ahead != null) {
      proposals.follow(ahead.digest(), key);
    }
    return waits;
  }

  /** Whether a trade or a transfer must start on hold. No amendment ends the need for approval. */
  public boolean stops(Command.Instruct request) {
    return proposals.rule().covers(request.order(), context.rulebook())
        || proposals.stopping(request.client(), request.reference(), context.nowMillis()) != null;
  }

  /**
   * Whether a claim must wait before it books legs to accounts that only its sender has named. That
   * could stand for a move, and the books have lost any approval of the instruction.
   */
  public boolean stops(Command.Claim claim) {
    Proposal asked = proposals.find(Proposal.idOf(claim), context.nowMillis());
    return asked == null ? proposals.rule().moves() : asked.state() != Proposal.State.APPROVED;
  }

  private Result claim(Command.Claim claim, Sender sender) {
    Result result = carryOut(claim, sender);
    if (!result.equals(AWAITS)) {
      return result;
    }
    Proposal asked = proposals.find(Proposal.idOf(claim), context.nowMillis());
    adopt(asked, claim, sender);
    if (asked == null) {
      return propose(claim, sender);
    }
    return asked.state() == Proposal.State.REJECTED ? REJECTED : AWAITS;
  }

  /** An instruction has its outcome, so its request gives up its place. */
  public void ended(ClientId client, Reference reference) {
    Proposal asked = proposals.stopping(client, reference, context.nowMillis());
    if (asked != null && asked.state() == Proposal.State.WAITING) {
      proposals.remove(asked);
    } else if (asked != null) {
      proposals.put(asked.in(asked.state(), context.nowMillis() + LAPSE_MILLIS));
    }
  }

  /**
   * A purchase has matched a dearer sale. The tolerance may have grown since it was judged, so this
   * asks for approval if it is now above its threshold, and returns whether it did.
   */
  public boolean stopsAt(long cashUnits, Command.Instruct purchase) {
    Order.Settle order = (Order.Settle) purchase.order();
    if (!proposals.rule().isCrossedAt(cashUnits, requireNonNull(order.cash()).leg())
        || proposals.stopping(purchase.client(), purchase.reference(), context.nowMillis()) != null
        || proposals.find(Proposal.idOf(purchase), context.nowMillis()) != null) {
      return false;
    }
    askAbout(purchase, order, Sender.anyOf(purchase.client(), credentials));
    return true;
  }

  private void askAbout(Command.Instruct request, Order.Settle order, Sender maker) {
    ask(
        Proposal.idOf(request),
        maker,
        new Command.Cancel(request.client(), request.reference()),
        order.latestDeadline().epochMillis());
  }

  private Result settle(Command.Instruct request, Order.Settle order, Sender sender) {
    boolean stopped = stops(request);
    if (stopped && !proposals.makeRoom(true) && isNew(request)) {
      return FULL;
    }
    Result result = carryOut(request, sender);
    if (stopped && result instanceof Result.Accepted accepted && accepted.created()) {
      askAbout(request, order, sender);
    } else if (stopped) {
      adopt(
          proposals.stopping(request.client(), request.reference(), context.nowMillis()),
          request,
          sender);
    }
    return result;
  }

  private Result control(Control control, Sender sender) {
    Proposal stopping =
        proposals.stopping(control.client(), control.reference(), context.nowMillis());
    Instruction before = clerk.get().lookUpBriefly(control.client(), control.reference());
    Result result = clerk.get().carryOut(control, sender.grant());
    if (before != null
        && result instanceof Result.Accepted after
        && hasActed(control, before, after.instruction())) {
      record(Actions.of(sender, control));
      proposals.remove(isOpen(after.instruction()) ? null : stopping);
    }
    return result;
  }

  private static boolean hasActed(Control control, Instruction before, Instruction after) {
    Standing was = before.standing();
    Standing now = after.standing();
    if (was == null || now == null) {
      return was != null;
    }
    return switch (control) {
      case Command.Cancel _ -> !before.cancelRequested();
      case Control.Hold _ -> !was.holdRevision().equals(now.holdRevision());
      case Control.Prioritise _ -> !was.priorityRevision().equals(now.priorityRevision());
    };
  }

  private boolean needsApproval(Command.Request request) {
    ApprovalRule rule = proposals.rule();
    if (request instanceof Command.Instruct move) {
      return !list.isOutOfTurn()
          && (list.ahead() == null
              ? rule.covers(move.order(), context.rulebook()) && isNew(move)
              : mayQueue(move));
    }
    return rule.on()
        && switch (request) {
          case Access.Issue _, Carding.Add _, CorporateAction _ -> !isSoAlready.test(request);
          case Approving.SetRule change ->
              !change.rule().equals(rule)
                  && (change.revision().equals(proposals.revision())
                      || change.revision().equals(Revision.ANY));
          default -> false;
        };
  }

  /** One that is behind a waiting move is judged in its turn, since that move may fund it. */
  private boolean mayQueue(Command.Instruct move) {
    return switch (clerk.get().rehearse(move, context.nowMillis())) {
      case Result.Done _ -> true;
      case Result.Accepted _ -> false;
      case Result.Refused refused ->
          refused.reason().usesUpReferenceOf(move.order())
              && !clerk.get().hasAnswered(move.client(), move.reference());
    };
  }

  private boolean isNew(Command.Instruct request) {
    return clerk.get().rehearse(request, context.nowMillis()) instanceof Result.Done;
  }

  private Result propose(Command.Request request, Sender sender) {
    if (!proposals.makeRoom(
        request instanceof Command.Instruct || request instanceof Command.Claim)) {
      return FULL;
    } else if (request instanceof Command.Instruct && !context.memory().hasRoomForInstruction()) {
      return new Result.Refused(Refusal.MEMORY_FULL, Field.NONE);
    }
    ask(
        proposals.newIdFor(request, context.nowMillis()),
        sender,
        request,
        context.nowMillis() + LAPSE_MILLIS);
    return AWAITS;
  }

  private void ask(String id, Sender maker, Command.Request request, long lapsesMillis) {
    Proposal ahead = list.ahead();
    Proposal.Place place =
        ahead == null ? Proposal.Place.first(id) : proposals.endOf(ahead.place().queue());
    Proposal asked =
        new Proposal(
            id, maker, request, context.nowMillis(), lapsesMillis, Proposal.State.WAITING, place);
    list.waitBehind(asked);
    ask(asked);
  }

  private void ask(Proposal proposal) {
    proposals.put(proposal);
    record(Actions.of(proposal.maker(), Verb.ASK_APPROVAL, proposal));
  }

  private Result decide(Approving.Decide word, Sender sender) {
    Proposal proposal = proposals.find(word.id(), context.nowMillis());
    Proposal.State wanted = word.approves() ? Proposal.State.APPROVED : Proposal.State.REJECTED;
    if (proposal == null || !proposal.isFor(sender.rights(), sender.subtree())) {
      return new Result.Refused(Refusal.UNKNOWN_PROPOSAL, Field.NONE);
    }
    if (word.approves() && sender.mayBe(proposal.maker())) {
      return new Result.Refused(Refusal.OWN_PROPOSAL, Field.NONE);
    } else if (proposal.state() != Proposal.State.WAITING) {
      return proposal.state() == wanted
          ? Result.DONE
          : new Result.Refused(Refusal.DECIDED_OTHERWISE, Field.NONE);
    } else if (proposal.request() instanceof Command.Cancel named
        && !isOpen(clerk.get().lookUpBriefly(named.client(), named.reference()))) {
      return new Result.Refused(Refusal.UNKNOWN_PROPOSAL, Field.NONE);
    } else if (!(proposal.request() instanceof CorporateAction) && isOvertaken(proposal)) {
      // A step of a corporate action goes on instead, so that the books say why it is too late.
      proposals.remove(proposal);
      return new Result.Refused(Refusal.UNKNOWN_PROPOSAL, Field.NONE);
    } else if (word.approves() && proposal.maker().isRevoked(credentials)) {
      return refuseForNow(word, proposal, new Result.Refused(Refusal.MAKER_REVOKED, Field.NONE));
    } else if (word.approves() && proposals.ahead(proposal.place(), context.nowMillis()) != null) {
      return refuseForNow(
          word, proposal, new Result.Refused(Refusal.APPROVED_OUT_OF_TURN, Field.NONE));
    } else if (word.approves() && !proposal.id().equals(word.id())) {
      return new Result.Refused(Refusal.APPROVAL_WAS_REFUSED, Field.NONE);
    }
    record(Actions.of(sender, word.approves() ? Verb.APPROVE : Verb.REJECT, proposal));
    Result result = word.approves() ? approve(proposal) : reject(proposal);
    if (!(result instanceof Result.Refused refused)) {
      // A rejected instruction that is matched lives on, and must stay stopped until it ends.
      boolean ended = result instanceof Result.Accepted after && !isOpen(after.instruction());
      proposals.put(
          proposal.in(wanted, ended ? context.nowMillis() + LAPSE_MILLIS : Long.MAX_VALUE));

      return Result.DONE;
    }
    record(Actions.of(sender, Verb.FAIL, proposal));
    if (!refused.reason().putsOff()) {
      proposals.remove(proposal);
    }
    return refused;
  }

  private Result refuseForNow(Approving.Decide word, Proposal proposal, Result.Refused refused) {
    if (proposal.id().equals(word.id())) {
      proposals.put(proposal.afterRefusal());
    }
    return refused;
  }

  private Result approve(Proposal proposal) {
    if (proposal.request() instanceof Command.Cancel(var client, var reference)) {
      // Any other hold on it stays, for whoever may release that.
      Standing standing = requireNonNull(clerk.get().lookUpBriefly(client, reference)).standing();
      return clerk
          .get()
          .markApproved(
              client, reference, requireNonNull(standing).cause() == Standing.Cause.APPROVAL);
    } else if (proposal.request() instanceof Command.Claim) {
      // The books ask whether it is approved. If they put it off, its desk's next copy acts.
      proposals.put(proposal.in(Proposal.State.APPROVED, Long.MAX_VALUE));
    }
    return carryOut(asApproved(proposal.request()), proposal.maker());
  }

  /**
   * While it waited, a move's ISIN may have been listed, or another position corrected. A
   * correction's revision only shuts out late copies, and an approval is none.
   */
  private Command.Request asApproved(Command.Request request) {
    return switch (request) {
      case Command.Instruct sent ->
          sent.with(sent.order().rescaled(context.rulebook().instruments()::resolve));
      case CorporateAction.Tried(var client, long afterRefusal, var word) ->
          new CorporateAction.Tried(client, afterRefusal, (CorporateAction) asApproved(word));
      case CorporateAction.Correct(var id, var account, var position, _) ->
          new CorporateAction.Correct(id, account, position, Revision.ANY);
      default -> request;
    };
  }

  private Result reject(Proposal proposal) {
    if (proposal.request() instanceof Command.Cancel cancel) {
      Result result = clerk.get().carryOut(cancel, null);
      if (result instanceof Result.Accepted after && isOpen(after.instruction())) {
        clerk.get().markRejected(cancel.client(), cancel.reference());
      }
      return result;
    }
    refuseCopies(proposal, REJECTED);
    return Result.DONE;
  }

  private Result carryOut(Command.Request request, Sender sender) {
    boolean repeats =
        request instanceof Approving.SetRule same
            ? same.rule().equals(proposals.rule())
            : isSoAlready.test(request);
    Result result =
        request instanceof Approving.SetRule change
            ? proposals.change(change)
            : clerk.get().carryOut(request, sender.grant());
    if (result instanceof Result.Accepted accepted
        ? accepted.created()
        : result instanceof Result.Done && !repeats) {
      record(Actions.of(sender, request));
    }
    return result;
  }

  public void record(@Nullable Action action) {
    if (action != null) {
      journal.record(action);
    }
  }

  private static boolean isOpen(@Nullable Instruction instruction) {
    return instruction != null && instruction.standing() != null;
  }
}
