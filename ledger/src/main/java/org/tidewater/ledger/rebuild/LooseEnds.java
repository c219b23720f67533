package org.tidewater.ledger.rebuild;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Via;

/** Acts on a rebuild's evidence, and again whenever a late neighbour or an operator adds to it. */
final class LooseEnds {
  private final Context context;
  private final Links links;
  private final Book book;
  private final Suspense suspense;
  private final Workings workings;
  private final Witnesses witnesses;
  private final Evidence evidence;
  private final Renumbering renumbering;
  final Searches searches;
  final Agreement agreement;
  final Booking booking;

  /**
   * The parents that were lost with whoever decides, until they hear that all below have spoken.
   */
  final Set<LedgerName> toldOfLack = new TreeSet<>();

  long restarts;

  LooseEnds(
      Context context,
      Links links,
      Book book,
      Suspense suspense,
      Workings workings,
      Witnesses witnesses,
      Evidence evidence,
      Renumbering renumbering) {
    this.context = context;
    this.links = links;
    this.book = book;
    this.suspense = suspense;
    this.workings = workings;
    this.witnesses = witnesses;
    this.evidence = evidence;
    this.renumbering = renumbering;
    this.agreement = new Agreement(context, book, suspense);
    this.booking = new Booking(context.config().role(), suspense, witnesses, evidence);
    this.searches =
        new Searches(
            context,
            links,
            suspense,
            witnesses,
            evidence,
            workings,
            () -> restate(List.of(), false));
    context.aftermath().findDebtorsBy(this::mayOwe);
  }

  /** A root stops no whole branch for one leg. */
  private boolean mayOwe(LedgerName child, Asset asset) {
    if (context.config().role().isRoot()) {
      return false;
    }
    Witness witness = searches.hasStrayDebit(asset) ? witnesses.find(child) : null;
    return suspense.awaitsEcho(child, asset) || (witness != null && !witness.listens());
  }

  /** The ledger has heard enough, and has dropped its own records. */
  void beginBooking() {
    restart(witnesses.children().filter(child -> !child.listens()).toList());
    booking.begin();
  }

  void book(int steps) {
    Inference inference = inference();
    Restatement books = restatement();
    for (int left = steps; left > 0 && booking.isUnderWay(); left--) {
      booking.step(inference, books);
    }
    restarts++;
  }

  void conclude() {
    if (context.config().role() == Role.DEPOSITORY && !witnesses.lacksSomeBelow()) {
      toldOfLack.clear();
    }
    searches.startAfresh();
    restate(witnesses.all(), true);
    hearOutLateChildren();
  }

  /** The journal has answered what a late word had asked of it. */
  void recalled() {
    hearOutLateChildren();
    restate(List.of(), false);
  }

  void goOnWithoutAChild() {
    restate(List.of(), false);
  }

  void hearLate(Witness child) {
    passUpWordOf(child);
    tellIfWhole();
    hearOutLateChildren();
  }

  /**
   * Acts on all that is known, and lets the links to these neighbours go on if they wait for that.
   */
  private void restate(Collection<Witness> resumed, boolean isFirst) {
    restart(resumed);
    disownWhatIsClaimed();
    Restatement restatement = restatement();
    restatement.run();
    for (Witness witness : resumed) {
      if (witness.listens()) {
        agreement.compareWithChild(witness, () -> restatement.unknownTo(witness));
        witness.link.send(new Message.Resumed());
        reopen(witness.link);
      }
    }
    if (isFirst) {
      // Before any search, which a parent that lacks the word would answer with UNSEEN.
      witnesses.children().filter(child -> child.unsettledEnd != null).forEach(this::passUpWordOf);
      workings.restateInstructions();
    } else {
      workings.offerToAll();
    }
    for (SuspenseEntry offset : suspense.after(null).filter(SuspenseEntry::isOffset).toList()) {
      // A child has booked it, and the parent did not state it.
      Settlement leg = offset.settlement().opposite();

      Scope scope = offset.posting().receipt().scope();
      if (isFirst && context.config().isFund()) {
        report(leg, scope);
      }
      searches.seekForChild(leg.attempt().hash(), leg.direction(), leg.leg(), scope);
    }
    evidence.asserted().forEach(this::seekAbove);
    searches.reviewAll();
    suspense.park();
    tellIfWhole();
  }

