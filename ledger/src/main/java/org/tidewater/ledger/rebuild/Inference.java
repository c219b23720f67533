package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RecordDates;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rebuild.Searches.Seeker;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.value.Vouchers;

/** Works out from the {@link Evidence} what has settled, whose it is, and what nobody can know. */
final class Inference {
  private record Holding(int holder, Asset asset) {}

  private final Role role;
  private final RecordDates recordDates;
  private final Book book;
  private final Witnesses witnesses;
  private final Evidence evidence;
  private final boolean childrenAreSure;
  private final boolean otherRootIsSure;
  private final long booksMillis;

  /** At the depository: whether it answered a lost cash root before it had heard everybody. */
  final boolean cashRootAwaitsMore;

  /** What the new dues will add to each omnibus. */
  private final Map<Holding, Long> gains = new LinkedHashMap<>();

  Inference(
      Context context,
      Book book,
      Witnesses witnesses,
      Evidence evidence,
      boolean cashRootAwaitsMore) {
    this.cashRootAwaitsMore = cashRootAwaitsMore;
    LedgerConfig config = context.config();
    this.recordDates = context.recordDates();
    this.role = config.role();
    this.book = book;
    this.witnesses = witnesses;
    this.evidence = evidence;
    this.childrenAreSure = witnesses.children().allMatch(Witness::isSure);
    Witness otherRoot = witnesses.find(config.otherRoot());
    this.otherRootIsSure = otherRoot == null || otherRoot.isSure();
    this.booksMillis = otherRoot == null ? 0 : otherRoot.request.booksMillis();
  }

  /** Afterwards the new dues that no parent has stated add up to nothing. */
  void run(Searches searches) {
    recallSuspense(searches);
    List.copyOf(evidence.dues.values()).forEach(evidence::balance);
    evidence.dues.values().stream().filter(due -> due.stage == Due.Stage.NEW).forEach(this::count);
    for (Assertion lock : evidence.asserted()) {
      Secret secret = lock.key().local() && !lock.isExpect() ? secretIfSettled(lock) : null;
      if (secret != null) {
        var _ = settle(lock, secret);
      }
    }
    evidence.legless.values().forEach(trade -> findLeg(trade, searches, false));
    evidence.dues.values().forEach(this::attribute);
    for (Testimony.Decided trade : evidence.decided.values()) {
      Attempt attempt = trade.decision().attempt();
      if (hasLeg(trade)) {
        evidence.ended.add(attempt);
      } else if (!evidence.ended.contains(attempt)
          && (trade.position() != 0 || evidence.recollection.isUnbooked(attempt, booksMillis))) {
        evidence.legless.put(attempt.hash(), trade);
      }
    }
  }

  /**
   * An earlier rebuild that knew nothing of a child has booked the other side of that child's
   * settlements, and left its own in suspense. What the child now shows of them is no news.
   */
  private void recallSuspense(Searches searches) {
    for (Due due : evidence.dues.values()) {
      Witness child = witnesses.childWith(due.holder);
      if (due.stage == Due.Stage.NEW
          && due.local
          && child != null
          && searches
              .straysOf(child.name(), due.attempt().hash())
              .anyMatch(stray -> stray.settlement().equals(due.settlement))) {
        due.stage = Due.Stage.SUSPENDED;
      }
    }
    for (Assertion one : evidence.asserted()) {
      for (SuspenseEntry stray : searches.straysOf(one.child(), one.key().hash()).toList()) {
        Due due = new Due(stray.settlement(), one.key().local());
        if (one.fits(due)
            && !stray.isOffset()
            && witnesses.of(one).listens()
            && evidence.duesOf(one.key().hash()).stream().noneMatch(one::fits)) {
          due.stage = Due.Stage.SUSPENDED;
          due.abovePosition = stray.posting().parentPosition();
          due.returned = requireNonNullElse(stray.posting().receipt().returned(), Via.NONE);
          evidence.dues.put(Due.Key.of(due.settlement, due.local), due);
        }
      }
    }
  }

  /**
   * A payer's word is enough if the receiver says the same, or is silent and the payer is certain.
   * Otherwise an operator must rule, and the amount is the receiver's.
   */
  void findLeg(Testimony.Decided trade, Searches searches, boolean isRuled) {
    HashLock hash = trade.decision().attempt().hash();
    List<Seeker> receivers = receiversOf(hash, searches);
    List<Leg> owed = receivers.stream().map(Seeker::leg).toList();
    for (Seeker payer : searches.seekers(hash, Direction.OUT)) {
      if ((owed.isEmpty() ? payer.knowsAmount() : owed.contains(payer.leg()))
          && !hasLeg(trade)
          && (payer.holder() == HolderCode.OWN
              || canPay(witnesses.childWith(payer.holder()), payer.leg()))) {
        count(pay(trade, payer.leg(), payer.holder(), HolderCode.UNKNOWN));
      }
    }
    if (isRuled && !hasLeg(trade) && !receivers.isEmpty()) {
      var _ =
          pay(trade, receivers.getFirst().leg(), HolderCode.UNKNOWN, receivers.getFirst().holder());
    }
  }

