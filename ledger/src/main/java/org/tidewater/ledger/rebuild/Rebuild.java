package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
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
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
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
  /** Old books that serve are found out as soon as any other neighbour compares its link. */
  private static final long JUST_MENDED_MILLIS = 3_600_000;

  /** How many open records take as much heap as one settlement in the evidence. */
  private static final int RECORDS_A_DUE = 4;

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
  private final Recovery recovery;
  private final Suspense suspense;
  private final Workings workings;
  private final Witnesses witnesses;
  private final Evidence evidence;
  private final LooseEnds looseEnds;
  private final EarlyBooking early;
  private final Doubts doubts;
  private final Agreement agreement;
  private final LastHeard lastHeard;
  private final LossProofs proofs;
  private final Renumbering renumbering = new Renumbering();

  // The span in which changes that no neighbour saw are lost.
  private long lostFromMillis;
  private long lostUntilMillis;

  /** The silent children that a hub has gone on without. */
  private final Set<LedgerName> passedOver = new TreeSet<>();

  /** Whether this rebuild has dropped the old records, and begun its epoch. */
  private boolean hasStartedAfresh;

  private record Progress(List<LedgerName> passedOver, boolean hasStartedAfresh) {}

  public Rebuild(
      Context context,
      Links links,
      Book book,
      Recovery recovery,
      Suspense suspense,
      Workings workings) {
    this.context = context;
    this.links = links;
    this.recovery = recovery;
    this.suspense = suspense;
    this.workings = workings;
    this.witnesses = new Witnesses(context.config(), context.closures(), links);
    this.evidence = new Evidence(context, witnesses);
    this.looseEnds =
        new LooseEnds(context, links, book, suspense, workings, witnesses, evidence, renumbering);
    this.early = new EarlyBooking(suspense, witnesses, evidence);
    this.agreement = looseEnds.agreement;
    this.proofs = new LossProofs(context, links, witnesses, evidence);
    this.lastHeard = new LastHeard(context, links);
    this.doubts = new Doubts(context, witnesses, evidence, looseEnds.searches, suspense, agreement);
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
      case Rebuilding.Disproved(LedgerName child, Testimony.Posted proof) -> {
        if (recovery.isServing() && proofs.proves(child, proof)) {
          recovery.fallBehind();
        }
      }
      case Rebuilding.Heard heard -> hear(heard);
      case Rebuilding.Recalled page -> recall(page);
      case Rebuilding.BookMore(int steps) -> bookMore(steps);
      case Rebuilding.GoOn() -> goOn();
    }
    concludeIfDue();
  }

  private void begin(Rebuilding.Begin begin) {
    if (whyNot() != null) {
      return;
    }
    lostFromMillis = lastHeard.wentBackToMillis(recovery);
    recovery.beginRebuild(begin.forgotten());
    recollection().noteForgotten(lastLostCutoffMillis());
    lostUntilMillis = Math.max(begin.timeMillis(), context.nowMillis());
    passedOver.clear();
    hasStartedAfresh = false;
    witnesses.askAll(lostUntilMillis, context.nowMillis());
    evidence.begin();
    agreement.begin();
    // An institution's parent, if it were lost in turn, would see which settlements were funds'.
    if (context.config().role() != Role.INSTITUTION) {
      early.begin();
    }
    workings.awaitedLegs().forEach(leg -> evidence.await(leg, HolderCode.OWN));
  }

  /** Whether the parents have yet to say what these books lack. */
  public boolean mayLackWork() {
    return isRebuilding() || recovery.awaitsParent();
  }

  public boolean isRebuilding() {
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
            && !isBooking()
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
    for (Testimony.Item item : heard.page().items()) {
      if (item instanceof Testimony.Total total) {
        agreement.hear(heard.from(), total);
      } else if (item instanceof Testimony.Noticed(var notice)) {
        workings.hear(heard.from(), notice);
      } else if (!(item instanceof Testimony.Through)) {
        evidence.take(witness, item);
      }
      early.hear(witness, item);
    }
    Testimony.End end = heard.page().end();
    if (end == null || !Testimony.isWithinReach(Math.max(end.sent(), end.received()))) {
      return;
    }
    witnesses
        .children()
        .filter(child -> child.isGone() && evidence.implicates(child))
        .forEach(child -> context.closures().forgetLeaving(child.name()));
    if (!end.rebuilding() && end.received() < witness.link.sent()) {
      witness.request = request.again(witness.link.sent());
      return;
    }
    // A parent that was lost too may have been answered without this child.
    boolean isLate = witness.isChild && mayHaveAnsweredAbove() && !waitsFor(witness);
    if (isRebuilding() && !isLate) {
      witness.end = end;
      return;
    }
    witness.unsettledEnd = end;
    if (!isRebuilding()) {
      looseEnds.hearLate(witness);
    }
  }

  /** That parent cannot place a leg of which only the missing child knew, so it must be sought. */
  private boolean mayHaveAnsweredAbove() {
    return context.config().role().isRoot()
        ? !looseEnds.toldOfLack.isEmpty()
        : witnesses.all().stream().anyMatch(one -> !one.isChild && one.link.cutBy() != 0);
  }

  public LossProofs proofs() {
    return proofs;
  }

  public Recollection recollection() {
    return evidence.recollection;
  }

  private void recall(Rebuilding.Recalled page) {
    boolean wasAwaited = recollection().isAwaited();
    recollection().take(page);
    if (wasAwaited && !recollection().isAwaited() && recovery.isServing()) {
      looseEnds.recalled();
    }
  }

  private boolean hasHeardChildren() {
    return witnesses.children().noneMatch(child -> child.isAbsent() && waitsFor(child));
  }

  private boolean waitsFor(Witness child) {
    return !passedOver.contains(child.name()) && !recovery.isExcused(child.name());
  }

  private Stream<Witness> silentChildren() {
    return witnesses
        .children()
        .filter(child -> child.isAbsent() && waitsFor(child) && !early.isPaused(child));
  }

  /** Whether only a custodian's or a bank's patience keeps it waiting for a child. */
  public boolean mayGoOn() {
    return isRebuilding()
        && context.config().role().isHub()
        && silentChildren().findAny().isPresent();
  }

  private void goOn() {
    if (mayGoOn()) {
      silentChildren().map(Witness::name).toList().forEach(passedOver::add);
    }
  }

  public void concludeIfDue() {
    if (!isRebuilding() || isBooking()) {
      return;
    }
    if (!hasHeardChildren()
        || recollection().isAwaited()
        || witnesses.all().stream().anyMatch(one -> !one.isChild && one.isAbsent())
        || proofs.asksParentAgain()) {
      bookEarly();
      return;
    }
    early.end();
    links.all().forEach(link -> link.become(Link.State.SHUT));
    startAfresh();
    workings.hasHeardEnough();
    looseEnds.beginBooking();
    endIfBooked();
  }

  private void bookEarly() {
    Restatement books = looseEnds.restatement();
    // What is kept for a silent child must not fill the heap, unless an operator takes that risk.
    boolean isFull = evidence.dues.size() > context.memory().mostExpects() / RECORDS_A_DUE;
    early.run(
        child ->
            (waitsFor(child) || (isFull && !recovery.isExcused(child.name())))
                && requestTo(child.name()) != null,
        (due, child) -> {
          startAfresh();
          return books.tryToBook(due, child);
        });
  }

  private void startAfresh() {
    if (!hasStartedAfresh) {
      hasStartedAfresh = true;
      workings.endedAttempts().forEach(evidence.ended::add);
      workings.startAfresh(lostFromMillis, lostUntilMillis);
      spendCutoffs();
    }
  }

  /**
   * Whether it has heard enough, and waits only for its leader to log {@link Rebuilding.BookMore}.
   */
  public boolean isBooking() {
    return looseEnds.booking.isUnderWay();
  }

  /** The same, or a restore has more instructions to give up than one entry may visit. */
  public boolean needsSteps() {
    return isBooking() || recovery.isConfirmed();
  }

  private void bookMore(int steps) {
    if (isBooking()) {
      looseEnds.book(steps);
      endIfBooked();
    }
  }

  private void endIfBooked() {
    if (isBooking()) {
      return;
    }
    recovery.endRebuild();
    looseEnds.conclude();
    if (!agreement.holdsWithParents()) {
      links.all().forEach(link -> link.become(Link.State.SHUT));
      context.raise(Alarm.OMNIBUS_MISMATCH);
      recovery.fallBehind();
    }
  }

  private void spendCutoffs() {
    context.aftermath().spendCutoffsUpTo(lastLostCutoffMillis());
  }

  /** No attempt that the last rebuild's lost books saw has a later one. */
  private long lastLostCutoffMillis() {
    return lostUntilMillis == 0 ? 0 : lostUntilMillis + context.ladder().furthestCutoffMillis();
  }

  /** Whether this request is new, and is to be logged. */
  public boolean needsCut(LedgerName asker, Testimony.Request request) {
    Link link = links.find(asker);
    if (link == null
        || request.id() == Testimony.Request.CHALLENGE
        || isBooking()
        || request.id()
            < link.cutBy() + (link.state() == Link.State.SHUT && !isRebuilding() ? 0 : 1)
        || !Testimony.isWithinReach(
            Math.max(Math.max(request.sent(), request.received()), link.sent()))) {
      return false;
    }
    if (context.config().trusts(asker)) {
      // A lost parent proves nothing. Books that wait for it keep silent until their operator
      // vouches for them or rebuilds them, unless the request itself shows that they are old.
      // Books whose link is not open date from this very rebuild, and have nothing to prove to it.
      boolean mayYetBeProved =
          recovery.protection().isReloaded()
              ? !asker.equals(recovery.protection().referee())
              : recovery.isUnheard(asker)
                  && link.state() == Link.State.OPEN
                  && !showsOldBooks(request, link);
      return (recovery.isServing() && !mayYetBeProved)
          || isRebuilding()
          || recovery.stage() == Recovery.Stage.CONFIRMING;
    }
    return recovery.isServing()
        && !isAbsent(asker)
        && !recovery.protection().isReloaded()
        && !isAhead(request, link);
  }

  private boolean showsOldBooks(Testimony.Request request, Link link) {
    return isAhead(request, link) || wasMendedByTheseBooks(request, link);
  }

  private static boolean isAhead(Testimony.Request request, Link link) {
    return link.state() != Link.State.SHUT
        && (request.received() > link.sent() || request.acknowledged() > link.received());
  }

  /**
   * Whether this ledger has just come back from a loss on the word of books that their operator now
   * gives up. Both ends may then have forgotten the same settlements.
   */
  private boolean wasMendedByTheseBooks(Testimony.Request request, Link link) {
    return context.loss().epoch() != 0
        && context.nowMillis() - context.loss().untilMillis() < JUST_MENDED_MILLIS
        && !context.config().role().isRoot()
        && context.config().trusts(link.neighbour())
        && link.state() == Link.State.OPEN
        && link.received() <= request.sent();
  }

  private void cut(Link link, Testimony.Request request) {
    link.partedAfter(request.since());
    Witness witness = witnesses.find(link.neighbour());
    if (isRebuilding() && witness != null) {
      link.noteCutBy(request.id());
      // It will say no more until it has been answered, which is after all children have spoken.
      early.end();
      if (!context.config().role().isRoot()
          && (request.rootIsLost() || context.config().isFund())) {
        if (request.rootIsLost()
            && context.config().role().isHub()
            && witnesses.noteThatRootIsLost()) {
          passedOver.clear();
        }
        looseEnds.toldOfLack.add(link.neighbour());
      } else if (context.config().role() == Role.DEPOSITORY) {
        looseEnds.toldOfLack.add(link.neighbour());
      }
      if (witness.listens()) {
        // It has since lost the cut that it answered from.
        witness.end = null;
        witness.request = witness.request.again(link.sent());
      }
    } else if (!recovery.isServing()
        || showsOldBooks(request, link)
        || recovery.protection().isReloaded()) {
      recovery.fallBehind();
    } else {
      link.cut(request.id(), Math.max(request.sent(), request.received()));
      recovery.forgetComparison(link.neighbour());
      looseEnds.restarts++;
      workings.cut(link);
      if (mayYetLearnOfTrades(link.neighbour())) {
        looseEnds.toldOfLack.add(link.neighbour());
      }
      if (witness != null && witness.end != null) {
        witness.end = witness.end.ofOneThatIsRebuilt();
      }
    }
  }

  /** What to tell a neighbour that is being rebuilt, or null if it must wait. */
  public @Nullable Deposition answer(
      LedgerName asker, Testimony.Request request, Supplier<Postings> postings) {
    Link link = links.get(asker);
    if (request.id() == Testimony.Request.CHALLENGE) {
      return context.config().trusts(asker) && !context.config().role().isRoot() && !isBooking()
          ? new Deposer(context, link, request, suspense, renumbering).postingsOnly(postings.get())
          : null;
    }
    if (link.cutBy() != request.id() || isBooking() || recollection().isAwaited()) {
      return null;
    }
    Deposer deposer = new Deposer(context, link, request, suspense, renumbering);
    deposer.beginWith(workings.noticesFor(link, request.rootIsLost()));
    Role role = context.config().role();
    if (isRebuilding()) {
      // An institution has lost what its own clients were told.
      boolean sure = role != Role.INSTITUTION && witnesses.children().allMatch(Witness::isSure);
      return context.config().trusts(asker) && role != Role.CENTRAL_BANK && hasHeardChildren()
          ? deposer.whileRebuilding(
              postings.get(), workings, evidence, sure, witnesses.lacksSomeBelow())
          : null;
    }
    boolean outcomesToCome =
        context.config().trusts(asker)
            ? role == Role.CENTRAL_BANK && workings.awaitsDecision()
            : holdsRecordOf(asker)
                || workings.relays().stream().anyMatch(relay -> relay.recordsOf(asker) > 0);
    boolean isAll =
        context.config().trusts(asker)
            || Stream.of(Tree.values()).noneMatch(looseEnds.searches::mayFindMore);
    return recovery.isServing() && link.state() == Link.State.CUT && !outcomesToCome
        ? deposer.whileServing(
            postings.get(),
            workings.relays(),
            evidence,
            agreement.stateTo(asker),
            isAll,
            mayYetLearnOfTrades(asker))
        : null;
  }

  /** Whether the asker is the depository, and this cash root was rebuilt without some ledger. */
  private boolean mayYetLearnOfTrades(LedgerName asker) {
    return context.config().role() == Role.CENTRAL_BANK
        && asker.equals(context.config().otherRoot())
        && witnesses.lacksSomeBelow();
  }

  private boolean holdsRecordOf(LedgerName child) {
    Witness witness = witnesses.find(child);
    return witness != null && witness.assertions > 0;
  }

  /** Takes a message that ends a cut or a doubt, and says whether it was one. */
  public boolean receive(Link sender, @Nullable Message message) {
    return looseEnds.receive(sender, message);
  }

  /** New messages have come over this link. */
  public void noteHeard(Link link) {
    lastHeard.note(link);
  }

  public Result clear(Clearing request) {
    return looseEnds.clear(request);
  }

  /** Whether it has been asked, and has not said all. */
  public boolean isAbsent(LedgerName neighbour) {
    Witness witness = witnesses.find(neighbour);
    return witness != null && witness.isAbsent();
  }

  /**
   * Whether it is a closed child that has not answered. Its link is shut, and it is owed nothing.
   */
  public boolean isGone(LedgerName child) {
    Witness witness = witnesses.find(child);
    return witness != null && witness.isGone();
  }

  /** To close a child that has not answered is to say that it never will. */
  public void noteClosing(LedgerName child) {
    if (isGone(child)) {
      looseEnds.goOnWithoutAChild();
    }
  }

  /** Whether a settlement that is held or in suspense here may be this child's. */
  public boolean mayOwe(LedgerName child) {
    return doubts.concern(child, _ -> true);
  }

  /** Whether the next page is wanted of it now. */
  public boolean isAsked(LedgerName neighbour) {
    Witness one = witnesses.find(neighbour);
    return one != null && one.isAbsent() && one.unsettledEnd == null && !early.isPaused(one);
  }

  public List<LedgerName> absent() {
    return lostUntilMillis == 0
        ? List.of()
        : witnesses.all().stream().map(Witness::name).filter(this::isAsked).toList();
  }

  /** Those, and the children that lack an answer from further down. */
  public List<LedgerName> incomplete() {
    return witnesses.all().stream().filter(Witness::lacksSome).map(Witness::name).toList();
  }

  public List<Held> held() {
    return isRebuilding()
        ? List.of()
        : Stream.concat(evidence.held().stream(), looseEnds.searches.held()).toList();
  }

  /** The settled trades whose amount is lost, and for which nobody has claimed one. */
  public List<HashLock> lackingAmounts() {
    Set<HashLock> hashes = new TreeSet<>(evidence.legless.keySet());
    held().forEach(one -> hashes.remove(one.hash()));
    return isRebuilding() ? List.of() : List.copyOf(hashes);
  }

  /** Changes whenever a link's positions may have jumped. It is no part of the state. */
  public long restarts() {
    return looseEnds.restarts;
  }

  public Searches searches() {
    return looseEnds.searches;
  }

  public Suspense suspense() {
    return suspense;
  }

  /** It follows from this state, so clearing alarms does not end it. */
  public Map<Alarm, Long> standingAlarms() {
    long open =
        (long) suspense.size()
            + absent().stream().filter(child -> !isGone(child)).count()
            + looseEnds.searches.waiting()
            + Math.max(evidence.assertions.size(), evidence.undecided.size());
    Map<Alarm, Long> alarms =
        new TreeMap<>(Map.of(Alarm.SUSPENSE, open, Alarm.CHILD_DIFFERS, agreement.disputes()));
    alarms.values().removeIf(count -> count == 0 || isRebuilding());
    return alarms;
  }

  /** Why these balances would be untrue, or null. */
  public @Nullable Refusal whyUnreadable(@Nullable AccountPath account, Predicate<Asset> assets) {
    return doubts.whyUnreadable(account, assets);
  }

  /**
   * Whether no read can be fresh in this tree, because a settlement is held or in suspense here, or
   * the books may be old.
   *
   * @param asker the neighbour whose SYNC this is, or null for a read here
   */
  public boolean mayLackSettlement(Tree tree, @Nullable LedgerName asker) {
    return (tree == Tree.SECURITIES && workings.holdsMatchOf(asker))
        || (asker != null
            && (recovery.awaitsParent() || doubts.concern(asker, asset -> asset.tree() == tree)));
  }

  /**
   * Whether a child's omnibus, or with null an own account, may lack a settlement of this asset.
   */
  public boolean mayLackLegOf(@Nullable LedgerName child, Asset asset) {
    AccountPath account = child == null ? null : AccountPath.omnibusOf(child);
    return whyUnreadable(account, asset::equals) != null
        || workings.holdsMatchOf(child)
        || (context.aftermath().unbooked(asset) != 0
            && suspense
                .unposted()
                .anyMatch(leg -> leg.account().equals(account) && leg.asset().equals(asset)));
  }

  /** The same for a settlement that was decided here, and that only an absent ledger may know. */
  public boolean mayLackLegWithAnAbsentChild(@Nullable LedgerName child) {
    Witness witness = witnesses.find(child);
    return !context.config().role().isHub()
        && witnesses.lacksSomeBelow()
        && (child == null || (witness != null && witness.mayHaveForgotten()));
  }

  /** The parent in this tree, if it may have a leg whose owner here or below has forgotten it. */
  public @Nullable LedgerName doubtedParent(Tree tree, @Nullable LedgerName asker) {
    Witness child = witnesses.find(asker);
    return looseEnds.searches.isDoubted(tree)
            && (asker == null || (child != null && child.mayHaveForgotten()))
        ? looseEnds.searches.parentIn(tree)
        : null;
  }

  /** The time to which its books had gone back, before its last rebuild. */
  public long lostFromMillis() {
    return lostFromMillis;
  }

  /** When that rebuild began, or 0 if there has been none. */
  public long lostUntilMillis() {
    return lostUntilMillis;
  }

  public List<Section> sections() {
    return List.of(
        Section.flat("rebuild", this::write, this::restore),
        recollection().section(),
        recollection().forgottenSection(),
        early.section(),
        Section.ofRecord(
            "rebuild-progress",
            Progress.class,
            () -> new Progress(List.copyOf(passedOver), hasStartedAfresh),
            stored -> {
              passedOver.clear();
              passedOver.addAll(stored.passedOver());
              hasStartedAfresh = stored.hasStartedAfresh();
            }),
        looseEnds.booking.section(),
        lastHeard.section(),
        proofs.section(),
        agreement.section());
  }

  private void write(ByteWriter out) {
    witnesses.write(
        out.writeLong(lostFromMillis)
            .writeLong(lostUntilMillis)
            .writeBoolean(passedOver.isEmpty()));
    evidence.write(out);
    renumbering.write(out);
    looseEnds.searches.write(out);
    out.writeList(looseEnds.toldOfLack, LedgerName::write);
  }

  private void restore(ByteReader in) {
    lostFromMillis = in.readLong();
    lostUntilMillis = in.readLong();
    boolean waitsForAll = in.readBoolean();
    witnesses.restore(in);
    // A later section names them, except in the books of 0.5.0, which passed over all at once.
    witnesses.children().filter(_ -> !waitsForAll).forEach(child -> passedOver.add(child.name()));
    evidence.restore(in);
    renumbering.restore(in);
    looseEnds.searches.restore(in);
    looseEnds.toldOfLack.addAll(in.readList(LedgerName::read));
    spendCutoffs();
  }

  /** The secret that an issuer by ticket settles with, by which a rebuild knows its reference. */
  public Secret marked(Secret own, ClientId client, Reference reference) {
    return context.seals().marked(own, client, reference, context.hasher());
  }
}
