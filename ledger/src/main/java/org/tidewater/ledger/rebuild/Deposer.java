package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;

/** Chooses what a ledger tells one neighbour that is being rebuilt. */
final class Deposer {
  /** Later than any position, so that the asker is shown it, and looks in its own journal. */
  static final long UNNUMBERED = Long.MAX_VALUE;

  private final Context context;
  private final LedgerConfig config;
  private final Link link;
  private final Testimony.Request request;
  private final Suspense suspense;
  private final Renumbering renumbering;
  private final boolean toOtherRoot;
  private final boolean toChild;
  private List<Testimony.Item> preface = List.of();

  Deposer(
      Context context,
      Link link,
      Testimony.Request request,
      Suspense suspense,
      Renumbering renumbering) {
    this.context = context;
    this.config = context.config();
    this.link = link;
    this.request = request;
    this.suspense = suspense;
    this.renumbering = renumbering;
    this.toOtherRoot = link.neighbour().equals(config.otherRoot());
    this.toChild = !config.trusts(link.neighbour());
  }

  void beginWith(List<Testimony.Item> items) {
    preface = items;
  }

  Deposition whileServing(
      Postings postings,
      Collection<Relay> relays,
      Evidence evidence,
      List<Testimony.Item> totals,
      boolean sure,
      boolean lacksSome) {
    List<Testimony.Item> open = new ArrayList<>(totals);
    if (toOtherRoot) {
      evidence.undecided.forEach(attempt -> open.add(new Testimony.Undecided(attempt)));
      // These have no posting yet, and the cut has dropped any DECIDED that was on its way.
      evidence
          .legless
          .values()
          .forEach(trade -> open.add(new Testimony.Decided(0, trade.decision())));
    }
    for (Relay relay : relays) {
      if (toOtherRoot) {
        relay
            .records()
            .freeze()
            .oldestFirst(record ->
                record.atVenue() == OpenRecord.AtVenue.MATCHED && record.kind() == Kind.TRADE)
            .forEach(match -> open.add(new Testimony.Undecided(match.attempt())));
      }
      recordsOnLink(relay).forEach(record -> open.add(itemOf(record, relay.viaOf(record))));
    }
    // A child is shown the outcomes that have been sent since the cut, and must not apply them too.
    long sent = toChild ? link.sent() : link.acknowledged();
    return depose(
        postings,
        open,
        new Testimony.End(sent, link.received(), link.settledThrough(), sure, false, lacksSome),
        /* isCovered= */ true);
  }

  Deposition postingsOnly(Postings postings) {
    return depose(
        postings,
        new ArrayList<>(),
        new Testimony.End(0, 0, 0, false, false, false),
        /* isCovered= */ false);
  }

  private List<OpenRecord> recordsOnLink(Relay relay) {
    return link.equals(relay.parent())
        ? relay.records().freeze().oldestFirst(record -> record.scope().stepsUp() != 0)
        : List.of();
  }

  private static Testimony.Open itemOf(OpenRecord record, Via via) {
    return new Testimony.Open(
        record.hash(),
        record.isLock() ? record.attempt().cutoff() : null,
        record.direction(),
        record.terms().atParent(),
        via,
        record.seal());
  }

  /** Books that have gone back answer for their children too, whose outcomes came through them. */
  Deposition whileRebuilding(
      Postings postings, Workings workings, Evidence evidence, boolean sure, boolean lacksSome) {
    Set<Testimony.Item> below = new LinkedHashSet<>();
    below.addAll(awaited(workings, evidence));
    if (config.role() != Role.INSTITUTION || config.isFund() || request.rootIsLost()) {
      addFromChildren(evidence, below, hasNoOutcomeIn(workings, evidence));
    }
    return depose(
        postings,
        new ArrayList<>(below),
        new Testimony.End(
            0,
            0,
            link.settledThrough(),
            sure,
            true,
            config.isFund()
                ? lacksSome || !evidence.dues.isEmpty()
                : lacksSome && request.rootIsLost()),
        /* isCovered= */ false);
  }

