package org.tidewater.ledger.naming;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.admission.StartGate;
import org.tidewater.ledger.agreement.AgreementRow.Pairing;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.calendar.Days;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Foresight;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Struck;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.Dues;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionRow.Course;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.ledger.matching.Principals;
import org.tidewater.ledger.oversight.Oversight;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.seal.Mark;
import org.tidewater.ledger.seal.PartKey;
import org.tidewater.ledger.seal.PartOffer;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tree;

/**
 * Takes an instruction by name from its guess, through {@link Matching}, to a hash that it can
 * settle under. A guess and a match never share a hash, so each settles or fails by itself.
 */
public final class Naming implements Principals, Pacer.Notes {
  private final Context context;
  private final Book book;
  private final Archive archive;
  private final Counterparties counterparties;
  private final InstructionTable table;
  private final InstructionTimers timers;
  private final Dues dues;
  private final StartGate gate;
  private final Pacer pacer;
  private final Days days;
  private final Guesses guesses;
  private final Revocations revocations;
  private final Oversight oversight;
  private final Driver driver;
  private final Matching matching;

  public Naming(
      Context context,
      Book book,
      Archive archive,
      Counterparties counterparties,
      InstructionTable table,
      InstructionTimers timers,
      Dues dues,
      StartGate gate,
      Pacer pacer,
      Days days,
      Guesses guesses,
      Revocations revocations,
      Oversight oversight,
      Driver driver) {
    this.context = context;
    this.book = book;
    this.archive = archive;
    this.counterparties = counterparties;
    this.table = table;
    this.timers = timers;
    this.dues = dues;
    this.gate = gate;
    this.pacer = pacer;
    this.days = days;
    this.guesses = guesses;
    this.revocations = revocations;
    this.oversight = oversight;
    this.driver = driver;
    this.matching = new Matching(context, counterparties, this);
  }

  @Override
  public boolean isAlleged(Order.Settle order) {
    Counterparty other = counterpartyOf(order);
    return other != null && !matching.isWorthAGuess(other.number(), MatchTerms.of(order));
  }

  @Override
  public long waitMillis(Order.Settle order, long nowMillis) {
    Counterparty other = counterpartyOf(order);
    return other == null ? 0 : matching.waitMillis(other, order.latestDeadline(), nowMillis);
  }

  public Matching matching() {
    return matching;
  }

  public @Nullable Counterparty counterpartyOf(Order.Settle order) {
    PartyName name = order.names().counterparty();
    return name == null ? null : counterparties.find(name);
  }

  /** As {@link Counterparties#withLedger}. */
  public Stream<Counterparty> counterpartiesAt(PartyName ledger) {
    return counterparties.withLedger(ledger);
  }

  /** That of the allegement which it accepts, if there is one. */
  public SettlementDate allegedDate(Order.Settle order) {
    Counterparty other = counterpartyOf(order);
    ByName byName = order.byName();
    return other == null || byName == null
        ? SettlementDate.NONE
        : matching.allegements().dateOf(other.number(), byName.allegement());
  }

  /** For a new row. Returns the hash that it starts with. */
  public HashLock begin(InstructionRow row, Command.Instruct request, int original, long age) {
    Order.Settle order = (Order.Settle) request.order();
    Counterparty other = name(row, request, original);
    Foresight.Guess ahead = Foresight.guessOf(request);
    MatchTerms terms = ahead != null ? ahead.terms() : MatchTerms.of(order, context.hasher());
    HashLock hash = tryGuess(row, order, other, terms, ahead);
    enter(row, order, terms, age);
    return hash != null ? hash : offerOf(row);
  }

  public Counterparty name(InstructionRow row, Command.Instruct request, int original) {
    Order.Settle order = (Order.Settle) request.order();
    Counterparty other = requireNonNull(counterpartyOf(order));
    row.name(other.number(), requireNonNull(request.secret()), order, original);
    return other;
  }

