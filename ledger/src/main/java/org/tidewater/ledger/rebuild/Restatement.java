package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Seal;

/** Books what the evidence shows, and sends each neighbour the outcomes that it lacks. */
final class Restatement {
  private final Context context;
  private final Book book;
  private final Suspense suspense;
  private final Witnesses witnesses;
  private final Evidence evidence;
  private final Renumbering renumbering;
  private final Searches searches;
  private final Inference inference;
  private final boolean awaitsSome;

  /** The dues that each child is about to be sent, with the records that they end. */
  private final Map<Witness, Map<Due, Assertion>> lacking = new LinkedHashMap<>();

  Restatement(
      Context context,
      Book book,
      Suspense suspense,
      Witnesses witnesses,
      Evidence evidence,
      Renumbering renumbering,
      Searches searches,
      Inference inference) {
    this.context = context;
    this.book = book;
    this.suspense = suspense;
    this.witnesses = witnesses;
    this.evidence = evidence;
    this.renumbering = renumbering;
    this.searches = searches;
    this.inference = inference;
    this.awaitsSome = witnesses.maySayMore() || evidence.recollection.isAwaited();
  }

  void run() {
    List<Witness> waiting = witnesses.children().filter(Witness::mayYetBeShownMore).toList();
    inference.run(searches);
    List<Assertion> unsettled = new ArrayList<>(evidence.asserted());
    unsettled.removeIf(one -> !one.isOpen() || findOutcome(one));
    evidence.dues.values().forEach(due -> spareThoseWhoHaveGoneOn(due, waiting));
    if (context.config().role() == Role.CENTRAL_BANK) {
      tellDepository(unsettled);
    } else if (context.config().role() == Role.DEPOSITORY) {
      tellCashRoot();
    }
    lacking.forEach(this::tell);
    book();
    unsettled.removeIf(inference::isInDoubt);
    unsettled.forEach(this::refund);
    forgetWhatIsDone();
  }

  /**
   * What takes a child's books to its omnibus: the outcomes just sent, less its postings that are
   * held.
   */
  Stream<Settlement> unknownTo(Witness child) {
    return Stream.concat(
        lacking.getOrDefault(child, Map.of()).keySet().stream().map(due -> due.settlement),
        evidence
            .unmatched(child)
            .filter(one -> !one.isOpen())
            .map(one -> ((Testimony.Posted) one.item()).settlement().opposite()));
  }

  private boolean findOutcome(Assertion open) {
    Witness child = witnesses.of(open);
    Map<Due, Assertion> its = lacking.computeIfAbsent(child, _ -> new LinkedHashMap<>());
    Due outcome =
        evidence.duesOf(open.key().hash()).stream()
            .filter(due ->
                open.fits(due)
                    && due.holder == open.code()
                    && (due.shownPosition == 0 || !child.listens())
                    && !its.containsKey(due))
            .findFirst()
            .orElse(null);
    outcome = outcome != null ? outcome : takeUnsent(open);
    if (outcome == null) {
      return false;
    }
    evidence.remove(open);
    if (child.listens()) {
      its.put(outcome, open);
    }
    return true;
  }

  /**
   * The leg is the child's word. It moves nothing here, and is sealed only if the old seal fits it.
   */
  private @Nullable Due takeUnsent(Assertion open) {
    for (Evidence.Unsent one : evidence.unsentOf(open.key().hash())) {
      Message.Settled message = one.message();
      if (one.child().equals(open.child())
          && open.isOf(message.attempt())
          && message.tree() == open.key().tree()
          && message.direction() == open.key().direction()
          && (!open.isExpect() || one.position() > witnesses.of(open).reached())) {
        Due due =
            new Due(
                new Settlement(
                    message.attempt(),
                    message.secret(),
                    open.kind(),
                    message.direction(),
                    open.leg()),
                open.key().local());
        due.stage = Due.Stage.BOOKED;
        due.bookedPosition = one.position();
        OptionalInt other =
            context.seals().open(message.seal(), subject(open.code(), one.position(), due));
        due.other = other.orElse(HolderCode.UNKNOWN);
        due.holder = other.isPresent() ? open.code() : HolderCode.UNKNOWN;
        return due;
      }
    }
    return null;
  }

  private static Seals.Subject subject(int child, long position, Due due) {
    return new Seals.Subject(
        child,
        position,
        due.attempt(),
        due.settlement.kind(),
        due.settlement.direction(),
        due.leg());
  }

  /** A child that has had all its outcomes has no record left by which to book a late one. */
  private void spareThoseWhoHaveGoneOn(Due due, List<Witness> waiting) {
    Witness child = witnesses.childWith(due.holder);
    if (due.stage == Due.Stage.NEW
        && child != null
        && !waiting.contains(child)
        && !lacking.getOrDefault(child, Map.of()).containsKey(due)) {
      searches.noteStray(due.settlement, due.holder);
      due.holder = HolderCode.OWN;
    }
  }