  /** It shows an institution's parent which trades were its funds', so that is the last resort. */
  private void addFromChildren(
      Evidence evidence, Set<Testimony.Item> below, Predicate<Attempt> hasNoOutcome) {
    for (Assertion one : evidence.asserted()) {
      if (toOtherRoot
          && one.kind() == Kind.TRADE
          && !one.isExpect()
          && hasNoOutcome.test(one.attempt())) {
        below.add(new Testimony.Undecided(one.attempt()));
        if (!one.isOpen()) {
          below.add(one.asHearsay());
        }
      } else if (!one.key().local() && isParentIn(one.key().tree())) {
        below.add(passedOn(one));
      }
    }
    for (Due due : evidence.dues.values()) {
      if (toOtherRoot && due.settlement.kind() == Kind.TRADE) {
        below.add(
            new Testimony.Decided(0, new Message.Decided(due.attempt(), due.settlement.secret())));
      } else if (!due.local && isParentIn(due.leg().tree())) {
        below.add(
            new Testimony.Posted(
                0, due.settlement, Via.NONE, Seal.NONE, Scopes.forParent(config, due.scope)));
      }
    }
  }

  /** The cash root would decide any other a second time, and the depository book it twice. */
  private Predicate<Attempt> hasNoOutcomeIn(Workings oldBooks, Evidence evidence) {
    Set<Attempt> ended = new TreeSet<>(evidence.ended);
    oldBooks.endedAttempts().forEach(ended::add);
    return attempt ->
        evidence.recollection.isUnbooked(attempt, evidence.booksMillis())
            ? !ended.contains(attempt)
            : oldBooks.relays().stream()
                .anyMatch(relay -> relay.records().lock(attempt, Direction.OUT) != null);
  }

  /** In order of hash, which says nothing of whose each is. */
  private Set<Testimony.Awaited> awaited(Workings workings, Evidence evidence) {
    Set<Testimony.Awaited> legs = new TreeSet<>(Evidence.BY_LEG);
    for (Relay relay : workings.relays()) {
      recordsOnLink(relay)
          .forEach(record ->
              legs.add(
                  new Testimony.Awaited(record.hash(), record.leg().tree(), record.direction())));
    }
    Stream.concat(
            evidence.asserted().stream().map(Assertion::key),
            config.isFund() ? evidence.dues.keySet().stream() : Stream.empty())
        .filter(key -> !key.local())
        .forEach(key -> legs.add(new Testimony.Awaited(key.hash(), key.tree(), key.direction())));
    // An institution's own would show its parents the instructions that had yet to start.
    if (config.isFund()) {
      legs.addAll(evidence.awaited.keySet());
    } else if (config.role().isHub()) {
      evidence.awaited.forEach((leg, holder) -> {
        if (holder != HolderCode.OWN) {
          legs.add(leg);
        }
      });
    }
    legs.removeIf(leg -> !isParentIn(leg.tree()));
    return legs;
  }

  private boolean isParentIn(Tree tree) {
    Branch branch = config.branch(tree);
    return branch != null && link.neighbour().equals(branch.parent());
  }

  private Testimony.Item passedOn(Assertion one) {
    Via via =
        config.role().isHub()
            ? context
                .seals()
                .via(one.code(), one.key().hash(), one.pays() ? one.key().cutoffMillis() : 0)
            : Via.NONE;
    return one.item() instanceof Testimony.Open open
        ? new Testimony.Open(
            open.hash(),
            open.cutoff(),
            open.direction(),
            config.isFund() ? open.terms().atParent() : open.terms(),
            via,
            Seal.NONE)
        : new Testimony.Posted(
            0,
            ((Testimony.Posted) one.item()).settlement(),
            via,
            config.role().isHub() ? ((Testimony.Posted) one.item()).seal() : Seal.NONE,
            Scopes.forParent(config, one.scope()));
  }

  private Deposition depose(
      Postings postings, List<Testimony.Item> items, Testimony.End end, boolean isCovered) {
    items.addAll(0, preface);
    LongUnaryOperator renumbered = renumbering.of(link.neighbour());
    AccountPath omnibus = AccountPath.omnibusOf(link.neighbour());
    // Proceeds are no settlement: rebuilt books work them out again.
    ToLongFunction<JournalLine.Posting> position =
        posting ->
            posting.cause().kind() == Cause.Kind.INCOME
                ? 0
                : toChild
                    ? (posting.account().equals(omnibus)
                        ? renumbered.applyAsLong(posting.cause().childPosition())
                        : 0)
                    : positionAbove(posting);
    suspense
        .unposted()
        .filter(posting -> position.applyAsLong(posting) > request.since())
        .forEach(posting -> items.add(itemOf(posting, position.applyAsLong(posting))));
    boolean isInOrder = context.loss().epoch() == 0 && !suspense.wasEverUsed();
    return new Deposition(
        items,
        new JournalSearch(postings, position, request),
        isCovered
            ? new Coverage(
                position, isInOrder ? null : new JournalSearch(postings, position, request))
            : null,
        posting -> itemOf(posting, position.applyAsLong(posting)),
        end);
  }