  private void restart(Collection<Witness> resumed) {
    for (Witness witness : resumed) {
      Testimony.End end = witness.end;
      if (end != null && !end.rebuilding()) {
        witness.link.restart(/* lastSent= */ end.received(), /* lastReceived= */ end.sent());
      } else {
        witness.link.restart(
            Link.pastAll(witness.request.id(), witness.link.sent()), witness.link.received());
      }
    }
    restarts++;
  }

  Restatement restatement() {
    return new Restatement(
        context, book, suspense, witnesses, evidence, renumbering, searches, inference());
  }

  private Inference inference() {
    return new Inference(
        context,
        book,
        witnesses,
        evidence,
        context.config().role() == Role.DEPOSITORY && !toldOfLack.isEmpty());
  }

  /** No child's bare word takes a leg from an instruction that has claimed it. */
  private void disownWhatIsClaimed() {
    for (Due due : evidence.dues.values()) {
      HashLock hash = due.attempt().hash();
      if (due.stage == Due.Stage.SUSPENDED
          && !suspense.wasAllocated(hash)
          && suspense.find(hash, due.settlement.direction(), due.leg()) == null) {
        due.name(HolderCode.OWN);
      }
    }
  }

  private void reopen(Link link) {
    link.become(Link.State.OPEN);
    workings.reopened(link);
    suspense.forgetEchoes(link.neighbour());
    searches.askAgain(link);
  }

  private void passUpWordOf(Witness late) {
    int code = HolderCode.of(late.name());
    evidence.dues.values().stream()
        .filter(due -> due.holder == code && !due.local && due.abovePosition == 0)
        .forEach(due -> report(due.settlement, due.scope));
    evidence.unmatched(late).forEach(this::seekAbove);
  }

  private void seekAbove(Assertion one) {
    Scope scope = Scopes.fromChild(context.config(), one.scope());
    if (!one.key().local() && one.item() instanceof Testimony.Posted posted) {
      report(posted.settlement(), scope);
    }
    if (!one.key().local() || !one.isOpen()) {
      searches.seekForChild(one.key().hash(), one.key().direction(), one.leg(), scope);
    }
  }

  private void report(Settlement leg, @Nullable Scope scope) {
    LedgerName parent = searches.parentIn(leg.leg().tree());
    if (parent != null && toldOfLack.contains(parent)) {
      searches.report(leg, scope);
    }
  }

  private void tellIfWhole() {
    if (!toldOfLack.isEmpty() && hasToldAll()) {
      toldOfLack.forEach(parent -> links.get(parent).send(new Message.Resumed()));
      toldOfLack.clear();
    }
  }

  /** The other root must first hear of the trades that a late child shows. */
  private boolean hasToldAll() {
    if (!context.config().role().isRoot()) {
      return witnesses.children().allMatch(Witness::hasSpoken);
    }
    Inference inference = inference();
    return !witnesses.lacksSomeBelow()
        && evidence.asserted().stream()
            .noneMatch(one ->
                one.kind() == Kind.TRADE && !one.isOpen() && inference.isNewsToTheCashRoot(one));
  }

  private void hearOutLateChildren() {
    for (Witness late : witnesses.all()) {
      if (late.unsettledEnd != null
          && !evidence.recollection.isAwaited()
          && evidence.unmatched(late).noneMatch(searches::awaitsParent)) {
        late.end = late.unsettledEnd;
        late.unsettledEnd = null;
        restate(List.of(late), false);
      }
    }
  }

