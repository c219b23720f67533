package org.tidewater.ledger.relay;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Via;

/**
 * An EXPECT or a lock that was passed on. Only the answer from above ends it.
 *
 * <p>A match is one row: its receiver's, which also says who pays. The record of that payment is
 * <em>loose</em>, in no table, and is made again whenever it is wanted.
 */
public final class OpenRecord extends Row {
  /** What it stands for. LOCKED turns an EXPECT into the incoming lock. */
  enum State {
    EXPECT,
    INCOMING,
    OUTGOING
  }

  /** Where it stands at this ledger's own venue. */
  public enum AtVenue {
    ABSENT,
    OFFERED,
    /** READY has bound the EXPECT to a cut-off. */
    BOUND,
    MATCHED,
    /** An outgoing lock that has no receiver, and is kept for a moment. */
    WAITING
  }

  private static final AtVenue[] AT_VENUE = AtVenue.values();
  private static final Kind[] KINDS = Kind.values();
  private static final int HERE = Scope.internal(0).toByte();

  private static final RowLayout LAYOUT = new RowLayout();
  private static final RowLayout.Wide HASH = LAYOUT.wide();
  private static final Field CUTOFF = LAYOUT.word();

  /** An EXPECT of shares has no cut-off, so its tag takes that place. */
  private static final Field TAG = CUTOFF;

  private static final Field DEADLINE = LAYOUT.moment();
  private static final Field STATE = LAYOUT.bits(2);
  private static final Field VENUE = LAYOUT.bits(3);
  private static final Field KIND = LAYOUT.bits(1);
  private static final Field STEPS_UP = LAYOUT.bits(3);
  private static final Field ANSWERED = LAYOUT.flag();
  private static final Field DECLINED = LAYOUT.flag();
  private static final Field WITHDRAWING = LAYOUT.flag();
  private static final Field OWN = LAYOUT.flag();
  private static final Field PAYER_IS_OWN = LAYOUT.flag();
  private static final Field HOLDER = LAYOUT.bits(32);
  private static final Field INDEX_TAG = LAYOUT.bits(32);
  private static final Field ASSET = LAYOUT.word();
  private static final Field UNITS = LAYOUT.word();
  private static final Field SERIAL = LAYOUT.word();
  private static final Field SEAL = LAYOUT.word();

  // A record that this ledger decides gets no seal from a parent, so a match has these there.
  private static final Field PAYER = new Field(SEAL.word(), Integer.SIZE, HOLDER.mask());
  private static final Field PAYERS_VIA = new Field(SEAL.word(), 0, HOLDER.mask());

  private static final Field VIA = LAYOUT.bits(32);
  private static final Field DECISION = LAYOUT.bits(32);
  static final int WIDTH = LAYOUT.words();

  /** Most are found by their hash, which then need not be made again. */
  private @Nullable HashLock knownHash;

  /** Of a loose lock that has just come: the receiver that its hash had then. */
  @Nullable OpenRecord receiver;

  OpenRecord(Rows<Void> rows, int slot) {
    super(rows, slot, WIDTH);
  }

  /** Adds the record of an EXPECT or a LOCK. */
  OpenRecord(Rows<Void> rows, long serial, Holder holder, MessageView message, long digest) {
    super(rows, WIDTH, Unfilled.ROW);
    fill(serial, holder, message, digest);
    filled(WIDTH);
  }

  /** A loose one. */
  OpenRecord(long serial, Holder holder, MessageView lock, long digest) {
    super(WIDTH);
    fill(serial, holder, lock, digest);
  }

  /** Gives a loose one a row. */
  OpenRecord(Rows<Void> rows, OpenRecord loose, long digest) {
    super(rows, WIDTH, Unfilled.ROW);
    fillFrom(loose, WIDTH);
    fill(HOLDER, loose.get(HOLDER));
    fill(INDEX_TAG, digest >>> Integer.SIZE);
    filled(WIDTH);
  }