  /** Before any watermark, which would refund them all. */
  private void tellDepository(List<Assertion> unsettled) {
    Link roots = rootsLink();
    for (Due due : evidence.dues.values()) {
      if (due.stage == Due.Stage.NEW
          && due.settlement.kind() == Kind.TRADE
          && due.settlement.isDebit()
          && !evidence.legless.containsKey(due.attempt().hash())
          && due.abovePosition == 0) {
        if (inference.isNewsToTheDepository(due.attempt())) {
          // Otherwise it would drop the decision, as one for a trade that it has booked.
          roots.send(new Message.Hold(due.attempt()));
        }
        roots.send(
            new Message.Decided(
                due.attempt(),
                due.settlement.secret(),
                context.seals().memo(due.attempt(), due.leg(), due.holder, due.other)));
        due.abovePosition = roots.sent();
        evidence.ended.add(due.attempt());
        evidence.undecided.remove(due.attempt());
      }
    }
    unsettled.stream()
        .filter(one -> one.kind() == Kind.TRADE && inference.isInDoubt(one))
        .forEach(one -> evidence.undecided.add(one.attempt()));
    evidence.asserted().stream()
        .filter(inference::mayHaveSharesToCome)
        .forEach(one -> evidence.undecided.add(one.attempt()));
    for (Attempt attempt : List.copyOf(evidence.undecided)) {
      Testimony.Decided decided = evidence.decided.get(attempt);
      if (decided == null
          && !evidence.ended.contains(attempt)
          && inference.mayHaveSettled(attempt, Kind.TRADE)) {
        roots.send(new Message.Hold(attempt));
      } else {
        roots.send(decided == null ? new Message.Release(attempt) : decided.decision());
        evidence.undecided.remove(attempt);
      }
    }
  }

  /** A child that answers late may show a trade that the cash root holds, or has forgotten. */
  private void tellCashRoot() {
    for (Due due : evidence.dues.values()) {
      boolean isNews =
          inference.cashRootAwaitsMore
              && due.stage == Due.Stage.NEW
              && due.settlement.isDebit()
              && due.abovePosition == 0;
      if (due.settlement.kind() == Kind.TRADE
          && (evidence.undecided.remove(due.attempt()) || isNews)) {
        rootsLink().send(new Message.Decided(due.attempt(), due.settlement.secret()));
        evidence.ended.add(due.attempt());
      }
    }
  }

  private Link rootsLink() {
    return requireNonNull(witnesses.find(context.config().otherRoot())).link;
  }

  /** Credits go first, so that no balance on the way is below zero. */
  private void tell(Witness child, Map<Due, Assertion> outcomes) {
    if (outcomes.isEmpty()) {
      return;
    }
    int code = HolderCode.of(child.name());
    Account omnibus = book.omnibusOf(child.name());
    Map<Asset, Long> changes = new TreeMap<>();
    for (Due due : evidence.dues.values()) {
      if (due.holder == code && due.stage != Due.Stage.BOOKED) {
        changes.merge(due.leg().asset(), due.settlement.signedUnits(), Long::sum);
      }
    }
    outcomes
        .keySet()
        .forEach(due -> changes.merge(due.leg().asset(), -due.settlement.signedUnits(), Long::sum));
    for (Due due :
        outcomes.keySet().stream()
            .sorted(Comparator.comparing(one -> one.settlement.isDebit()))
            .toList()) {
      Settlement settlement = due.settlement;
      Asset asset = due.leg().asset();
      if (requireNonNull(outcomes.get(due)).isExpect()) {
        child.link.send(new Message.Locked(asset.tree(), due.attempt()));
      }
      long balance =
          omnibus.balance(asset)
              + context.aftermath().withheld(child.name(), asset)
              + changes.merge(asset, settlement.signedUnits(), Long::sum);
      due.shownPosition = child.link.sent() + 1;
      Seal seal =
          context.config().role().isHub() || due.holder != code
              ? Seal.NONE
              : context
                  .seals()
                  .seal(
                      subject(code, due.shownPosition, due),
                      due.local ? due.other : HolderCode.ABOVE);
      child.link.send(
          new Message.Settled(
              asset.tree(),
              due.attempt(),
              settlement.direction(),
              settlement.secret(),
              new Amount(Math.max(0, balance)),
              seal));
      if (due.stage == Due.Stage.BOOKED) {
        renumbering.add(child.name(), due.bookedPosition, due.shownPosition);
      }
    }
  }

