package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Brings books that have gone back in time level with their neighbours.
 *
 * <ol>
 *   <li>Each neighbour cuts its link, and states what has settled on it since and what is open.
 *   <li>The ledger drops every record of its own, and books the settlements.
 *   <li>It ends each record that a child has open, unless nobody can know how that ended.
 * </ol>
 *
 * A child that answers later goes through the last two while the ledger serves.
 */
public final class Rebuild {
  /**
   * A child's record that waits for a neighbour's answer or an operator's word.
   *
   * @param child null if only the depository has shown it, as are the next two
   * @param saidSettled whether a ledger further down has booked it, with no seal to show
   * @param isSought whether it is no record, but a leg that an instruction seeks. The child may
   *     then be this ledger
   */
  public record Held(
      HashLock hash,
      @Nullable LedgerName child,
      @Nullable Direction direction,
      @Nullable Leg leg,
      boolean saidSettled,
      boolean isSought) {}

  private final Context context;
  private final Links links;
  private final Book book;
  private final Recovery recovery;
  private final Suspense suspense;
  private final Workings workings;
  private final Witnesses witnesses;
  private final Evidence evidence;
  private final Searches searches;
  private final Renumbering renumbering = new Renumbering();

  // The span in which changes that no neighbour saw are lost.
  private long lostFromMillis;
  private long lostUntilMillis;

  /**
   * The parents that were lost along with whoever decides, until they hear that all below have
   * answered.
   */
  private final Set<LedgerName> toldOfLack = new TreeSet<>();

  private boolean waitsForChildren;
  private long restarts;

  public Rebuild(
      Context context,
      Links links,
      Book book,
      Recovery recovery,
      Suspense suspense,
      Workings workings) {
    this.context = context;
    this.links = links;
    this.book = book;
    this.recovery = recovery;
    this.suspense = suspense;
    this.workings = workings;
    this.witnesses = new Witnesses(context.config(), links);
    this.evidence = new Evidence(context, witnesses);
    this.searches =
        new Searches(
            context,
            links,
            suspense,
            witnesses,
            evidence,
            workings,
            () -> restate(List.of(), false));
  }

  /** Why an operator cannot begin one, or null. */
  public @Nullable Refusal whyNot() {
    if (!recovery.mayBeRebuilt()) {
      return recovery.isServing() ? Refusal.NOT_BEHIND : Refusal.WITHHELD;
    }
    LedgerConfig config = context.config();
    boolean hasSealed =
        !config.role().isHub()
            && !links.all().stream().map(Link::neighbour).allMatch(config::trusts);
    return hasSealed && (!context.seals().hasKey() || context.nowMillis() == 0)
        ? Refusal.NO_SEAL_KEY
        : null;
  }

  public void apply(Rebuilding command) {
    switch (command) {
      case Rebuilding.Begin begin -> begin(begin);
      case Rebuilding.Cut(LedgerName asker, Testimony.Request request) -> {
        if (needsCut(asker, request)) {
          cut(links.get(asker), request);
        }
      }
      case Rebuilding.Heard heard -> hear(heard);
      case Rebuilding.GoOn() -> waitsForChildren &= !context.config().role().isHub();
    }
    concludeIfDue();
  }

  private void begin(Rebuilding.Begin begin) {
    if (whyNot() != null) {
      return;
    }
    recovery.beginRebuild(begin.forgotten());
    lostFromMillis = context.nowMillis();
    lostUntilMillis = Math.max(begin.timeMillis(), lostFromMillis);
    waitsForChildren = true;
    witnesses.askAll(lostUntilMillis, lostFromMillis);
    evidence.begin();
    workings.awaitedLegs().forEach(leg -> evidence.await(leg, HolderCode.OWN));
  }

  /** Whether the parents have yet to say what these books lack. */
  public boolean mayLackWork() {
    return isRebuilding() || recovery.awaitsParent();
  }

  private boolean isRebuilding() {
    return recovery.stage() == Recovery.Stage.REBUILDING;
  }