  /** The payment of a match. It is as old as its receiver. */
  private OpenRecord(OpenRecord match) {
    super(WIDTH);
    knownHash = match.hash();
    fill(HASH, knownHash);
    fill(CUTOFF, match.get(CUTOFF));
    fill(DEADLINE, match.get(DEADLINE));
    fill(STATE, State.OUTGOING);
    fill(KIND, match.get(KIND));
    fill(STEPS_UP, match.get(STEPS_UP));
    fill(OWN, match.get(PAYER_IS_OWN));
    fill(HOLDER, match.get(PAYER));
    fill(ASSET, match.get(ASSET));
    fill(UNITS, match.get(UNITS));
    fill(SERIAL, match.get(SERIAL));
    fill(VIA, match.get(PAYERS_VIA));
  }

  private void fill(long serial, Holder holder, MessageView message, long digest) {
    knownHash = message.hash();
    fill(HASH, knownHash);
    fill(CUTOFF, message.cutoffMillis());
    fill(DEADLINE, message.deadline().epochMillis());
    fill(STATE, message.direction() == Direction.OUT ? State.OUTGOING : State.EXPECT);
    fill(KIND, message.kind());
    fill(STEPS_UP, message.scope().toByte());
    fill(OWN, holder instanceof Child ? 0 : 1);
    fill(HOLDER, holder.slot());
    fill(INDEX_TAG, digest >>> Integer.SIZE);
    fill(ASSET, message.asset().packed());
    fill(UNITS, message.units());
    fill(SERIAL, serial);
    fill(SEAL, 0);
    fill(VIA, message.via().bits());
  }

  boolean isLoose() {
    return slot() == Rows.NONE;
  }

  /** Greater for a younger record. Only the order is the same at every replica. */
  public long serial() {
    return get(SERIAL);
  }

  /** As much of its key's digest as an index keeps. */
  long digest() {
    return get(INDEX_TAG) << Integer.SIZE;
  }

  public HashLock hash() {
    return knownHash != null ? knownHash : getHash(HASH);
  }

  boolean hasHash(HashLock hash) {
    knownHash = holds(HASH, hash) ? hash : null;
    return knownHash != null;
  }

  void lockIn(long cutoffMillis) {
    set(STATE, State.INCOMING);
    set(CUTOFF, cutoffMillis);
    set(ANSWERED, false);
  }

  public boolean isLock() {
    return !is(STATE, State.EXPECT);
  }

  /** Whether it locks accounts here. */
  public boolean isPayment() {
    return is(STATE, State.OUTGOING);
  }

  public Direction direction() {
    return isPayment() ? Direction.OUT : Direction.IN;
  }

  /** Of a lock, or of an EXPECT that is {@link AtVenue#BOUND}. */
  public long cutoffMillis() {
    return get(CUTOFF);
  }

  public Attempt attempt() {
    return new Attempt(hash(), new Cutoff(cutoffMillis()));
  }

  /** Its holder's, if that is a custodian or a bank. */
  Via via() {
    return new Via((int) get(VIA));
  }

  void setVia(Via via) {
    set(VIA, Integer.toUnsignedLong(via.bits()));
  }

  /** Of the parent's LOCKED. */
  public Seal seal() {
    return new Seal(is(VENUE) ? 0 : get(SEAL));
  }

  void setSeal(Seal seal) {
    if (!is(VENUE)) {
      set(SEAL, seal.bits());
    }
  }

  /** Where the venue keeps what it has towards a decision, or {@link Rows#NONE}. */
  public int decisionSlot() {
    return (int) get(DECISION) - 1;
  }

  public void setDecisionSlot(int slot) {
    set(DECISION, slot + 1);
  }

  /** Of one that is {@link AtVenue#MATCHED}: the lock that pays it. */
  public OpenRecord payment() {
    Invariant.check(isMatched(), "a match has no payer");
    return new OpenRecord(this);
  }

  /** The payment has its terms, and its cut-off is to be this one's. */
  void match(OpenRecord payment) {
    setAtVenue(AtVenue.MATCHED);
    set(PAYER_IS_OWN, payment.isOwn());
    set(PAYER, payment.get(HOLDER));
    set(PAYERS_VIA, payment.get(VIA));
  }

  public AtVenue atVenue() {
    return get(VENUE, AT_VENUE);
  }

  public boolean isMatched() {
    return is(VENUE, AtVenue.MATCHED);
  }

