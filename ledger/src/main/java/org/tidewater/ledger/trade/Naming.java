package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.ledger.matching.Principals;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.seal.Mark;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.trade.NamedRow.Pairing;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tree;

/**
 * Takes an instruction by name from its guess, through {@link Matching}, to a hash that it can
 * settle under. A guess and a match never share a hash, so each settles or fails by itself.
 */
public final class Naming implements Principals {
  private final Context context;
  private final Parties parties;
  private final PartyTable table;
  private final Archive archive;
  private final Guesses guesses;
  private final Counterparties counterparties;
  private final Matching matching;

  Naming(
      Context context, Parties parties, Archive archive, Lag lag, Counterparties counterparties) {
    this.context = context;
    this.parties = parties;
    this.table = parties.table();
    this.archive = archive;
    this.guesses = new Guesses(context, lag, parties.pacer());
    this.counterparties = counterparties;
    this.matching = new Matching(context, counterparties, this);
    parties.pacer().consult(this::noteWaitMillis);
  }

  private long noteWaitMillis(Order.Settle order, long nowMillis) {
    Counterparty other = counterpartyOf(order);
    return other == null ? 0 : matching.waitMillis(other, order.latestDeadline(), nowMillis);
  }

  Guesses guesses() {
    return guesses;
  }

  public Matching matching() {
    return matching;
  }

  @Nullable Counterparty counterpartyOf(Order.Settle order) {
    PartyName name = order.names().counterparty();
    return name == null ? null : counterparties.find(name);
  }

  /** As {@link Counterparties#withLedger}. */
  Stream<Counterparty> counterpartiesAt(PartyName ledger) {
    return counterparties.withLedger(ledger);
  }

  /** That of the allegement which it accepts, if there is one. */
  SettlementDate allegedDate(Order.Settle order) {
    Counterparty other = counterpartyOf(order);
    ByName byName = order.byName();
    return other == null || byName == null
        ? SettlementDate.NONE
        : matching.allegements().dateOf(other.number(), byName.allegement());
  }

  /** For a new row. Returns the hash that it starts with. */
  HashLock begin(PartyRow row, Command.Instruct request, int original, long age) {
    Order.Settle order = (Order.Settle) request.order();
    Counterparty other = name(row, request, original);
    MatchTerms terms = MatchTerms.of(order, context.hasher());
    HashLock hash = tryGuess(row, order, other, terms);
    enter(row, order, terms, age);
    return hash != null ? hash : offerOf(row);
  }

  Counterparty name(PartyRow row, Command.Instruct request, int original) {
    Order.Settle order = (Order.Settle) request.order();
    Counterparty other = requireNonNull(counterpartyOf(order));
    row.name(other.number(), requireNonNull(request.secret()), order, original);
    return other;
  }

  private @Nullable HashLock tryGuess(
      PartyRow row, Order.Settle order, Counterparty other, MatchTerms terms) {
    if (isGuessable(order)
        && !other.mayBeInside()
        && row.notBeforeMillis() <= context.nowMillis()) {
      Secret guess = other.guess(order.holdsSecret(), terms);
      HashLock hash = context.hasher().hash(guess);
      if (matching.isWorthAGuess(other.number(), terms) && !hasPlayed(hash, order.holdsSecret())) {
        row.setSecret(guess);
        row.guessUntil(guesses.reviewMillis(row));
        return hash;
      }
    }
    return null;
  }

  /** The hashes that it may have guessed, since a card may have been rotated meanwhile. */
  Stream<HashLock> guessOf(Order.Settle order) {
    Counterparty other = counterpartyOf(order);
    return other != null && other.isLive() && isGuessable(order)
        ? other.guesses(order.holdsSecret(), MatchTerms.of(order)).map(context.hasher()::hash)
        : Stream.empty();
  }

  HashLock offerOf(PartyRow row) {
    return context.hasher().hash(Mark.stem(row.ownSecret()));
  }

  /** As {@link Matching#bequeath}. */
  long bequeath(PartyRow amended, Command.Instruct next) {
    return matching.bequeath(
        amended.number(), context.hasher().hash(Mark.stem(requireNonNull(next.secret()))));
  }