  /**
   * What this neighbour is to be asked, or null. A child may not say much more than the parents
   * have.
   */
  public Testimony.@Nullable Request requestTo(LedgerName neighbour) {
    Witness witness = witnesses.find(neighbour);
    long room =
        evidence.dues.size()
            + 2L * context.limits().locksPerChild()
            + context.memory().mostExpects();
    return witness != null
            && witness.isAbsent()
            && witness.assertions <= room
            && witness.unsettledEnd == null
        ? witness.request
        : null;
  }

  private void hear(Rebuilding.Heard heard) {
    Testimony.Request request = requestTo(heard.from());
    if (request == null
        || request.id() != heard.id()
        || !(isRebuilding() || recovery.isServing())) {
      return;
    }
    Witness witness = requireNonNull(witnesses.find(heard.from()));
    heard.page().items().forEach(item -> evidence.take(witness, item));
    Testimony.End end = heard.page().end();
    if (end == null || !Testimony.isWithinReach(Math.max(end.sent(), end.received()))) {
      return;
    }
    if (!end.rebuilding() && end.received() < witness.link.sent()) {
      witness.request = request.again(witness.link.sent());
      return;
    }
    // A parent that was lost too may have been answered without this child.
    boolean isLate =
        witness.isChild
            && !toldOfLack.isEmpty()
            && (!waitsForChildren || recovery.isExcused(witness.name()));
    if (isRebuilding() && !isLate) {
      witness.end = end;
      return;
    }
    witness.unsettledEnd = end;
    if (!isRebuilding()) {
      passUpWordOf(witness);
      tellIfWhole();
      hearOutLateChildren();
    }
  }

  private void passUpWordOf(Witness late) {
    int code = HolderCode.of(late.name());
    evidence.dues.values().stream()
        .filter(due -> due.holder == code && !due.local && due.abovePosition == 0)
        .forEach(due -> report(due.settlement));
    evidence.unmatched(late).forEach(this::seekAbove);
  }

  private void seekAbove(Assertion one) {
    if (!one.key().local() && one.item() instanceof Testimony.Posted posted) {
      report(posted.settlement());
    }
    if (!one.key().local() || !one.isOpen()) {
      searches.seekForChild(one.key().hash(), one.key().direction(), one.leg());
    }
  }

  private void report(Settlement leg) {
    LedgerName parent = searches.parentIn(leg.leg().tree());
    if (parent != null && toldOfLack.contains(parent)) {
      searches.report(leg);
    }
  }

  private void hearOutLateChildren() {
    for (Witness late : witnesses.all()) {
      if (late.unsettledEnd != null
          && evidence.unmatched(late).noneMatch(one -> searches.awaitsParent(one.key().hash()))) {
        late.end = late.unsettledEnd;
        late.unsettledEnd = null;
        restate(List.of(late), false);
      }
    }
  }

  private boolean hasHeardChildren() {
    return !waitsForChildren
        || witnesses
            .children()
            .allMatch(child -> !child.isAbsent() || recovery.isExcused(child.name()));
  }

  /** Whether only a custodian's or a bank's patience keeps it waiting for a child. */
  public boolean mayGoOn() {
    return isRebuilding() && context.config().role().isHub() && !hasHeardChildren();
  }

  public void concludeIfDue() {
    if (!isRebuilding()
        || !hasHeardChildren()
        || witnesses.all().stream().anyMatch(one -> !one.isChild && one.isAbsent())) {
      return;
    }
    links.all().forEach(link -> link.become(Link.State.SHUT));
    workings.endedAttempts().forEach(evidence.ended::add);
    workings.startAfresh(lostUntilMillis);
    spendCutoffs();
    recovery.endRebuild();
    searches.startAfresh();
    restate(witnesses.all(), true);
    hearOutLateChildren();
  }

  private void spendCutoffs() {
    context
        .aftermath()
        .spendCutoffsUpTo(
            lostUntilMillis == 0 ? 0 : lostUntilMillis + context.ladder().furthestCutoffMillis());
  }