  private long positionAbove(JournalLine.Posting posting) {
    if (toOtherRoot) {
      Receipt receipt = posting.cause().receipt();
      if (receipt == null || receipt.decision() == null) {
        return mayBeNewsToTheOtherRoot(posting) ? UNNUMBERED : 0;
      }
      return receipt.decision().position();
    }
    return isParentIn(posting.asset().tree()) ? posting.cause().parentPosition() : 0;
  }

  /**
   * A trade that both roots rebuilt together crossed their link at no position. If the other now
   * goes back to before that, its children have lost their seals, and only this word proves it.
   */
  private boolean mayBeNewsToTheOtherRoot(JournalLine.Posting posting) {
    Receipt receipt = posting.cause().receipt();
    return receipt != null
        && receipt.rebuilt()
        && posting.cause().kind() == Cause.Kind.TRADE
        && posting.amount() < 0
        && posting.timeMillis() > request.booksMillis() - JournalSearch.SLACK_MILLIS;
  }

  private static int holderOf(JournalLine.Posting posting, Receipt receipt) {
    Cause.Origin origin = posting.cause().origin();
    if (posting.account().isOmnibus()) {
      return HolderCode.of(posting.account().child());
    }
    return origin != null && posting.amount() < 0 && receipt.ownCode() == HolderCode.OWN
        ? HolderCode.of(origin.client(), origin.reference())
        : receipt.ownCode();
  }

  private Testimony.Item itemOf(JournalLine.Posting posting, long position) {
    Cause cause = posting.cause();
    Receipt receipt = requireNonNull(cause.receipt());
    Cause.Proof proof = requireNonNull(cause.proof());
    Attempt attempt = new Attempt(proof.hash(), receipt.cutoff());
    if (toOtherRoot && position == UNNUMBERED) {
      return new Testimony.Decided(0, new Message.Decided(attempt, proof.secret()));
    } else if (toOtherRoot) {
      return new Testimony.Decided(
          position,
          new Message.Decided(attempt, proof.secret(), requireNonNull(receipt.decision()).memo()));
    }
    Kind kind = cause.kind() == Cause.Kind.TRADE ? Kind.TRADE : Kind.TRANSFER;
    Direction direction = posting.amount() < 0 ? Direction.OUT : Direction.IN;
    Leg leg = new Leg(posting.asset(), new Amount(Math.abs(posting.amount())));
    Settlement settlement = new Settlement(attempt, proof.secret(), kind, direction, leg);
    int holder = holderOf(posting, receipt);
    boolean isHub = config.role().isHub();
    Scope scope = Scopes.of(config, cause, receipt);
    if (toChild) {
      // The child has lost its seal, and this ledger may be the next to need it.
      int other = cause.parentPosition() == 0 ? HolderCode.UNKNOWN : HolderCode.ABOVE;
      Seal seal =
          isHub
              ? receipt.seal().passedDown(kind, leg.tree())
              : context
                  .seals()
                  .seal(new Seals.Subject(holder, position, attempt, kind, direction, leg), other);
      return new Testimony.Posted(position, settlement, receipt.via(), seal, scope);
    }
    // A rebuilt debit's via is the parent's own word. One made anew could show that a fund paid.
    Via via =
        isHub || (settlement.isDebit() && !receipt.rebuilt())
            ? context
                .seals()
                .via(
                    HolderCode.forParent(holder, config.role()),
                    attempt.hash(),
                    settlement.isDebit() ? attempt.cutoff().epochMillis() : 0)
            : requireNonNullElse(receipt.returned(), Via.NONE);
    return new Testimony.Posted(
        position, settlement, via, receipt.seal(), Scopes.forParent(config, scope));
  }
}