  /** Those who own up to receiving the lost leg of the trade under this hash. */
  List<Seeker> receiversOf(HashLock hash, Searches searches) {
    return Stream.concat(
            searches.seekers(hash, Direction.IN).stream(),
            evidence.assertedOf(hash).stream()
                .filter(one -> !one.pays() && isLegless(one))
                .map(one -> new Seeker(one.code(), one.leg(), true)))
        .toList();
  }

  /** An operator has given the leg. A side that nobody seeks in that amount goes to suspense. */
  void takeLeg(Testimony.Decided trade, Leg leg, Searches searches) {
    HashLock hash = trade.decision().attempt().hash();
    var _ =
        pay(
            trade,
            leg,
            holderOf(leg, searches.seekers(hash, Direction.OUT)),
            holderOf(leg, searches.seekers(hash, Direction.IN)));
  }

  private static int holderOf(Leg leg, List<Seeker> seekers) {
    return seekers.stream()
        .filter(one -> one.leg().equals(leg))
        .mapToInt(Seeker::holder)
        .findFirst()
        .orElse(HolderCode.UNKNOWN);
  }

  boolean hasLeg(Testimony.Decided trade) {
    Attempt attempt = trade.decision().attempt();
    return evidence.duesOf(attempt.hash()).stream().anyMatch(due -> due.attempt().equals(attempt));
  }

  private Due pay(Testimony.Decided trade, Leg leg, int payer, int receiver) {
    Message.Decided decision = trade.decision();
    Due debit =
        evidence.pair(
            new Settlement(decision.attempt(), decision.secret(), Kind.TRADE, Direction.OUT, leg),
            payer,
            receiver);
    debit.abovePosition = trade.position();
    return debit;
  }

  /** The part of {@link #run} that needs nothing under any other hash. */
  void nameHoldersUnder(HashLock hash) {
    List.copyOf(evidence.duesOf(hash)).forEach(evidence::balance);
    evidence.duesOf(hash).forEach(this::attribute);
  }

  private void count(Due due) {
    gains.merge(
        new Holding(due.holder, due.leg().asset()), due.settlement.signedUnits(), Long::sum);
  }

  /** Null unless something shows that this attempt settled, other than its leg in this tree. */
  private @Nullable Secret secretIfSettled(Assertion lock) {
    if (lock.kind() == Kind.TRADE) {
      Testimony.Decided legless = evidence.legless.get(lock.key().hash());
      if (legless != null && lock.isOf(legless.decision().attempt())) {
        return legless.decision().secret();
      }
      Testimony.Decided decided = evidence.decided.get(lock.attempt());
      if (decided != null) {
        return decided.position() != 0 || isUnbooked(lock) ? decided.decision().secret() : null;
      }
      for (Due otherLeg : evidence.duesOf(lock.key().hash())) {
        if (otherLeg.local
            && otherLeg.settlement.kind() == Kind.TRADE
            && lock.isOf(otherLeg.attempt())) {
          return otherLeg.settlement.secret();
        }
      }
    }
    // A payer learns the secret from SETTLED, and its word costs nobody else anything.
    boolean decidesAlone =
        lock.kind() == Kind.TRANSFER
            ? role.isRoot()
            : role == Role.CENTRAL_BANK && evidence.isUndecided(lock);
    return decidesAlone
            && isUnbooked(lock)
            && lock.pays()
            && lock.item() instanceof Testimony.Posted paid
            && isPaidAsAgreed(lock)
        ? paid.settlement().secret()
        : null;
  }

  /** A child may show a lock as open, with its real seal, though the old books have settled it. */
  private boolean isUnbooked(Assertion lock) {
    return evidence.recollection.isUnbooked(
            lock.attempt(), witnesses.of(lock).request.booksMillis())
        && !evidence.ended.contains(lock.attempt());
  }

  private boolean isPaidAsAgreed(Assertion paid) {
    Assertion sealed = sealedReceiver(paid);
    return sealed != null
        ? sealed.payer().getAsInt() == paid.code() && sealed.leg().equals(paid.leg())
        : paid.kind() == Kind.TRANSFER
            || (sameAttempt(paid).allMatch(one -> one.child().equals(paid.child()))
                && childrenAreSure);
  }