  private void book() {
    List<Due> left = new ArrayList<>();
    for (Due due :
        evidence.dues.values().stream()
            .sorted(Comparator.comparingLong(evidence::rankOf))
            .toList()) {
      Witness child = witnesses.childWith(due.holder);
      if (child == null && due.stage == Due.Stage.NEW) {
        suspend(due);
      } else if (child != null && due.stage != Due.Stage.BOOKED) {
        place(due, child);
        left.add(due);
      } else if (child != null && due.shownPosition != 0) {
        renumbering.add(child.name(), due.bookedPosition, due.shownPosition);
      }
    }
    sortByLinks(left);
    Set<Settlement> unposted = new LinkedHashSet<>();
    left.stream()
        .map(due -> due.settlement)
        .filter(leg -> leg.isDebit() && suspense.mayBeUnfunded(leg))
        .forEach(unposted::add);
    // Where the order is lost, a debit may have to wait a round for its credit.
    for (boolean moved = true; moved; ) {
      moved = false;
      List<Due> round = left;
      left = new ArrayList<>();
      for (Due due : round) {
        Settlement leg = due.settlement;
        boolean awaitsItsDebit =
            suspense.mayBeUnfunded(leg)
                && (unposted.contains(leg.opposite()) || suspense.awaitsItsDebit(leg));
        if (!awaitsItsDebit && tryToPost(due)) {
          unposted.remove(leg);
          moved = true;
        } else {
          left.add(due);
        }
      }
    }
    for (Due due : left) {
      Split omnibus = Split.of(due.leg().asset(), due.leg().amount(), omnibusOf(due).path());
      suspense.add(
          new SuspenseEntry(
              due.settlement, due.placing(), false, new SuspenseEntry.Owner(omnibus, null)));
    }
  }

  /**
   * So that a statement gives only balances that the omnibus has had. Each child's link decides the
   * order of its own, and the link above how they interleave.
   */
  private void sortByLinks(List<Due> placed) {
    placed.sort(Comparator.comparingLong(due -> due.bookedPosition));
    Map<Integer, Long> reached = new TreeMap<>();
    Map<Due, Long> places = new LinkedHashMap<>();
    for (Due due : placed) {
      places.put(due, reached.merge(due.holder, evidence.placeOf(due), Math::max));
    }
    placed.sort(Comparator.comparing(due -> requireNonNull(places.get(due))));
  }

  void suspend(Due due) {
    suspense.add(new SuspenseEntry(due.settlement, due.placing(), false, null));
    searches.noteStray(due.settlement, due.holder);
    due.stage = Due.Stage.SUSPENDED;
  }

  /** False, with nothing changed, if the omnibus cannot take it yet. */
  boolean tryToBook(Due due, Witness child) {
    if (!Suspense.canPost(book, due.settlement, ResolvedLeg.of(omnibusOf(due), due.leg()))) {
      return false;
    }
    place(due, child);
    return tryToPost(due);
  }

  private void place(Due due, Witness child) {
    context.closures().forgetLeaving(child.name());
    if (due.stage == Due.Stage.SUSPENDED) {
      due.abovePosition = suspense.takeBack(due.settlement, due.scope) ? due.abovePosition : 0;
    } else if (!due.local && due.abovePosition == 0) {
      // An earlier rebuild knew nothing of this child.
      var _ = suspense.takeBack(due.settlement, due.scope);
    }
    due.bookedPosition = due.shownPosition != 0 ? due.shownPosition : child.link.skip();
    due.stage = Due.Stage.BOOKED;
  }

  private Account omnibusOf(Due due) {
    return book.omnibusOf(requireNonNull(witnesses.childWith(due.holder)).name());
  }

  private boolean tryToPost(Due due) {
    Account omnibus = omnibusOf(due);
    ResolvedLeg stake = ResolvedLeg.of(omnibus, due.leg());
    if (!Suspense.tryToPost(
        book, due.settlement, stake, due.placing().causeOf(due.settlement, null))) {
      return false;
    }
    omnibus.markPosted(
        due.leg().asset(), requireNonNull(witnesses.childWith(due.holder)).link.sent());
    return true;
  }

  private void refund(Assertion open) {
    evidence.remove(open);
    Due.Key key = open.key();
    Witness child = witnesses.of(open);
    if (child.listens()) {
      child.link.send(
          open.isExpect()
              ? new Message.Gone(key.tree(), key.hash())
              : new Message.Refunded(key.tree(), open.attempt(), key.direction()));
    }
  }

  /** Of one that has been placed: whether nobody may yet speak of it. */
  boolean isDone(Due due) {
    Witness child = witnesses.childWith(due.holder);
    return child == null ? !awaitsSome || due.holder == HolderCode.OWN : !child.maySayMore();
  }

  private void forgetWhatIsDone() {
    evidence.legless.values().removeIf(inference::hasLeg);
    // Each ledger below that is heard late may report it again, and it must not be booked twice.
    evidence.dues.values().stream()
        .filter(due -> due.local && isDone(due))
        .forEach(due -> evidence.ended.add(due.attempt()));
    evidence.dues.values().removeIf(this::isDone);
    if (!awaitsSome) {
      evidence.unsent.clear();

      evidence.decided.clear();
    }
    for (Assertion posted : evidence.asserted()) {
      if (!posted.isOpen() && !inference.awaitsRuling(posted)) {
        evidence.remove(posted);
        if (witnesses.of(posted).listens()) {
          context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
        }
      }
    }
    if (!awaitsSome) {
      evidence.ended.clear();
    }
    if (!awaitsSome && evidence.assertions.isEmpty()) {
      evidence.awaited.clear();
      evidence.recollection.clear();
    }
  }
}