  /** Takes a message that ends a cut or a doubt, and says whether it was one. */
  boolean receive(Link sender, @Nullable Message message) {
    if (message instanceof Message.Resumed && sender.state() == Link.State.CUT) {
      reopen(sender);
      return true;
    } else if (message instanceof Message.Resumed) {
      return noteWhole(sender);
    } else if (message instanceof Message.Restated one) {
      Settlement leg =
          new Settlement(one.attempt(), one.secret(), one.kind(), one.direction(), one.leg());
      return takeFromParent(
              sender, leg, Scopes.fromParent(context.config(), one.scope()), one.seal())
          || takeFromChild(sender, leg, Scopes.fromChild(context.config(), one.scope()));
    } else if (message instanceof Message.Echo(var asset)) {
      return suspense.takeEcho(sender.neighbour(), asset);
    } else if (message instanceof Message.Seek seek) {
      return searches.fromChild(sender, seek);
    } else if (message instanceof Message.Unseen answer) {
      boolean isFromParent = searches.fromParent(sender, answer);
      hearOutLateChildren();
      return isFromParent;
    } else if (message instanceof Message.Decided proof && bearsOutRuling(sender, proof)) {
      return true;
    } else if (message instanceof Message.Hold(var attempt) && wasForgotten(sender, attempt)) {
      // A HOLD may cross this ledger's proof of that trade, and nothing follows it then.
      if (!evidence.ended.contains(attempt)) {
        evidence.undecided.add(attempt);
      }
      return true;
    } else if (message instanceof Message.Decided proof && isLateNews(sender, proof.attempt())) {
      if (!evidence.decided.containsKey(proof.attempt())
          && !evidence.ended.contains(proof.attempt())) {
        evidence.takeFromOtherRoot(new Testimony.Decided(0, proof));
        restate(List.of(), false);
      }
      return true;
    } else if (evidence.undecided.isEmpty()
        || !sender.neighbour().equals(context.config().otherRoot())) {
      return false;
    } else if (message instanceof Message.Decided decided
        && evidence.undecided.contains(decided.attempt())) {
      long position = context.config().role() == Role.DEPOSITORY ? context.messagePosition() : 0;
      evidence.take(
          new Testimony.Decided(
              position, new Message.Decided(decided.attempt(), decided.secret())));
      evidence.undecided.remove(decided.attempt());
      if (context.config().role() == Role.CENTRAL_BANK) {
        // It ends a HOLD that has crossed this proof. The depository has no lock left to refund.
        sender.send(new Message.Release(decided.attempt()));
      }
    } else if (!(message instanceof Message.Release release
        && evidence.undecided.remove(release.attempt()))) {
      return false;
    } else {
      evidence.ended.add(release.attempt());
    }
    restate(List.of(), false);
    return true;
  }

  /** A rebuilt depository matches no attempt this old, so only its lost books can have had it. */
  private boolean wasForgotten(Link sender, Attempt attempt) {
    return context.config().role() == Role.DEPOSITORY
        && sender.neighbour().equals(context.config().otherRoot())
        && attempt.cutoff().epochMillis() <= context.aftermath().spentCutoffMillis();
  }

  private boolean isLateNews(Link sender, Attempt attempt) {
    return context.config().role() == Role.CENTRAL_BANK
        && sender.neighbour().equals(context.config().otherRoot())
        && witnesses.otherRootLacksSome()
        && !evidence.undecided.contains(attempt);
  }

  /** The depository's proof may cross the word of this ledger's operator. */
  private boolean bearsOutRuling(Link sender, Message.Decided proof) {
    return context.config().role() == Role.CENTRAL_BANK
        && sender.neighbour().equals(context.config().otherRoot())
        && evidence.rulings.getOrDefault(proof.attempt().hash(), false)
        && !evidence.undecided.contains(proof.attempt());
  }

  /** Every ledger below this child has now answered. */
  private boolean noteWhole(Link sender) {
    Witness child = witnesses.find(sender.neighbour());
    if (child != null && child.unsettledEnd != null) {
      child.unsettledEnd = child.unsettledEnd.lackingNone();
      tellIfWhole();
    } else if (child != null && child.end != null && child.end.lacksSome()) {
      child.end = child.end.lackingNone();
      restate(List.of(), false);
    }
    return child != null;
  }

  private boolean takeFromParent(Link sender, Settlement leg, @Nullable Scope scope, Seal seal) {
    if (!sender.neighbour().equals(searches.parentIn(leg.leg().tree()))) {
      return false;
    }
    if (leg.isDebit()) {
      sender.send(new Message.Echo(leg.leg().asset()));
    }
    boolean isAsserted = evidence.assertions.containsKey(leg.attempt().hash());
    Due due = isAsserted ? evidence.due(leg, false) : new Due(leg, false);
    due.abovePosition = context.messagePosition();
    due.seal = seal;
    due.learn(scope);
    if (isAsserted) {
      restate(List.of(), false);
    } else {
      suspense.add(new SuspenseEntry(leg, due.placing(), false, null));
      workings.offer(leg.attempt().hash());
      suspense.park();
    }
    suspense.net(leg);
    if (!searches.found(leg)) {
      workings.offerToAll();
    }
    hearOutLateChildren();
    return true;
  }