  /** Before it is hidden. */
  private Mark markOf(ClientId client, Reference reference, Secret own) {
    Seals seals = context.seals();
    return Mark.of(
        context.hasher().hash(Mark.stem(own)),
        seals.hasKey() ? seals.digest(client, reference, context.hasher()) : own.word2());
  }

  @Override
  public Mark markOf(long party, HashLock ticket) {
    PartyRow row = table.get(party);
    return context.seals().hide(markOf(row.client(), row.reference(), row.ownSecret()), ticket);
  }

  @Override
  public HashLock bind(long party, Mark taker) {
    PartyRow row = table.get(party);
    row.setSecret(Mark.settling(row.ownSecret(), markOf(party, offerOf(row)), taker));
    return context.hasher().hash(row.secret());
  }

  private void enter(PartyRow row, Order.Settle order, MatchTerms terms, long age) {
    long allegement = requireNonNull(order.byName()).allegement();
    matching.enter(table.enrol(row), row.pair(), terms, row.isGuessing(), allegement != 0, age);
    if (allegement != 0) {
      matching.allegements().keepFor(row.number(), row.pair(), allegement, terms);
    }
  }

  /** It settled these legs under this hash, in books that were lost. */
  void found(PartyRow row, HashLock hash, List<Settlement> legs) {
    parties.rehash(row, hash);
    legs.stream()
        .filter(one -> one.isDebit() && one.leg().tree() == Tree.CASH)
        .findFirst()
        .ifPresent(price -> agreeOn(row, price.leg().amount().units()));
    row.become(Pairing.FOUND);
  }

  private void agreeOn(PartyRow row, long cashUnits) {
    if (row.paysOtherThan(cashUnits)) {
      parties.restate(row, () -> row.pay(cashUnits, parties.book()));
    }
  }

  /** A transfer pays whoever knows its secret, so the payer must not be able to work that out. */
  private static boolean isGuessable(Order.Settle order) {
    ByName byName = requireNonNull(order.byName());
    return order.kind() == Kind.TRADE
        && byName.commonId() != null
        && byName.amendment() == 0
        && byName.allegement() == 0;
  }

  /**
   * For one that has no lock. Funds never end a guess, or its first note would point to a credit.
   * Nor does a client's hold, or its counterparty could tell that from a shortage.
   */
  void reviewGuess(PartyRow row) {
    if (context.nowMillis() >= row.guessEndMillis()) {
      boolean isOver = row.guessEndMillis() == 0 || matching.isGuessingInVain(row.number());
      row.guessUntil(isOver ? 0 : guesses.reviewMillis(row));
      if (context.nowMillis() < row.guessEndMillis() && !parties.pacer().isOverloaded()) {
        matching.hintIfPressed(row.number());
      }
    }
    if (context.nowMillis() >= row.guessEndMillis()) {
      stopGuessing(row);
    }
  }

  void stopGuessing(PartyRow row) {
    row.become(Pairing.WAITING);
    matching.endGuess(row.number());
  }

  /** For one that has no EXPECT or lock. */
  void list(PartyRow row) {
    dropAgreedTerms(row);
    row.setSecret(row.ownSecret());
    table.rehash(row, offerOf(row));
    row.become(Pairing.LISTED);
    matching.open(row.number(), row.hash(), requireNonNull(row.order().byName()).allegement());
  }

  boolean isRevoked(PartyRow row) {
    return row.isByName() && !counterparties.get(row.pair()).isLive();
  }

  /** The same as things are now, for any thread to ask later. */
  Predicate<PartyRow> frozenIsRevoked() {
    BitSet live = new BitSet();
    for (int number = 1; number <= counterparties.count(); number++) {
      live.set(number, counterparties.get(number).isLive());
    }
    return row -> row.isByName() && !live.get(row.pair());
  }