  public void setAtVenue(AtVenue standing) {
    set(VENUE, standing);
  }

  public void bind(Cutoff cutoff) {
    setAtVenue(AtVenue.BOUND);
    set(CUTOFF, cutoff.epochMillis());
  }

  /** Of an EXPECT that is {@link AtVenue#OFFERED} at the securities root. */
  public Tag tag() {
    return new Tag(get(TAG));
  }

  public void setTag(Tag tag) {
    set(TAG, tag.bits());
  }

  /** Whether its one WITHDRAW, CLAIM or DECLINE has gone up. Repeats would only fill links. */
  boolean isAnswered() {
    return is(ANSWERED);
  }

  void setAnswered(boolean answered) {
    set(ANSWERED, answered);
  }

  /** Rule 16: one DECLINE may still follow a CLAIM. */
  boolean isDeclined() {
    return is(DECLINED);
  }

  void setDeclined(boolean declined) {
    set(DECLINED, declined);
  }

  /** Whether this EXPECT waits its turn to be withdrawn, for a child that cannot take it up. */
  boolean isWithdrawing() {
    return is(WITHDRAWING);
  }

  void setWithdrawing(boolean withdrawing) {
    set(WITHDRAWING, withdrawing);
  }

  /** Whether one of this ledger's own instructions holds it, and not a child. */
  public boolean isOwn() {
    return is(OWN);
  }

  public int holderSlot() {
    return (int) get(HOLDER);
  }

  boolean isHeldBy(Holder holder) {
    return holderSlot() == holder.slot() && isOwn() != holder instanceof Child;
  }

  public Kind kind() {
    return get(KIND, KINDS);
  }

  /** Whether its scope is internal, with no step left to go. */
  boolean isDecidedHere() {
    return get(STEPS_UP) == HERE;
  }

  public Scope scope() {
    return Scope.ofByte((int) get(STEPS_UP));
  }

  public Asset asset() {
    return new Asset(packedAsset());
  }

  long packedAsset() {
    return get(ASSET);
  }

  long units() {
    return get(UNITS);
  }

  public Leg leg() {
    return new Leg(asset(), new Amount(get(UNITS)));
  }

  public Deadline deadline() {
    return new Deadline(get(DEADLINE));
  }

  // For a lookahead, which needs no handle and no check for damage.

  public static boolean isOwn(Rows<Void> rows, int slot) {
    return rows.peek(slot, OWN) != 0;
  }

  public static int holderSlot(Rows<Void> rows, int slot) {
    return (int) rows.peek(slot, HOLDER);
  }

  /** Of a match that a child pays, or else {@link Rows#NONE}. */
  @SuppressWarnings("EnumOrdinal")
  public static int payerSlot(Rows<Void> rows, int slot) {
    return rows.peek(slot, VENUE) == AtVenue.MATCHED.ordinal() && rows.peek(slot, PAYER_IS_OWN) == 0
        ? (int) rows.peek(slot, PAYER)
        : Rows.NONE;
  }

  public static int decisionSlot(Rows<Void> rows, int slot) {
    return (int) rows.peek(slot, DECISION) - 1;
  }

  public static Asset asset(Rows<Void> rows, int slot) {
    return new Asset(rows.peek(slot, ASSET));
  }

  @SuppressWarnings("EnumOrdinal")
  public static Direction direction(Rows<Void> rows, int slot) {
    return rows.peek(slot, STATE) == State.OUTGOING.ordinal() ? Direction.OUT : Direction.IN;
  }

  /** Rule 5. */
  public boolean hasTermsOf(OpenRecord other) {
    return get(KIND) == other.get(KIND)
        && get(STEPS_UP) == other.get(STEPS_UP)
        && get(ASSET) == other.get(ASSET)
        && get(UNITS) == other.get(UNITS)
        && get(DEADLINE) == other.get(DEADLINE);
  }

  /** What a seal says of this lock, at this position on the link to the child with this code. */
  Seals.Subject subject(int child, long position) {
    return new Seals.Subject(
        child, position, hash(), cutoffMillis(), kind(), direction(), asset(), units());
  }

  public Terms terms() {
    return new Terms(kind(), scope(), leg(), deadline());
  }
}
