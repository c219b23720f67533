package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.AccessCheck;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.gazette.Publisher;
import org.tidewater.ledger.operate.Restrictions;
import org.tidewater.ledger.operate.Roster;
import org.tidewater.ledger.oversight.Clerk;
import org.tidewater.ledger.oversight.MoveList;
import org.tidewater.ledger.oversight.Oversight;
import org.tidewater.ledger.oversight.Proposals;
import org.tidewater.ledger.oversight.Sender;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.posting.Journal;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;

/** Takes clients' requests. A reference is carried out at most once, however often it is sent. */
public final class Reception implements Clerk {
  private static final Result CONFLICT =
      new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE);
  private static final Result UNCLEAR =
      new Result.Refused(Refusal.UNCLEAR_REFERENCE, Field.REFERENCE);
  private static final Result OUT_OF_TURN = new Result.Refused(Refusal.OUT_OF_TURN, Field.NONE);

  private final Context context;
  private final Book book;
  private final Parties parties;
  private final Archive archive;
  private final Journal journal;
  private final Credentials credentials;
  private final AccessCheck accessCheck;
  private final Vetting vetting;
  private final Restrictions restrictions;
  private final Roster roster;
  private final Publisher publisher;
  private final Rebuild rebuild;
  private final LostWork lostWork;
  private final Counterparties counterparties;
  private final PastRefusals refusals;
  private final AccessChanges access;
  private final Amendments amendments;
  private final Oversight oversight;

  public Reception(
      Context context,
      Restrictions restrictions,
      Book book,
      Parties parties,
      Archive archive,
      Roster roster,
      Counterparties counterparties,
      Journal journal,
      Publisher publisher,
      Rebuild rebuild) {
    this.counterparties = counterparties;
    this.roster = roster;
    this.publisher = publisher;
    this.rebuild = rebuild;
    this.lostWork = new LostWork(context, parties, archive, rebuild);
    this.context = context;
    this.restrictions = restrictions;
    this.book = book;
    this.parties = parties;
    this.archive = archive;
    this.journal = journal;
    this.refusals = new PastRefusals(archive);
    this.amendments = new Amendments(parties, refusals);
    this.credentials = new Credentials(context, this::hasInstructed);
    this.access = new AccessChanges(credentials, refusals);
    this.accessCheck = new AccessCheck(credentials, this::lookUpBriefly);
    this.oversight = new Oversight(context, journal, credentials, this::isSoAlready, this);
    this.vetting = new Vetting(context, book, parties, archive, credentials);
  }

  public Result serve(Command.Request request) {
    MoveList list = oversight.list();
    boolean inList = list.next();
    Result result = oversee(request);
    boolean waits = inList && oversight.endTurn(request);
    if (inList && result instanceof Result.Refused refused) {
      if (refused.reason().putsOff()) {
        list.putOff();
      } else if (list.isOutOfTurn()) {
        return OUT_OF_TURN;
      } else if (!waits) {
        refusals.noteItem(request, refused);
      }
    }
    return result;
  }

  /** No list runs on into the next entry, so no snapshot need hold one. */
  public void endEntry() {
    oversight.list().end();
  }

  private Result oversee(Command.Request request) {
    return switch (request) {
      case Command.Instruct sent ->
          oversight.serve(sent, Sender.fromFile(sent.client(), Rights.TRADER));
      case Access.Signed signed -> serveSigned(signed);
      case Access.FromFile sent ->
          oversight.serve(sent.request(), Sender.fromFile(sent.client(), sent.rights()));
      default -> oversight.serve(request, Sender.SERVER);
    };
  }

  private boolean isSoAlready(Command.Request request) {
    return switch (request) {
      case Command.Open open ->
          book.has(open.account()) && book.whyUnusable(open.account()) == null;
      case Access.Issue issue ->
          credentials.findByToken(issue.grant().tokenSha256()) != null
              || refusals.binding(Subject.issue(issue)) != null;
      case Carding.Add add -> counterparties.trusts(add.card());
      case Command.Publish change -> context.rulebook().has(change.bulletin());
      default -> false;
    };
  }

  public Proposals proposals() {
    return oversight.proposals();
  }

  @Override
  public Result carryOut(Command.Request request, @Nullable Grant signer) {
    return switch (request) {
      case Command.Open open -> open(open.account());

      case Command.Instruct instruct -> instruct(lostWork.marked(instruct));
      case Command.Invalid _ -> new Result.Refused(Refusal.INVALID_ITEM, Field.NONE);
      case Command.Admit admit -> admit(admit.child());
      case Carding change -> counterparties.change(change);
      case Control control -> control(control, signer);
      case Access.Issue issue -> access.issue(issue);
      case Access.Revoke revoke -> access.revoke(revoke);
      case Access.Signed _, Access.FromFile _, Approving _, Command.InOrder _ ->
          new Result.Refused(Refusal.FORBIDDEN, Field.NONE);
      case Command.Restrict restrict -> restrict(restrict);
      case Clearing word -> rebuild.clear(word);
      case Command.RaiseLimit raise -> context.raiseLimit(raise.limit(), raise.value());
      case Command.SetPause change -> parties.allocator().pauses().policies().change(change, book);
      case Command.Shipped pages -> journal.note(pages);
      case Command.Publish change -> publisher.publish(change);
      case Command.MemoryShare share -> context.memory().takeShare(share);
      case Command.RequireTotals rule -> context.requireTotals(rule.required(), rule.revision());
      case Command.ClearAlarms clear -> lostWork.quarantines().clearAlarms(clear.revision());
    };
  }

  private Result serveSigned(Access.Signed signed) {
    Result.Refused refused = accessCheck.check(signed);
    if (refused != null && refused.reason() != Refusal.UNKNOWN_REFERENCE) {
      return refused;
    }
    Grant signer = requireNonNull(credentials.find(signed.signer())).grant();
    return refused != null && signed.request() instanceof Control control
        ? unknown(control, signer.client())
        : oversight.serve(signed.request(), Sender.of(signer));
  }

  @Override
  public boolean hasAnswered(ClientId client, Reference reference) {
    return lookUpBriefly(client, reference) != null
        || refusals.binding(Subject.reference(client, reference)) != null;
  }

  @Override
  public void refuseForGood(Command.Request request, Result.Refused answer) {
    if (request instanceof Command.Instruct move) {
      archive.seed(move.entropy());
      refusals.note(move, answer);
    } else {
      refusals.keep(Subject.issue((Access.Issue) request), answer);
    }
  }

  @Override
  public void markRejected(ClientId client, Reference reference) {
    PartyRow row = requireNonNull(parties.table().find(client, reference));
    parties.party(row).setHold(row.hold().rejected());
  }

  private Result restrict(Command.Restrict request) {
    Result result = restrictions.change(request);
    if (result instanceof Result.Refused refused && refused.reason() == Refusal.NOT_A_CHILD) {
      refusals.keep(Subject.child(requireNonNull(request.child())), refused);
    }
    return result;
  }

  /** A suspension that was refused before its child joined must find its revision overtaken. */
  private Result admit(Newcomer child) {
    int before = roster.joined().size();
    Result result = roster.admit(child);
    if (roster.joined().size() > before && refusals.binding(Subject.child(child.name())) != null) {
      context.closures().set(child.name(), false);
    }
    return result;
  }

  private Result open(AccountPath account) {
    if (!context.memory().hasRoomForAccount()
        && book.whyUnusable(account) == Refusal.UNKNOWN_ACCOUNT) {
      return new Result.Refused(Refusal.MEMORY_FULL, Field.NONE);
    }
    Refusal refusal = book.open(account, context.limits().accounts());
    return refusal == null ? Result.DONE : new Result.Refused(refusal, Field.ACCOUNT);
  }

  public LostWork lostWork() {
    return lostWork;
  }

  public Credentials credentials() {
    return credentials;
  }

  private boolean hasInstructed(ClientId client) {
    return archive.events().after(client, 0, 0).last() > 0 || parties.hasSeen(client);
  }

  public @Nullable Instruction lookUp(
      ClientId client, Reference reference, Abridgement abridgement) {
    PartyRow row = parties.table().find(client, reference);
    return row != null
        ? parties.views().of(row, abridgement)
        : archive.find(client, reference, abridgement);
  }

  public Instruction withNearMiss(ClientId client, Instruction view, Subtree viewer) {
    PartyRow row = view.isUnmatched() ? parties.table().find(client, view.reference()) : null;
    return row == null ? view : parties.views().withNearMiss(view, row, viewer);
  }

  @Override
  public @Nullable Instruction lookUpBriefly(ClientId client, Reference reference) {
    return lookUp(client, reference, Abridgement.BRIEF);
  }

  public BitSet wouldPutOff(
      List<? extends Command.Request> requests, long nowMillis, Pacer.Ahead ahead) {
    BitSet places = new BitSet();
    for (int place = 0;
        place < requests.size() && parties.pacer().isOn(ahead, nowMillis);
        place++) {
      if (Pacer.paces(requests.get(place), context.rulebook().calendar(), nowMillis)) {
        Command.Instruct sale = (Command.Instruct) Access.unsigned(requests.get(place));
        if (parties.pacer().admits((Order.Settle) sale.order(), ahead, nowMillis)) {
          ahead = new Pacer.Ahead(ahead.trades() + 1, ahead.queuedMillis());
        } else if (lookUpBriefly(sale.client(), sale.reference()) == null) {
          places.set(place);
        }
      }
    }
    return places;
  }

  /** What an instruction would be told if there were room for it, or DONE if it would be new. */
  @Override
  public Result rehearse(Command.Request request, long nowMillis) {
    Result answer = request instanceof Access.Signed signed ? accessCheck.check(signed) : null;
    Command.Instruct instruct = lostWork.marked((Command.Instruct) Access.unsigned(request));
    if (answer == null) {
      answer = oversight.rehearse(instruct, nowMillis);
    }
    if (answer == null) {
      answer = answerUnvetted(instruct);
    }
    return answer != null
        ? answer
        : lostWork
            .check(vetting, instruct, hashOfSecret(instruct), nowMillis)
            .filter(refused -> refused.reason() != Refusal.OVERLOADED)
            .map(Result.class::cast)
            .orElse(Result.DONE);
  }

  /** The answer that does not depend on the order's terms being sound, or null. */
  private @Nullable Result answerUnvetted(Command.Instruct request) {
    boolean hasSettled = lostWork.traces().of(request) != null;
    if ((hasSettled || lostWork.traces().showAnotherVersionOf(request)) && !isKnown(request)) {
      Refusal reason = hasSettled ? whyStopped() : Refusal.SETTLED_OTHERWISE;
      return reason == null ? null : new Result.Refused(reason, Field.NONE);
    }
    if (request.order().amendment() > 0 || isKnown(request)) {
      return answerUnderAKnownReference(request);
    }
    return request.reference().isClear() ? whyBarred(request) : UNCLEAR;
  }

  private boolean isKnown(Command.Instruct request) {
    return parties.table().holdsAnySpelling(request.client(), request.reference())
        || archive.holdsAnySpelling(request.client(), request.reference());
  }

  private @Nullable Result answerUnderAKnownReference(Command.Instruct request) {
    PartyRow open = parties.table().find(request.client(), request.reference());
    if (open != null && !open.isByName() && open.weight() != request.order().weight()) {
      return CONFLICT;
    }
    Abridgement enough = Abridgement.toCompareWith(request.order());
    Instruction earlier =
        open != null
            ? parties.views().of(open, enough)
            : archive.find(request.client(), request.reference(), enough);
    if (Amendments.concern(earlier, request.order())) {
      Result answer = amendments.answer(earlier, open, request.order());
      return answer != null ? answer : whyBarred(request);
    }
    if (earlier != null) {
      return earlier.order().isRepeatedBy(request.order())
          ? new Result.Accepted(earlier, false)
          : conflict(earlier.order(), request.order());
    }
    return request.reference().isClear()
        ? new Result.Refused(Refusal.TWIN_REFERENCE, Field.REFERENCE)
        : UNCLEAR;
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

  /** Why it would refuse every new instruction, or null if it would not. */
  public @Nullable Refusal whyClosed() {
    Refusal stop = whyStopped();
    return stop != null ? stop : whyFull(archive.keptWeight());
  }

  private @Nullable Refusal whyStopped() {
    if (context.isFrozen()) {
      return Refusal.FROZEN;
    }
    return context.closures().isDraining() ? Refusal.DRAINING : null;
  }

  private @Nullable Refusal whyFull(long keptWeight) {
    if (keptWeight + parties.weight() >= context.limits().keptInstructions()) {
      return Refusal.HISTORY_FULL;
    }
    return context.memory().hasRoomForInstruction() ? null : Refusal.MEMORY_FULL;
  }

  private Result instruct(Command.Instruct request) {
    archive.seed(request.entropy());
    Result result = judge(request);
    if (result instanceof Result.Refused refused) {
      refusals.note(request, refused);
    }
    return result;
  }

  private Result judge(Command.Instruct request) {
    Result answer = answerUnvetted(request);
    if (answer != null) {
      return answer;
    }
    Refusal full = whyFull(archive.trim());
    if (full != null || oversight.list().isOutOfTurn()) {
      return new Result.Refused(full != null ? full : Refusal.OUT_OF_TURN, Field.NONE);
    }
    if (request.secret() == null
        && request.order() instanceof Order.Settle order
        && order.byName() != null) {
      return new Result.Refused(Refusal.BAD_SECRET, Field.NONE);
    }
    HashLock drawn = hashOfSecret(request);
    Optional<Result.Refused> refused = lostWork.check(vetting, request, drawn, context.nowMillis());
    if (refused.isPresent()) {
      return refused.get();
    }
    Instruction state = carryOut(request, drawn);
    context.runErrands();
    return new Result.Accepted(state, true);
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
    parties.allocator().pauses().stir(request.entropy());
    refusals.noteDate(request);
    PartyRow row = startParty(request, order, drawn);
    context.runErrands();
    return row.isFinished()
        ? requireNonNull(archive.find(request.client(), request.reference(), Abridgement.NONE))
        : parties.views().of(row, request.reference(), order, parties.views().waitOf(row));
  }

  private PartyRow startParty(
      Command.Instruct request, Order.Settle order, @Nullable HashLock drawn) {
    boolean stopped = oversight.stops(request);
    if (order.amendment() > 0 && isKnown(request)) {
      return amendments.replace(request, credentials.subtreeOf(request.client()), stopped);
    }
    HoldState hold = HoldState.NEVER_HELD;
    if (order.held()) {
      hold = hold.heldBy(credentials.subtreeOf(request.client()));
    } else if (context.isInQuarantine() || lostWork.traces().of(request) != null) {
      // It may be an old one that is sent again, and whose cancel was lost.
      hold = hold.doubtedBy(credentials.subtreeOf(request.client()));
    }
    if (stopped) {
      hold = hold.awaitingApproval(credentials.subtreeOf(request.client()));
    }
    if (order.byName() != null) {
      return parties.startByName(request, hold, 0);
    }
    HashLock hash = drawn != null ? drawn : requireNonNull(order.ticket()).hash();
    return parties.start(
        request, hash, drawn == null && vetting.isShadowed(request.client(), hash), hold);
  }

  private Instruction carryOut(Command.Instruct request, @Nullable HashLock drawn) {
    switch (request.order()) {
      case Order.Settle settle -> {
        Order.Settle taken = vetting.asTaken(settle, request.secret());
        return start(request.with(taken), taken, drawn);
      }
      case Order.Move move -> {
        Cause cause = Cause.local(Cause.Kind.MOVE, request);
        book.debit(ResolvedLeg.of(book.get(move.from()), move.leg()), cause);
        book.credit(ResolvedLeg.of(book.get(move.to()), move.leg()), cause);
      }
      case Order.Issue(AccountPath account, Leg leg) ->
          book.credit(
              ResolvedLeg.of(book.get(account), leg), Cause.local(Cause.Kind.ISSUE, request));
      case Order.Redeem(AccountPath account, Leg leg) ->
          book.debit(
              ResolvedLeg.of(book.get(account), leg), Cause.local(Cause.Kind.REDEEM, request));
    }
    return archive.addDone(request.client(), request.reference(), request.order());
  }

  private Result control(Control request, @Nullable Grant signer) {
    ClientId client = signer == null ? request.client() : signer.client();
    Result.Refused bound = refusals.binding(request, client);
    if (bound != null) {
      return bound;
    }
    Subtree sender = signer == null ? Subtree.WHOLE : signer.subtree();
    PartyRow row = parties.table().find(request.client(), request.reference());
    if (row != null) {
      Party party = parties.party(row);
      Result result =
          switch (request) {
            case Command.Cancel _ -> lostWork.cancel(row, sender);
            case Control.Prioritise change -> party.prioritise(change);
            case Control.Hold change when !change.held() && lostWork.barsRelease(row) ->
                LostWork.HALF_FOUND;
            case Control.Hold change -> party.changeHold(change, sender);
          };
      if (result instanceof Result.Refused) {
        refusals.note(request);
        return result;
      }
      context.runErrands();
    }
    Instruction state = lookUpBriefly(request.client(), request.reference());
    if (state == null) {
      return unknown(request, client);
    }
    refusals.note(request);
    return new Result.Accepted(state, false);
  }

  private Result unknown(Control control, ClientId sender) {
    if (sender.equals(control.client())
        && proposals().hasMove(sender, control.reference(), context.nowMillis())) {
      return new Result.Refused(Refusal.MOVE_IS_WAITING, Field.REFERENCE);
    }
    refusals.noteUnknown(control, sender);
    return new Result.Refused(Refusal.UNKNOWN_REFERENCE, Field.REFERENCE);
  }
}
