package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
import org.tidewater.ledger.config.Branch;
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
   */
  public record Held(
      HashLock hash,
      @Nullable LedgerName child,
      @Nullable Direction direction,
      @Nullable Leg leg,
      boolean saidSettled) {}

  private final Context context;
  private final Links links;
  private final Book book;
  private final Recovery recovery;
  private final Suspense suspense;
  private final Workings workings;
  private final Witnesses witnesses;
  private final Evidence evidence;
  private final Renumbering renumbering = new Renumbering();

  // The span in which changes that no neighbour saw are lost.
  private long lostFromMillis;
  private long lostUntilMillis;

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
    return witness != null && witness.isAbsent() && witness.assertions <= room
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
    witness.end = end;
    if (!isRebuilding()) {
      restate(List.of(witness), false);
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
    restate(witnesses.all(), true);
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
    new Restatement(context, book, suspense, witnesses, evidence, renumbering).run();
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
    suspense.park();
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
          ? deposer.whileRebuilding(postings.get(), workings, evidence, sure)
          : null;
    }
    boolean outcomesToCome =
        context.config().trusts(asker)
            ? role == Role.CENTRAL_BANK && workings.awaitsDecision()
            : holdsRecordOf(asker)
                || workings.relays().stream().anyMatch(relay -> relay.recordsOf(asker) > 0);
    return recovery.isServing() && link.state() == Link.State.CUT && !outcomesToCome
        ? deposer.whileServing(postings.get(), workings.relays(), evidence.undecided)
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
    } else if (message instanceof Message.Restated leg) {
      return takeFromParent(sender, leg);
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

  private boolean takeFromParent(Link sender, Message.Restated leg) {
    Branch branch = context.config().branch(leg.leg().tree());
    if (branch == null || !sender.neighbour().equals(branch.parent())) {
      return false;
    }
    Due due =
        new Due(
            new Settlement(leg.attempt(), leg.secret(), leg.kind(), leg.direction(), leg.leg()),
            false);
    due.abovePosition = context.messagePosition();
    suspense.add(new SuspenseEntry(due.settlement, due.placing(), false, null));
    workings.offer(leg.attempt().hash());
    suspense.park();
    suspense.net(due.settlement);
    return true;
  }

  /** Null unless the account is the omnibus of a child that can be told. */
  private @Nullable Link linkBelow(AccountPath account) {
    Link link = account.isOmnibus() && book.has(account) ? links.find(account.child()) : null;
    return link != null && link.state() == Link.State.OPEN ? link : null;
  }

  public Result clear(Clearing request) {
    return switch (request) {
      case Clearing.Allocate allocate -> suspense.allocate(allocate, linkBelow(allocate.account()));
      case Clearing.Decide decide -> decide(decide);
    };
  }

  private Result decide(Clearing.Decide word) {
    Boolean earlier = evidence.rulings.get(word.hash());
    if (earlier != null && earlier == word.settled()) {
      return Result.DONE;
    }
    Refusal refusal = new Inference(context.config(), book, witnesses, evidence).rule(word);
    if (refusal != null) {
      return new Result.Refused(refusal, Field.HASH);
    }
    restate(List.of(), false);
    return Result.DONE;
  }

  /** Whether it has been asked, and has not said all. */
  public boolean isAbsent(LedgerName neighbour) {
    Witness witness = witnesses.find(neighbour);
    return witness != null && witness.isAbsent();
  }

  public List<LedgerName> absent() {
    return lostUntilMillis == 0
        ? List.of()
        : witnesses.all().stream().filter(Witness::isAbsent).map(Witness::name).toList();
  }

  public List<Held> held() {
    return isRebuilding() ? List.of() : evidence.held();
  }

  /** Changes whenever a link's positions may have jumped. It is no part of the state. */
  public long restarts() {
    return restarts;
  }

  public Suspense suspense() {
    return suspense;
  }

  /** It follows from this state, so clearing alarms does not end it. */
  public Map<Alarm, Long> standingAlarms() {
    long open =
        (long) suspense.size()
            + absent().size()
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
  }

  private void restore(ByteReader in) {
    lostFromMillis = in.readLong();
    lostUntilMillis = in.readLong();
    waitsForChildren = in.readBoolean();
    witnesses.restore(in);
    evidence.restore(in);
    renumbering.restore(in);
    spendCutoffs();
  }
}
