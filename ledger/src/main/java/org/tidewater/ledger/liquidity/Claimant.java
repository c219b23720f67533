package org.tidewater.ledger.liquidity;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The allocator's part of an instruction's row. Who is in which line follows from these fields, so
 * no snapshot lists that.
 */
public abstract class Claimant extends Row {
  private static final Claim[] CLAIMS = Claim.values();
  private static final Approach[] APPROACHES = Approach.values();

  private static final RowLayout LAYOUT = RowLayout.withSide();
  private static final Field CLAIM_MILLIS = LAYOUT.sideMoment();
  private static final Field SHARE = LAYOUT.sideBits(16);
  private static final Field PAUSE_END = LAYOUT.sideMoment();
  private static final Field CLAIM = LAYOUT.sideBits(3);
  private static final Field APPROACH = LAYOUT.sideBits(2);
  private static final Field OWES_PAUSE = LAYOUT.sideBits(1);
  private static final Field LOOKS = LAYOUT.sideBits(4);
  private static final Field SINCE_FLOW = LAYOUT.sideWord();
  private static final Field DUE_FLOW = LAYOUT.sideWord();

  protected Claimant(Rows<?> rows, int slot, int fieldWords, int sideWords) {
    super(rows, slot, fieldWords, sideWords);
  }

  /** For the fields that follow these. */
  public static RowLayout rest() {
    return LAYOUT.rest();
  }

  /** Greater for a younger one. It names this one in snapshots, and never leaves the ledger. */
  public abstract long number();

  /** It may change only while the instruction has no claim. */
  public abstract int priority();

  public abstract long firstInstructedMillis();

  public abstract Deadline deadline();

  /** Its deadline, or the first cut-off after that moment if that may stop it sooner. */
  public Deadline nextStop(BusinessCalendar calendar, long afterMillis) {
    return deadline();
  }

  public abstract Scope scope();

  public abstract Approach approach();

  /** Whether it tries a counterparty that it names before the two are matched. */
  public abstract boolean isGuessing();

  /** False for a transfer's receiver, which has neither of the next two. */
  public abstract boolean pays();

  /** The whole leg that it pays. */
  public abstract Leg leg();

  /** The same, by account. */
  public abstract ResolvedLeg stake(Book book);

  /** What it is to receive, if anything. */
  public abstract @Nullable ResolvedLeg proceeds(Book book);

  public final Claim claim() {
    return get(CLAIM, CLAIMS);
  }

  final void setClaim(Claim claim) {
    set(CLAIM, claim);
  }

  /** The share of its stake for which it waits, or last waited. */
  final int share() {
    return (int) get(SHARE);
  }

  /** As it was when it took its place. */
  final Approach approachInLine() {
    return get(APPROACH, APPROACHES);
  }

  final void takePlace(int share, long nowMillis, long flow) {
    set(SHARE, share);
    set(APPROACH, approach());
    set(CLAIM_MILLIS, nowMillis);
    set(SINCE_FLOW, flow);
    setPauseEnd(owesPause() ? pauseEndMillis() : 0);
    set(OWES_PAUSE, false);
    set(LOOKS, 0);
  }

  /** Whether it has ever been in a line. */
  public final boolean hasWaited() {
    return is(CLAIM_MILLIS);
  }

  /** While it waits. */
  public final long joinedMillis() {
    return get(CLAIM_MILLIS);
  }

  /** Its line's flow when it joined. */
  final long sinceFlow() {
    return get(SINCE_FLOW);
  }

  /** The flow at which it is next considered for a turn. */
  final long dueFlow() {
    return get(DUE_FLOW);
  }

  final void setDueFlow(long flow) {
    set(DUE_FLOW, flow);
  }

  /** While it is {@link Claim#RESERVED}. */
  public final long reservedUntilMillis() {
    return get(CLAIM_MILLIS);
  }

  final void reserveUntil(long millis) {
    set(CLAIM_MILLIS, millis);
  }

  /** It outlasts a hold or a new priority, so that neither draws another pause. */
  public final long pauseEndMillis() {
    return get(PAUSE_END);
  }

  final void setPauseEnd(long millis) {
    set(PAUSE_END, millis);
  }

  /** Whether a control took it out of a line or a pause, to which it must return. */
  final boolean owesPause() {
    return is(OWES_PAUSE);
  }

  final void owePause() {
    setPauseEnd(claim() == Claim.PAUSED ? pauseEndMillis() : 0);
    set(OWES_PAUSE, true);
  }

  /** For one with no claim, whose stake is to have other shares. */
  final void forgetPlace(boolean owesPause) {
    set(SHARE, 0);
    set(OWES_PAUSE, owesPause);
  }

  /** How often it has put its next attempt off for a moment. */
  final int looks() {
    return (int) get(LOOKS);
  }

  /** Whether it has put off an attempt that was due. */
  public final boolean isLooking() {
    return is(LOOKS);
  }

  final void setLooks(int looks) {
    set(LOOKS, looks);
  }

  public final void writeClaim(ByteWriter out) {
    out.writeEnum(claim()).writeEnum(approachInLine()).writeBoolean(owesPause());
    out.writeByte(looks()).writeVarint(share()).writeVarint(get(CLAIM_MILLIS));
    out.writeVarint(pauseEndMillis()).writeVarint(sinceFlow()).writeVarint(dueFlow());
  }

  public final void readClaim(ByteReader in) {
    setClaim(in.readEnum(CLAIMS));
    set(APPROACH, in.readEnum(APPROACHES));
    set(OWES_PAUSE, in.readBoolean());
    setLooks(in.readByte());
    set(SHARE, in.readVarint());
    set(CLAIM_MILLIS, in.readVarint());
    setPauseEnd(in.readVarint());
    set(SINCE_FLOW, in.readVarint());
    setDueFlow(in.readVarint());
  }
}