  private Stream<Assertion> sameAttempt(Assertion lock) {
    return evidence.assertedOf(lock.key().hash()).stream()
        .filter(one ->
            one.key().local()
                && one.key().tree() == lock.key().tree()
                && one.kind() == lock.kind()
                && one.isOf(lock.attempt()));
  }

  private @Nullable Assertion sealedReceiver(Assertion lock) {
    return sameAttempt(lock).filter(one -> one.payer().isPresent()).findFirst().orElse(null);
  }

  /**
   * Finds the leg in this tree of an attempt that settled, unless it is known. False if none was
   * found.
   */
  boolean settle(Assertion lock, Secret secret) {
    Attempt attempt = lock.attempt();
    Tree tree = lock.key().tree();
    if (evidence.duesOf(attempt.hash()).stream()
            .anyMatch(due -> due.local && due.leg().tree() == tree && due.attempt().equals(attempt))
        || evidence.unsentOf(attempt.hash()).stream()
            .anyMatch(
                one -> one.message().tree() == tree && one.message().attempt().equals(attempt))) {
      return false;
    }
    Assertion sealed = sealedReceiver(lock);
    Assertion source =
        sealed != null
            ? sealed
            : sameAttempt(lock)
                .filter(one -> one.pays() && canPay(witnesses.of(one), one.leg()))
                .findFirst()
                .orElse(null);
    if (source == null) {
      return false;
    }
    Settlement paid = new Settlement(attempt, secret, lock.kind(), Direction.OUT, source.leg());
    count(
        sealed != null
            ? evidence.pair(paid, sealed.payer().getAsInt(), sealed.code())
            : evidence.pair(paid, source.code(), HolderCode.UNKNOWN));
    return true;
  }

  /**
   * Otherwise a child could make value, by owning up to a payment that it cannot meet. Its vouchers
   * may be credited again only once this is known, and both sides then wait in suspense.
   */
  private boolean canPay(@Nullable Witness payer, Leg leg) {
    if (payer == null) {
      return false;
    }
    Asset asset = leg.asset();
    long toCome = Vouchers.isOne(asset) ? recordDates.mayHaveCredited(payer.name(), asset) : 0;
    return book.omnibusOf(payer.name()).available(asset)
            + gains.getOrDefault(new Holding(HolderCode.of(payer.name()), asset), 0L)
        >= leg.amount().units() - toCome;
  }

  /**
   * What no mark names goes to the one child that says it is its own, unless an instruction here
   * awaits it.
   */
  private void attribute(Due due) {
    List<Assertion> fitting =
        evidence.assertedOf(due.attempt().hash()).stream().filter(one -> one.fits(due)).toList();
    int awaiter = evidence.awaited.getOrDefault(due.asAwaited(), HolderCode.UNKNOWN);
    boolean isOwnedUpTo =
        awaiter != HolderCode.OWN && fitting.stream().map(Assertion::child).distinct().count() == 1;
    due.name(witnesses.known(isOwnedUpTo ? fitting.getFirst().code() : awaiter));
    for (Assertion one : fitting) {
      if (one.code() == due.holder) {
        due.via = one.via();
        due.learn(role == Role.INSTITUTION ? one.scope() : null);
        if (one.item() instanceof Testimony.Posted posted) {
          due.shownPosition = Math.max(due.shownPosition, posted.position());
          evidence.remove(one);
        }
      }
    }
    Testimony.Decided decided =
        due.local && due.settlement.isDebit() ? evidence.decided.get(due.attempt()) : null;
    if (decided != null && due.abovePosition == 0) {
      due.abovePosition = decided.position();
    }
  }

  /** Of an open record that nothing shows to have settled: whether it may have all the same. */
  boolean isInDoubt(Assertion open) {
    if (!open.key().local()) {
      return false;
    }
    if (isLegless(open)) {
      return true;
    }
    if (open.kind() == Kind.TRADE && role == Role.DEPOSITORY) {
      // With no seller's word, only the cash tree can show that an EXPECT was answered.
      return evidence.isUndecided(open)
          || (open.isExpect()
              && !childrenAreSure
              && witnesses.otherRootLacksSome()
              && !evidence.rulings.containsKey(open.key().hash()));
    }
    boolean sharesAreFree =
        open.kind() == Kind.TRADE
            && role == Role.CENTRAL_BANK
            && otherRootIsSure
            && !evidence.isUndecided(open);
    return !open.isExpect()
        && !sharesAreFree
        && isUnbooked(open)
        && mayHaveSettled(open.attempt(), open.kind());
  }

