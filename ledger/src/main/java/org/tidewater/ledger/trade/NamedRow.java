package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The part of a {@link PartyRow} that only an instruction by name uses, but for a taker's date. */
abstract sealed class NamedRow extends DatedRow permits PartyRow {
  /** How it finds its counterparty. Snapshots store one by its place here. */
  enum Pairing {
    BY_TICKET,
    /** It tries the hash that an equal instruction at its counterparty would, and sends no note. */
    GUESSING,
    /** It will send notes once it has no EXPECT or lock, and its turn has come. */
    WAITING,
    /** {@link Matching} is looking for its other side. */
    LISTED,
    MATCHED,
    /** A rebuild has shown that it settled. */
    FOUND,
    /** It has confirmed a taker and may settle, but that taker may have ended first. */
    PAIRED,
    /** Its taker's time is up, and it still awaits that taker's last answer. */
    UNANSWERED
  }

  private static final Pairing[] PAIRINGS = Pairing.values();

  private static final RowLayout LAYOUT = new RowLayout(DATED_WORDS);
  private static final Field GUESS_END = LAYOUT.moment();
  private static final Field PAIR = LAYOUT.bits(16);
  private static final Field INSTRUCTED_DEADLINE = LAYOUT.moment();
  private static final Field OFFSET = LAYOUT.bits(16);
  private static final Field ORIGINAL = LAYOUT.bits(32);
  private static final Field PAIRING = LAYOUT.bits(3);
  private static final Field ASKS_TO_CANCEL = LAYOUT.flag();
  private static final Field COUNTERPARTY_CANCELS = LAYOUT.flag();
  private static final Field HAS_BID = LAYOUT.flag();
  private static final Field ANSWERED_LATE = LAYOUT.flag();
  private static final RowLayout.Wide OWN_SECRET = LAYOUT.wide();

  /** By name, the date that both sides have agreed on. By ticket, the one that its taker states. */
  private static final Field JOINT_DATE = LAYOUT.word();

  static final int NAMED_WORDS = LAYOUT.words();

  NamedRow(Rows<PartyDetails> rows, int slot) {
    super(rows, slot);
  }

  void name(int pair, Secret own, Order.Settle order, int original) {
    set(PAIR, pair);
    set(OWN_SECRET, own);
    set(INSTRUCTED_DEADLINE, order.deadline().epochMillis());
    setJointDate(order.date());
    set(ORIGINAL, original);
    become(Pairing.WAITING);
  }

  Pairing pairing() {
    return get(PAIRING, PAIRINGS);
  }

  void become(Pairing next) {
    set(PAIRING, next);
  }

  boolean isByName() {
    return is(PAIRING);
  }

  @Override
  public boolean isGuessing() {
    return is(PAIRING, Pairing.GUESSING);
  }

  /** Whether it has no hash to try. */
  boolean awaitsMatch() {
    return is(PAIRING, Pairing.WAITING)
        || is(PAIRING, Pairing.LISTED)
        || is(PAIRING, Pairing.UNANSWERED);
  }

  boolean hasListing() {
    return isByName() && !predatesLoss();
  }

  abstract boolean predatesLoss();

  /** Its {@link Counterparty#number}, or 0 if it goes by ticket. */
  int pair() {
    return (int) get(PAIR);
  }

  /** From this ledger's key, so unlike a guess's it is not known to the counterparty. */
  Secret ownSecret() {
    return getSecret(OWN_SECRET);
  }

  long guessEndMillis() {
    return isGuessing() ? get(GUESS_END) : Timers.NEVER;
  }

  boolean hasBid() {
    return is(HAS_BID);
  }

  void noteBid() {
    set(HAS_BID, true);
  }

  void guessUntil(long millis) {
    become(Pairing.GUESSING);
    set(GUESS_END, millis);
  }

  /** A match may bring {@link #deadline} forward, but never this. */
  long instructedDeadlineMillis() {
    if (isByName()) {
      return get(INSTRUCTED_DEADLINE);
    }
    return (dueDay() == 0 ? deadline() : SettlementDate.ofDay(day()).nominalDeadline())
        .epochMillis();
  }

  /** {@link Days} says when that date opens. */
  void agreeOn(Deadline deadline, SettlementDate date) {
    setTimes(notBeforeMillis(), deadline);
    setJointDate(date);
  }