  private @Nullable HashLock tryGuess(
      InstructionRow row,
      Order.Settle order,
      Counterparty other,
      MatchTerms terms,
      Foresight.@Nullable Guess ahead) {
    if (isGuessable(order)
        && !other.mayBeInside()
        && row.notBeforeMillis() <= context.nowMillis()) {
      Foresight.Guess known =
          ahead != null && other.wouldGuess(order.holdsSecret(), ahead) ? ahead : null;
      Secret guess = known != null ? known.secret() : other.guess(order.holdsSecret(), terms);
      HashLock hash = known != null ? known.hash() : context.hasher().hash(guess);
      if (matching.isWorthAGuess(other.number(), terms) && !hasPlayed(hash, order.holdsSecret())) {
        row.setSecret(guess);
        row.guessUntil(guesses.reviewMillis(row));
        return hash;
      }
    }
    return null;
  }

  /** The hashes that it may have guessed, since a card may have been rotated meanwhile. */
  public Stream<HashLock> guessOf(Order.Settle order) {
    Counterparty other = counterpartyOf(order);
    return other != null && other.isLive() && isGuessable(order)
        ? other.guesses(order.holdsSecret(), MatchTerms.of(order)).map(context.hasher()::hash)
        : Stream.empty();
  }

  HashLock offerOf(InstructionRow row) {
    return context.hasher().hash(Mark.stem(row.ownSecret()));
  }

  /** As {@link Matching#bequeath}. */
  public long bequeath(InstructionRow amended, Command.Instruct next) {
    return matching.bequeath(
        amended.slot(), context.hasher().hash(Mark.stem(requireNonNull(next.secret()))));
  }

  /** Before it is hidden. */
  private Mark markOf(ClientId client, Reference reference, Secret own) {
    Seals seals = context.seals();
    return Mark.of(
        context.hasher().hash(Mark.stem(own)),
        seals.hasKey() ? seals.digest(client, reference, context.hasher()) : own.word2());
  }

  @Override
  public int slotOf(long number) {
    InstructionRow row = table.find(number);
    return row == null ? Rows.NONE : row.slot();
  }

  @Override
  public Mark markOf(int party, HashLock ticket) {
    InstructionRow row = table.at(party);
    return context.seals().hide(markOf(row.client(), row.reference(), row.ownSecret()), ticket);
  }

  /**
   * A taker that gives no time knew of no record time, perhaps because it had yet to hear. The
   * match lies between its issuer's arrival and now, so only a record time there leaves it unknown.
   */
  @Override
  public void strike(int party, Struck struck) {
    InstructionRow row = table.at(party);
    boolean standsAsTold =
        struck.isKnown()
            || (row.kind() == Kind.TRADE
                && context
                    .recordDates()
                    .hasRecordSince(row.asset(row.securities()), row.instructedMillis()));
    row.strike(standsAsTold ? struck : new Struck(0, context.nowMillis()));
  }

  /** Every byte of a TAKE costs the pair's channel some of its rate. */
  @Override
  public Struck struckToTell(int party, boolean hasTradeDate) {
    InstructionRow row = table.at(party);
    boolean matters =
        row.kind() == Kind.TRADE
            && (hasTradeDate || context.recordDates().isInClaimPeriod(row.asset(row.securities())));
    return matters ? row.struck() : Struck.UNKNOWN;
  }

  @Override
  public HashLock bind(int party, Mark taker) {
    InstructionRow row = table.at(party);
    row.setSecret(Mark.settling(row.ownSecret(), markOf(party, offerOf(row)), taker));
    return context.hasher().hash(row.secret());
  }

  private void enter(InstructionRow row, Order.Settle order, MatchTerms terms, long age) {
    long allegement = requireNonNull(order.byName()).allegement();
    matching.enter(
        row.slot(), row.number(), row.pair(), terms, row.isGuessing(), allegement != 0, age);
    if (allegement != 0) {
      matching.allegements().keepFor(table.enrol(row), row.pair(), allegement, terms);
    }
  }

  /** It settled these legs under this hash, in books that were lost. */
  public void found(InstructionRow row, HashLock hash, List<Settlement> legs) {
    rehash(row, hash);
    legs.stream()
        .filter(one -> one.isDebit() && one.leg().tree() == Tree.CASH)
        .findFirst()
        .ifPresent(price -> agreeOn(row, price.leg().amount().units()));
    if (guessOf(row.order()).anyMatch(hash::equals)) {
      row.strike(Struck.BY_GUESS);
    }
    row.become(Pairing.FOUND);
  }