  /** An amendment may name another party, but must not follow a name to its next holder. */
  @Nullable Refusal whyNotAmend(PartyRow row, Order.Settle next) {
    PartyName name = next.names().counterparty();
    if (!row.isByName() || name == null) {
      return null;
    }
    Counterparty own = counterparties.get(row.pair());
    PartyName earlier = requireNonNull(row.order().names().counterparty());
    if (Stream.concat(Stream.of(earlier), own.names().stream())
        .noneMatch(known -> known.key().equals(name.key()))) {
      return null;
    } else if (!own.isLive()) {
      return Refusal.COUNTERPARTY_REVOKED;
    }
    Counterparty holder = counterparties.find(name);
    return holder == null || holder.number() == own.number() ? null : Refusal.NAME_PASSED_ON;
  }

  @Override
  public void matched(long party, HashLock hash, Match.Agreed agreed) {
    PartyRow row = table.get(party);
    boolean hasTheTerms = row.pairing() == Pairing.PAIRED;
    row.become(Pairing.MATCHED);
    if (!hasTheTerms) {
      paired(party, hash, agreed);
    }
  }

  /**
   * For an issuer with no lock, whose taker's time is up. Only that taker's answer tells whether
   * its deadline binds, so the issuer waits for it under its own.
   */
  void awaitAnswer(PartyRow row) {
    dropAgreedTerms(row);
    row.become(Pairing.UNANSWERED);
  }

  private void dropAgreedTerms(PartyRow row) {
    Order.Settle order = row.order();
    parties.setTimer(row, Timers.NEVER);
    row.agreeOn(order.deadline(), order.date());
    parties.days().begin(row, order);
  }

  @Override
  public void unpaired(long party, boolean mayHaveMatched) {
    PartyRow row = table.get(party);
    if (mayHaveMatched) {
      row.noteLateAnswer();
    }
    dropAgreedTerms(row);
    row.become(Pairing.WAITING);
    parties.party(row).advance();
  }

  @Override
  public void paired(long party, HashLock hash, Match.Agreed agreed) {
    PartyRow row = table.get(party);
    holdIfTooDear(row, agreed.cashUnits());
    parties.setTimer(row, Timers.NEVER);
    table.rehash(row, hash);
    row.agreeOn(agreed.deadline(), agreed.date());
    parties.days().matched(row, agreed);
    agreeOn(row, agreed.cashUnits());
    row.setBackoff(0, 0);
    row.setAnswered(false);
    if (!row.isMatched()) {
      row.become(Pairing.PAIRED);
    }
    if (row.isDeferred()) {
      parties.pacer().leave(row, true);
    }
    parties.party(row).advance();
  }

  private void holdIfTooDear(PartyRow row, long cashUnits) {
    if (row.paysOtherThan(cashUnits)
        && parties
            .oversight()
            .stopsAt(
                cashUnits,
                new Command.Instruct(row.client(), row.reference(), row.order(), null))) {
      row.setHold(
          row.hold().awaitingApproval(requireNonNullElse(row.hold().placedBy(), Subtree.WHOLE)));
    }
  }

  @Override
  public void counterpartyCancels(long party) {
    table.get(party).noteCounterpartysCancel();
  }

  @Override
  public void cancelled(long party) {
    parties.party(table.get(party)).cancelAlone();
  }

  @Override
  public boolean hasUsed(HashLock hash) {
    return hasPlayed(hash, false) || hasPlayed(hash, true);
  }

  /** Rule 10: whether an instruction, open or finished, has this hash in this part. */
  boolean hasPlayed(HashLock hash, boolean holdsSecret) {
    return table.firstPlayer(hash, holdsSecret, _ -> true) != null
        || archive.hasPlayed(hash, holdsSecret);
  }

  @Override
  public void endGuess(long party) {
    PartyRow row = table.find(party);
    if (row != null && row.isGuessing()) {
      row.guessUntil(0);
      parties.party(row).advance();
    }
  }

  @Override
  public void holdAllWith(Counterparty counterparty) {
    parties.revocations().holdAllWith(counterparty.number());
  }

  List<Section> sections() {
    return matching.sections();
  }

  /** Gives a listing to each open instruction that lacks its own. It visits them all. */
  public void enterAll() {
    for (PartyRow row :
        PartyTable.oldestFirst(
            table.rows(),
            one -> one.hasListing() && !one.isFinished() && !matching.knows(one.number()))) {
      enter(row, row.order(), MatchTerms.of(row.order()), Matching.NEW);
    }
  }
}