  /**
   * Acts on all that is known, and lets the links to these neighbours go on if they wait for that.
   */
  private void restate(Collection<Witness> resumed, boolean isFirst) {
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
    disownWhatIsClaimed();
    new Restatement(context, book, suspense, witnesses, evidence, renumbering, searches).run();
    for (Witness witness : resumed) {
      if (witness.listens()) {
        witness.link.send(new Message.Resumed());
        reopen(witness.link);
      }
    }
    if (isFirst) {
      workings.restateInstructions();
    } else {
      suspense
          .after(null)
          .map(entry -> entry.settlement().attempt().hash())
          .toList()
          .forEach(workings::offer);
    }
    for (SuspenseEntry offset : suspense.after(null).filter(SuspenseEntry::isOffset).toList()) {
      // A child has booked it, and the parent did not state it.
      Settlement leg = offset.settlement().opposite();

      if (isFirst && context.config().isFund()) {
        report(leg);
      }
      searches.seekForChild(leg.attempt().hash(), leg.direction(), leg.leg());
    }
    evidence.asserted().forEach(this::seekAbove);
    if (isFirst) {
      witnesses.children().filter(child -> child.unsettledEnd != null).forEach(this::passUpWordOf);
    }
    searches.reviewAll();
    suspense.park();
    tellIfWhole();
  }

  private void tellIfWhole() {
    if (witnesses.children().allMatch(Witness::hasSpoken)) {
      toldOfLack.forEach(parent -> links.get(parent).send(new Message.Resumed()));
      toldOfLack.clear();
    }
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
    searches.askAgain(link);
  }

  /** Whether this request is new, and is to be logged. */
  public boolean needsCut(LedgerName asker, Testimony.Request request) {
    Link link = links.find(asker);
    if (link == null
        || request.id()
            < link.cutBy() + (link.state() == Link.State.SHUT && !isRebuilding() ? 0 : 1)
        || !Testimony.isWithinReach(
            Math.max(Math.max(request.sent(), request.received()), link.sent()))) {
      return false;
    }
    if (context.config().trusts(asker)) {
      boolean mayYetBeProved =
          recovery.protection().isReloaded() && !asker.equals(recovery.protection().referee());
      return (recovery.isServing() && !mayYetBeProved)
          || isRebuilding()
          || recovery.stage() == Recovery.Stage.CONFIRMING;
    }
    return recovery.isServing()
        && !isAbsent(asker)
        && !recovery.protection().isReloaded()
        && !isAhead(request, link);
  }

  private static boolean isAhead(Testimony.Request request, Link link) {
    return link.state() != Link.State.SHUT
        && (request.received() > link.sent() || request.acknowledged() > link.received());
  }

  private void cut(Link link, Testimony.Request request) {
    Witness witness = witnesses.find(link.neighbour());
    if (isRebuilding() && witness != null) {
      link.noteCutBy(request.id());
      if (!context.config().role().isRoot()
          && (request.rootIsLost() || context.config().isFund())) {
        waitsForChildren |=
            request.rootIsLost()
                && context.config().role().isHub()
                && witnesses.noteThatRootIsLost();
        toldOfLack.add(link.neighbour());
      }
      if (witness.listens()) {
        // It has since lost the cut that it answered from.
        witness.end = null;
        witness.request = witness.request.again(link.sent());
      }
    } else if (!recovery.isServing()
        || isAhead(request, link)
        || recovery.protection().isReloaded()) {
      recovery.fallBehind();
    } else {
      link.cut(request.id(), Math.max(request.sent(), request.received()));
      recovery.forgetComparison(link.neighbour());
      restarts++;
      workings.cut(link);
      if (witness != null && witness.end != null) {
        witness.end = witness.end.ofOneThatIsRebuilt();
      }
    }
  }