  /** For one that may be waiting in an order that follows its hash. */
  public void rehash(InstructionRow row, HashLock hash) {
    if (row.asksLate()) {
      gate.answered(row);
    }
    table.rehash(row, hash);
    timers.file(row);
    gate.rehashed(row);
  }

  private void agreeOn(InstructionRow row, long cashUnits) {
    if (row.paysOtherThan(cashUnits)) {
      dues.restate(row, () -> row.pay(cashUnits, book));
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
  public void reviewGuess(InstructionRow row) {
    if (context.nowMillis() >= row.guessEndMillis()) {
      boolean isOver =
          row.guessEndMillis() == 0 || matching.isGuessingInVain(row.slot(), row.pair());
      row.guessUntil(isOver ? 0 : guesses.reviewMillis(row));
      if (context.nowMillis() < row.guessEndMillis()
          && !row.holdsSecret()
          && !pacer.isMarginal(row)
          && !pacer.hasLine(Route.TRADE)) {
        matching.hintIfPressed(row.slot());
      }
    }
    if (context.nowMillis() >= row.guessEndMillis()) {
      stopGuessing(row);
    }
  }

  /**
   * A guess that the clock has just ended was right after all. No note has spoken of it yet, and
   * its counterparty would go on guessing for as long as one took.
   */
  public void counterpartyCame(InstructionRow row) {
    if (row.pairing() == Pairing.WAITING
        && row.lastGuessEndMillis() != 0
        && row.isOpen()
        && !matching.isGuessingInVain(row.slot(), row.pair())
        && guessOf(row.order()).anyMatch(row.hash()::equals)) {
      row.guessUntil(context.nowMillis() + guesses.leastMillis());
      matching.resumeGuess(row.slot());
    }
  }

  public void stopGuessing(InstructionRow row) {
    row.become(Pairing.WAITING);
    matching.endGuess(row.slot());
  }

  /** For one that has no EXPECT or lock. */
  public void list(InstructionRow row) {
    Order.Settle order = row.order();
    dropAgreedTerms(row, order);
    row.setSecret(row.ownSecret());
    table.rehash(row, offerOf(row));
    row.become(Pairing.LISTED);
    matching.open(row.slot(), row.hash(), requireNonNull(order.byName()).allegement());
  }

  public boolean isRevoked(InstructionRow row) {
    return row.isByName() && !counterparties.get(row.pair()).isLive();
  }

  /** The same as things are now, for any thread to ask later. */
  public Predicate<InstructionRow> frozenIsRevoked() {
    BitSet live = new BitSet();
    for (int number = 1; number <= counterparties.count(); number++) {
      live.set(number, counterparties.get(number).isLive());
    }
    return row -> row.isByName() && !live.get(row.pair());
  }

  /** An amendment may name another party, but must not follow a name to its next holder. */
  public @Nullable Refusal whyNotAmend(InstructionRow row, Order.Settle next) {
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
  public void matched(int party, HashLock hash, Match.Agreed agreed) {
    InstructionRow row = table.at(party);
    boolean hasTheTerms = row.pairing() == Pairing.PAIRED;
    row.become(Pairing.MATCHED);
    driver.changed(row);
    if (!hasTheTerms) {
      paired(party, hash, agreed);
    }
  }

  /**
   * For an issuer with no lock, whose taker's time is up. Only that taker's answer tells whether
   * its deadline binds, so the issuer waits for it under its own.
   */
  public void awaitAnswer(InstructionRow row) {
    dropAgreedTerms(row, row.order());
    row.become(Pairing.UNANSWERED);
  }

  private void dropAgreedTerms(InstructionRow row, Order.Settle order) {
    timers.set(row, Timers.NEVER);
    row.agreeOn(order.deadline(), order.date());
    days.begin(row, order);
  }

  @Override
  public void unpaired(int party, boolean mayHaveMatched) {
    InstructionRow row = table.at(party);
    if (mayHaveMatched) {
      row.noteLateAnswer();
    }
    dropAgreedTerms(row, row.order());
    row.become(Pairing.WAITING);
    driver.advance(row);
  }

  @Override
  public void paired(int party, HashLock hash, Match.Agreed agreed) {
    InstructionRow row = table.at(party);
    holdIfTooDear(row, agreed.cashUnits());
    timers.set(row, Timers.NEVER);
    table.rehash(row, hash);
    row.agreeOn(agreed.deadline(), agreed.date());
    days.matched(row, agreed);
    agreeOn(row, agreed.cashUnits());
    row.setBackoff(0, 0);
    row.setAnswered(false);
    if (!row.isMatched()) {
      row.become(Pairing.PAIRED);
    }
    if (row.isDeferred()) {
      pacer.leave(row, true);
    }
    driver.advance(row);
  }

  private void holdIfTooDear(InstructionRow row, long cashUnits) {
    if (row.paysOtherThan(cashUnits)
        && oversight.stopsAt(
            cashUnits, new Command.Instruct(row.client(), row.reference(), row.order(), null))) {
      row.setHold(
          row.hold().awaitingApproval(requireNonNullElse(row.hold().placedBy(), Subtree.WHOLE)));
    }
  }

  @Override
  public void counterpartyCancels(int party) {
    InstructionRow row = table.at(party);
    row.noteCounterpartysCancel();
    driver.changed(row);
  }

  /** Whether the other side of a match could read a SPLIT now. */
  public boolean mayOfferParts(InstructionRow row) {
    Counterparty other = counterparties.get(row.pair());
    return other.isLive() && other.level() >= Dialect.THIRD_LEVEL;
  }

  /**
   * Binds a matched instruction to go on in parts of at least this size, if the other side will.
   */
  public void offerParts(InstructionRow row, Leg least) {
    int link = PartKey.linkOf(matching.ticketOf(row.slot()));
    Mark mark =
        context
            .seals()
            .hide(markOf(row.client(), row.reference(), row.ownSecret()), PartKey.veil(link));
    PartKey key = PartKey.of(row.ownSecret(), context.hasher());
    row.divide(row.division().offering(new PartOffer(least, key, mark.reference()), link));
    matching.split(row.slot());
  }

  @Override
  public @Nullable PartOffer partOffer(int party) {
    return table.at(party).division().own();
  }

  /** Only the first counts, so the step never changes. */
  @Override
  public void counterpartySplits(int party, PartOffer offer) {
    InstructionRow row = table.at(party);
    if (row.kind() == Kind.TRADE && row.division().theirs() == null) {
      row.divide(row.division().hearing(offer));
      driver.advance(row);
    }
  }

  @Override
  public void cancelled(int party) {
    InstructionRow row = table.at(party);
    row.become(Course.CANCELLING);
    driver.advance(row);
  }

  @Override
  public boolean hasUsed(HashLock hash) {
    return hasPlayed(hash, false) || hasPlayed(hash, true);
  }

  /** Rule 10: whether an instruction, open or finished, has this hash in this part. */
  public boolean hasPlayed(HashLock hash, boolean holdsSecret) {
    return table.firstPlayer(hash, holdsSecret, _ -> true) != null
        || archive.hasPlayed(hash, holdsSecret);
  }

  @Override
  public void endGuess(int party) {
    InstructionRow row = table.rows().has(party) ? table.at(party) : null;
    if (row != null && row.isGuessing()) {
      row.guessUntil(0);
      driver.advance(row);
    }
  }

  @Override
  public void holdAllWith(Counterparty counterparty) {
    revocations.holdAllWith(counterparty.number());
  }

  public List<Section> sections() {
    return matching.sections();
  }

  /** Gives a listing to each open instruction that lacks its own. It visits them all. */
  public void enterAll() {
    for (InstructionRow row :
        InstructionTable.oldestFirst(
            table.rows(),
            one -> one.hasListing() && !one.isFinished() && !matching.knows(one.slot()))) {
      enter(row, row.order(), MatchTerms.of(row.order()), Matching.NEW);
    }
  }
}