  /**
   * Whether any who could have seen it settle is absent, has forgotten, or says so with no seal.
   */
  boolean mayHaveSettled(Attempt attempt, Kind kind) {
    if (evidence.rulings.containsKey(attempt.hash())) {
      return false;
    }
    List<Assertion> said =
        evidence.assertedOf(attempt.hash()).stream().filter(one -> one.isOf(attempt)).toList();
    if ((kind == Kind.TRADE && (!otherRootIsSure || evidence.hearsay.containsKey(attempt.hash())))
        || said.stream().anyMatch(one -> !one.isOpen() && !witnesses.of(one).listens())) {
      return true;
    }
    for (Assertion receiver : said) {
      if (receiver.payer().isPresent() && witnesses.of(receiver).isSure()) {
        Witness payer = witnesses.childWith(receiver.payer().getAsInt());
        return payer == null ? !HolderCode.isOwn(receiver.payer().getAsInt()) : !payer.isSure();
      }
    }
    return !childrenAreSure;
  }

  /** No child has owned up to paying, so one of this ledger's own accounts may have. */
  private boolean settleOnTrust(Assertion one) {
    if (one.item() instanceof Testimony.Posted posted
        && settle(one, posted.settlement().secret())) {
      return true;
    }
    if (one.pays()) {
      return false;
    }
    if (isLegless(one)) {
      var _ =
          pay(
              requireNonNull(evidence.legless.get(one.key().hash())),
              one.leg(),
              HolderCode.UNKNOWN,
              one.code());
    } else if (one.item() instanceof Testimony.Posted posted) {
      var _ = evidence.pair(posted.settlement().opposite(), HolderCode.UNKNOWN, one.code());
    }
    return isLegless(one) || !one.isOpen();
  }

  /** Its trade has settled, and no payer in this tree has owned up. */
  private boolean isLegless(Assertion one) {
    Testimony.Decided trade = evidence.legless.get(one.key().hash());
    return trade != null && one.isOf(trade.decision().attempt());
  }

  /** Of a posting that nothing bears out: whether its child could have lost the seal. */
  boolean awaitsRuling(Assertion posted) {
    boolean isForCashRoot = role == Role.DEPOSITORY && posted.kind() == Kind.TRADE;
    return isForCashRoot
        ? evidence.isUndecided(posted) || isLegless(posted) || isNewsToTheCashRoot(posted)
        : !witnesses.of(posted).listens()
            && (role.isRoot() || (posted.key().local() && isNews(posted)))
            && isUnbooked(posted)
            && !evidence.rulings.containsKey(posted.key().hash());
  }

  /** At the depository: whether a posting has come too late to be passed on to a lost cash root. */
  boolean isNewsToTheCashRoot(Assertion posted) {
    return cashRootAwaitsMore
        && !witnesses.of(posted).listens()
        && isUnbooked(posted)
        && !evidence.rulings.containsKey(posted.key().hash());
  }

  /**
   * At the cash root: whether it is the cash of a trade that an operator may yet rule settled, and
   * that the depository has forgotten. The buyer may have no more than an EXPECT there.
   */
  boolean mayHaveSharesToCome(Assertion one) {
    return one.kind() == Kind.TRADE
        && !one.isOpen()
        && !otherRootIsSure
        && awaitsRuling(one)
        && evidence.duesOf(one.key().hash()).stream().noneMatch(due -> one.isOf(due.attempt()));
  }

  /** At the cash root: whether the depository was lost too, and showed nothing of this trade. */
  boolean isNewsToTheDepository(Attempt attempt) {
    return !otherRootIsSure
        && !evidence.decided.containsKey(attempt)
        && !evidence.undecided.contains(attempt);
  }

  /** An institution cannot tell which legs its old books passed down, so its fund must compare. */
  private boolean isNews(Assertion posted) {
    return witnesses.of(posted).link.state() == Link.State.OPEN
        || evidence.assertedOf(posted.key().hash()).stream().anyMatch(Assertion::isOpen);
  }

  /** Takes an operator's word on an attempt that is held, or says why not. */
  @Nullable Refusal rule(Clearing.Decide word) {
    List<Assertion> said = evidence.assertedOf(word.hash());
    boolean isTrade =
        evidence.undecided.stream().anyMatch(attempt -> attempt.hash().equals(word.hash()));

    if (isTrade && role == Role.DEPOSITORY) {
      return Refusal.DECIDED_ELSEWHERE;
    }
    Testimony.Hearsay hearsay = evidence.hearsay.remove(word.hash());
    boolean isShown =
        word.settled() && !said.stream().filter(this::settleOnTrust).toList().isEmpty();
    if (word.settled() && hearsay != null) {
      evidence.take(
          new Testimony.Decided(0, new Message.Decided(hearsay.attempt(), hearsay.secret())));
    } else if (word.settled() && !isShown) {
      return Refusal.NOBODY_SAW_IT_SETTLE;
    }
    evidence.rulings.put(word.hash(), word.settled());
    return null;
  }
}