  /** What to tell a neighbour that is being rebuilt, or null if it must wait. */
  public @Nullable Deposition answer(
      LedgerName asker, Testimony.Request request, Supplier<Postings> postings) {
    Link link = links.get(asker);
    if (link.cutBy() != request.id()) {
      return null;
    }
    Deposer deposer = new Deposer(context, link, request, suspense, renumbering);
    Role role = context.config().role();
    if (isRebuilding()) {
      // An institution has lost what its own clients were told.
      boolean sure = role != Role.INSTITUTION && witnesses.children().allMatch(Witness::isSure);
      return context.config().trusts(asker) && role != Role.CENTRAL_BANK && hasHeardChildren()
          ? deposer.whileRebuilding(postings.get(), workings, evidence, sure, witnesses.lacksSome())
          : null;
    }
    boolean outcomesToCome =
        context.config().trusts(asker)
            ? role == Role.CENTRAL_BANK && workings.awaitsDecision()
            : holdsRecordOf(asker)
                || workings.relays().stream().anyMatch(relay -> relay.recordsOf(asker) > 0);
    boolean isAll =
        context.config().trusts(asker) || Stream.of(Tree.values()).noneMatch(searches::mayFindMore);
    return recovery.isServing() && link.state() == Link.State.CUT && !outcomesToCome
        ? deposer.whileServing(postings.get(), workings.relays(), evidence.undecided, isAll)
        : null;
  }

  private boolean holdsRecordOf(LedgerName child) {
    Witness witness = witnesses.find(child);
    return witness != null && witness.assertions > 0;
  }