  /** From a ledger that answered this child late. It counts for no more than it would have then. */
  private boolean takeFromChild(Link sender, Settlement leg, @Nullable Scope scope) {
    Witness child = witnesses.find(sender.neighbour());
    if (child == null || !child.isChild || !child.lacksSome()) {
      return false;
    }
    if (suspense.find(leg.attempt().hash(), leg.direction(), leg.leg()) != null) {
      return true;
    }
    if (context.config().role().isHub() || Scopes.isAbove(scope)) {
      report(leg, scope);
    } else {
      evidence.take(child, new Testimony.Posted(0, leg, Via.NONE, Seal.NONE, scope));
      restate(List.of(), false);
    }
    return true;
  }

  /** Null unless the account is the omnibus of a child that can be told. */
  private @Nullable Link linkBelow(AccountPath account) {
    Link link = account.isOmnibus() && book.has(account) ? links.find(account.child()) : null;
    return link != null && link.state() == Link.State.OPEN ? link : null;
  }

  Result clear(Clearing request) {
    return switch (request) {
      case Clearing.Allocate allocate -> {
        Result result = suspense.allocate(allocate, linkBelow(allocate.account()));
        searches.review(allocate.hash());
        yield result;
      }
      case Clearing.Decide decide -> decide(decide);
      case Clearing.StateLeg word -> stateLeg(word);
    };
  }

  private Result stateLeg(Clearing.StateLeg word) {
    Testimony.Decided trade = evidence.legless.get(word.hash());
    if (trade == null) {
      boolean isRepeat =
          evidence.rulings.getOrDefault(word.hash(), false)
              && suspense.legsUnder(word.hash()).stream()
                  .anyMatch(one -> one.leg().equals(word.leg()));
      return isRepeat ? Result.DONE : new Result.Refused(Refusal.AMOUNT_NOT_LOST, Field.HASH);
    } else if (context.config().branch(word.leg().tree()) == null) {
      return new Result.Refused(Refusal.ASSET_NOT_HELD_HERE, Field.ASSET);
    }
    evidence.rulings.put(word.hash(), true);
    inference().takeLeg(trade, word.leg(), searches);
    restate(List.of(), false);
    return Result.DONE;
  }

  private Result decide(Clearing.Decide word) {
    if (!word.settled() && evidence.legless.containsKey(word.hash())) {
      // The other leg is booked, though the operator may have looked before that was known here.
      return new Result.Refused(Refusal.DECIDED_OTHERWISE, Field.HASH);
    }
    Boolean earlier = evidence.rulings.get(word.hash());
    Inference inference = inference();
    Testimony.Decided legless = word.settled() ? evidence.legless.get(word.hash()) : null;
    if (legless != null && inference.receiversOf(word.hash(), searches).isEmpty()) {
      // A payer that is sure of the amount has needed no ruling.
      return new Result.Refused(Refusal.AMOUNT_UNPROVED, Field.HASH);
    }
    if (earlier == null || earlier != word.settled()) {
      Refusal refusal =
          evidence.holds(word.hash()) && !searches.awaitsParent(word.hash())
              ? inference.rule(word)
              : ruleOut(word);
      if (refusal != null) {
        return new Result.Refused(refusal, Field.HASH);
      }
    } else if (legless == null) {
      return Result.DONE;
    }
    if (legless != null) {
      // The word covers only the amounts that the operator could see.
      inference.findLeg(legless, searches, true);
    }
    restate(List.of(), false);
    return Result.DONE;
  }

  private @Nullable Refusal ruleOut(Clearing.Decide word) {
    Refusal refusal = searches.whyNotRuleOut(word.hash());
    if (refusal != null || (word.settled() && !evidence.legless.containsKey(word.hash()))) {
      return refusal != null ? refusal : Refusal.NOBODY_SAW_IT_SETTLE;
    }
    evidence.rulings.put(word.hash(), word.settled());
    return null;
  }
}
