package org.tidewater.ledger.relay;

import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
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

/** An EXPECT or a lock that was passed on. Only the answer from above ends it. */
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
    MATCHED
  }

  private static final AtVenue[] AT_VENUE = AtVenue.values();
  private static final Kind[] KINDS = Kind.values();

  private static final RowLayout LAYOUT = new RowLayout();
  private static final RowLayout.Wide HASH = LAYOUT.wide();
  private static final Field CUTOFF = LAYOUT.word();

  /** An EXPECT of shares has no cut-off, so its tag takes that place. */
  private static final Field TAG = CUTOFF;

  private static final Field DEADLINE = LAYOUT.moment();
  private static final Field STATE = LAYOUT.bits(2);
  private static final Field VENUE = LAYOUT.bits(2);
  private static final Field KIND = LAYOUT.bits(1);
  private static final Field STEPS_UP = LAYOUT.bits(3);
  private static final Field ANSWERED = LAYOUT.flag();
  private static final Field DECLINED = LAYOUT.flag();
  private static final Field WITHDRAWING = LAYOUT.flag();
  private static final Field OWN = LAYOUT.flag();
  private static final Field HOLDER = LAYOUT.bits(32);
  private static final Field INDEX_TAG = LAYOUT.bits(32);
  private static final Field ASSET = LAYOUT.word();
  private static final Field UNITS = LAYOUT.word();
  private static final Field SERIAL = LAYOUT.word();
  private static final Field SEAL = LAYOUT.word();
  private static final Field VIA = LAYOUT.bits(32);
  static final int WIDTH = LAYOUT.words();

  OpenRecord(Rows<Void> rows, int slot) {
    super(rows, slot);
  }

  void fill(long serial, Holder holder, HashLock hash, Terms terms, long digest) {
    set(INDEX_TAG, digest >>> Integer.SIZE);
    set(SERIAL, serial);
    set(OWN, holder instanceof Holder.Owner);
    set(HOLDER, holder.slot());
    set(HASH, hash);
    set(KIND, terms.kind());
    set(STEPS_UP, terms.scope().stepsUp() + 1);
    set(ASSET, terms.leg().asset().packed());
    set(UNITS, terms.leg().amount().units());
    set(DEADLINE, terms.deadline().epochMillis());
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
    return getHash(HASH);
  }

  boolean hasHash(HashLock hash) {
    return holds(HASH, hash);
  }

  void lock(State state, Cutoff cutoff) {
    set(STATE, state);
    set(CUTOFF, cutoff.epochMillis());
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
    return new Seal(get(SEAL));
  }

  void setSeal(Seal seal) {
    set(SEAL, seal.bits());
  }

  public AtVenue atVenue() {
    return get(VENUE, AT_VENUE);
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
    return holderSlot() == holder.slot() && isOwn() == holder instanceof Holder.Owner;
  }

  public Kind kind() {
    return get(KIND, KINDS);
  }

  public Scope scope() {
    return is(STEPS_UP) ? new Scope((int) get(STEPS_UP) - 1) : Scope.NETWORK;
  }

  Asset asset() {
    return new Asset(get(ASSET));
  }

  public Leg leg() {
    return new Leg(asset(), new Amount(get(UNITS)));
  }

  public Deadline deadline() {
    return new Deadline(get(DEADLINE));
  }

  /** Rule 5. */
  public boolean hasTerms(Terms terms) {
    return kind() == terms.kind()
        && get(STEPS_UP) == terms.scope().stepsUp() + 1
        && get(ASSET) == terms.leg().asset().packed()
        && get(UNITS) == terms.leg().amount().units()
        && get(DEADLINE) == terms.deadline().epochMillis();
  }

  public Terms terms() {
    return new Terms(kind(), scope(), leg(), deadline());
  }
}