  /** Takes a message that ends a cut or a doubt, and says whether it was one. */
  public boolean receive(Link sender, @Nullable Message message) {
    if (message instanceof Message.Resumed && sender.state() == Link.State.CUT) {
      reopen(sender);
      return true;
    } else if (message instanceof Message.Resumed) {
      return noteWhole(sender);
    } else if (message
        instanceof Message.Restated(var attempt, var secret, var kind, var direction, var leg)) {
      Settlement settlement = new Settlement(attempt, secret, kind, direction, leg);
      return takeFromParent(sender, settlement) || takeFromChild(sender, settlement);
    } else if (message instanceof Message.Seek seek) {
      return searches.fromChild(sender, seek);
    } else if (message instanceof Message.Unseen answer) {
      boolean isFromParent = searches.fromParent(sender, answer);
      hearOutLateChildren();
      return isFromParent;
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
    } else if (!(message instanceof Message.Release release
        && evidence.undecided.remove(release.attempt()))) {
      return false;
    }
    restate(List.of(), false);
    return true;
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

  private boolean takeFromParent(Link sender, Settlement leg) {
    if (!sender.neighbour().equals(searches.parentIn(leg.leg().tree()))) {
      return false;
    }
    if (evidence.assertions.containsKey(leg.attempt().hash())) {
      evidence.due(leg, false).abovePosition = context.messagePosition();
      restate(List.of(), false);
    } else {
      Due due = new Due(leg, false);
      due.abovePosition = context.messagePosition();
      suspense.add(new SuspenseEntry(leg, due.placing(), false, null));
      workings.offer(leg.attempt().hash());
      suspense.park();
    }
    suspense.net(leg);
    searches.found(leg);
    hearOutLateChildren();
    return true;
  }

  /** From a ledger that answered this child late. It counts for no more than it would have then. */
  private boolean takeFromChild(Link sender, Settlement leg) {
    Witness child = witnesses.find(sender.neighbour());
    if (child == null || !child.isChild || !child.lacksSome()) {
      return false;
    }
    if (suspense.find(leg.attempt().hash(), leg.direction(), leg.leg()) != null) {
      return true;
    }
    if (context.config().role().isHub()) {
      report(leg);
    } else {
      evidence.take(child, new Testimony.Posted(0, leg, Via.NONE, Seal.NONE));
      restate(List.of(), false);
    }
    return true;
  }

  /** Null unless the account is the omnibus of a child that can be told. */
  private @Nullable Link linkBelow(AccountPath account) {
    Link link = account.isOmnibus() && book.has(account) ? links.find(account.child()) : null;
    return link != null && link.state() == Link.State.OPEN ? link : null;
  }

  public Result clear(Clearing request) {
    return switch (request) {
      case Clearing.Allocate allocate -> {
        Result result = suspense.allocate(allocate, linkBelow(allocate.account()));
        searches.review(allocate.hash());
        yield result;
      }
      case Clearing.Decide decide -> decide(decide);
    };
  }

  private Result decide(Clearing.Decide word) {
    Boolean earlier = evidence.rulings.get(word.hash());
    if (earlier != null && earlier == word.settled()) {
      return Result.DONE;
    }
    Refusal refusal =
        evidence.holds(word.hash()) && !searches.awaitsParent(word.hash())
            ? new Inference(context.config(), book, witnesses, evidence).rule(word)
            : ruleOut(word);
    if (refusal != null) {
      return new Result.Refused(refusal, Field.HASH);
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

  /** Whether it has been asked, and has not said all. */
  public boolean isAbsent(LedgerName neighbour) {
    Witness witness = witnesses.find(neighbour);
    return witness != null && witness.isAbsent();
  }

  public List<LedgerName> absent() {
    return lostUntilMillis == 0
        ? List.of()
        : witnesses.all().stream()
            .filter(one -> one.isAbsent() && one.unsettledEnd == null)
            .map(Witness::name)
            .toList();
  }

  /** Those, and the children that lack an answer from further down. */
  public List<LedgerName> incomplete() {
    return witnesses.all().stream().filter(Witness::lacksSome).map(Witness::name).toList();
  }

  public List<Held> held() {
    return isRebuilding()
        ? List.of()
        : Stream.concat(evidence.held().stream(), searches.held()).toList();
  }

  /** Changes whenever a link's positions may have jumped. It is no part of the state. */
  public long restarts() {
    return restarts;
  }

  public Searches searches() {
    return searches;
  }

  public Suspense suspense() {
    return suspense;
  }

  /** It follows from this state, so clearing alarms does not end it. */
  public Map<Alarm, Long> standingAlarms() {
    long open =
        (long) suspense.size()
            + absent().size()
            + searches.waiting()
            + Math.max(evidence.assertions.size(), evidence.undecided.size());
    return open == 0 || isRebuilding() ? Map.of() : Map.of(Alarm.SUSPENSE, open);
  }

  /** Why these balances would be untrue, or null. */
  public @Nullable Refusal whyUnreadable(@Nullable AccountPath account, Predicate<Asset> assets) {
    if (account != null && account.isOmnibus()) {
      return isAbsent(account.child()) && !context.config().role().isHub()
          ? Refusal.CHILD_UNHEARD
          : null;
    }
    return context.aftermath().hasUnbooked(assets) ? Refusal.IN_SUSPENSE : null;
  }

  /** The time of the books that it was last rebuilt from. */
  public long lostFromMillis() {
    return lostFromMillis;
  }

  /** When that rebuild began, or 0 if there has been none. */
  public long lostUntilMillis() {
    return lostUntilMillis;
  }

  public Section section() {
    return Section.flat("rebuild", this::write, this::restore);
  }

  private void write(ByteWriter out) {
    witnesses.write(
        out.writeLong(lostFromMillis).writeLong(lostUntilMillis).writeBoolean(waitsForChildren));
    evidence.write(out);
    renumbering.write(out);
    searches.write(out);
    out.writeList(toldOfLack, LedgerName::write);
  }

  private void restore(ByteReader in) {
    lostFromMillis = in.readLong();
    lostUntilMillis = in.readLong();
    waitsForChildren = in.readBoolean();
    witnesses.restore(in);
    evidence.restore(in);
    renumbering.restore(in);
    searches.restore(in);
    toldOfLack.addAll(in.readList(LedgerName::read));
    spendCutoffs();
  }
}