  /** Either side of a dated trade by name may be one that settles only in business hours. */
  @Override
  public Deadline nextStop(BusinessCalendar calendar, long afterMillis) {
    if (!isByName() || !is(JOINT_DATE)) {
      return deadline();
    }
    int second = cutOffSecond(calendar);
    long cutOffMillis = calendar.millisAt(calendar.firstOpenAfter(afterMillis, second), second);
    return new Deadline(Math.min(cutOffMillis, deadline().epochMillis()));
  }

  SettlementDate takersDate() {
    return isByName() ? SettlementDate.NONE : jointDate();
  }

  /** Only {@link HeardDates} calls it, which stores it too. */
  void setTakersDate(SettlementDate date) {
    setJointDate(date);
  }

  SettlementDate jointDate() {
    return SettlementDate.decode(get(JOINT_DATE), (short) get(OFFSET));
  }

  private void setJointDate(SettlementDate date) {
    set(JOINT_DATE, date.encodedMillis());
    set(OFFSET, date.offsetMinutes());
  }

  /** Whether its counterparty's amount is not the one that it has. */
  boolean paysOtherThan(long cashUnits) {
    return cashUnits != cashUnits();
  }

  void pay(long cashUnits, Book book) {
    setGives(requireNonNull(order().cash()).totalling(cashUnits), book);
  }

  private long cashUnits() {
    if (has(Direction.OUT) && tree(Direction.OUT) == Tree.CASH) {
      return units(Direction.OUT);
    }
    return has(Direction.IN) && tree(Direction.IN) == Tree.CASH ? units(Direction.IN) : 0;
  }

  private Match.Agreed agreed() {
    return new Match.Agreed(cashUnits(), deadline(), jointDate());
  }

  /** Its client has cancelled, and its counterparty has a say. */
  boolean asksToCancel() {
    return is(ASKS_TO_CANCEL);
  }

  void askToCancel() {
    set(ASKS_TO_CANCEL, true);
  }

  boolean counterpartyCancels() {
    return is(COUNTERPARTY_CANCELS);
  }

  void noteCounterpartysCancel() {
    set(COUNTERPARTY_CANCELS, true);
  }

  /** A taker's no came too late to show that it had never been matched. */
  void noteLateAnswer() {
    set(ANSWERED_LATE, true);
  }

  /** As {@link Match#original}. */
  int original() {
    return (int) get(ORIGINAL);
  }

  /** A guess is matched by settling. */
  abstract boolean isMatched();

  abstract Phase phase();

  @Nullable Match match() {
    if (!isByName()) {
      return null;
    }
    EarlierVersions earlier = earlier();
    boolean hasConfirmed =
        (is(ANSWERED_LATE) && phase() == Phase.ENDING)
            || is(PAIRING, Pairing.PAIRED)
            || is(PAIRING, Pairing.UNANSWERED);
    return new Match(
        isMatched() ? agreed() : null,
        hasConfirmed && !isMatched(),
        is(COUNTERPARTY_CANCELS),
        original(),
        earlier == null ? 0 : earlier.replacedMillis(),
        null);
  }

  void writeNaming(ByteWriter out) {
    ownSecret().write(out.writeVarint(pair()));
    out.writeInt(original()).writeEnum(pairing()).writeVarint(get(GUESS_END));
    out.writeBoolean(asksToCancel()).writeBoolean(is(COUNTERPARTY_CANCELS));
    out.writeByte((hasBid() ? 1 : 0) | (is(ANSWERED_LATE) ? 2 : 0));
    agreed().write(instructedDeadlineMillis(), out);
  }

  void readNaming(ByteReader in, Order.Settle order, Book book) {
    name((int) in.readVarint(), Secret.read(in), order, in.readInt());
    become(in.readEnum(PAIRINGS));
    set(GUESS_END, in.readVarint());
    set(ASKS_TO_CANCEL, in.readBoolean());
    set(COUNTERPARTY_CANCELS, in.readBoolean());
    int flags = in.readByte();
    set(HAS_BID, (flags & 1) != 0);
    set(ANSWERED_LATE, (flags & 2) != 0);
    Match.Agreed agreed = Match.Agreed.read(instructedDeadlineMillis(), in);
    agreeOn(agreed.deadline(), agreed.date());
    if (paysOtherThan(agreed.cashUnits())) {
      pay(agreed.cashUnits(), book);
    }
  }
}
