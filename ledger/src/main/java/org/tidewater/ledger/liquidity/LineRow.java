package org.tidewater.ledger.liquidity;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What a line remembers. An account on which priorities only keep their funds needs none. */
final class LineRow extends Row {
  private static final RowLayout LAYOUT = new RowLayout();
  private static final Field ASSET = LAYOUT.word();
  private static final Field ACCOUNT = LAYOUT.bits(32);
  private static final Field HAS_TURN = LAYOUT.flag();
  private static final Field BACKLOG_PRIORITY = LAYOUT.bits(4);
  private static final Field WAY_PRIORITY = LAYOUT.bits(4);
  private static final Field WAY_IS_CLAIMED = LAYOUT.flag();
  private static final Field SERIAL = LAYOUT.word();
  private static final Field TIMER = LAYOUT.word();
  private static final Field BACKLOG_TICKET = LAYOUT.word();
  private static final Field FLOW = LAYOUT.word();
  private static final Field NEXT_TURN_FLOW = LAYOUT.word();
  private static final Field SLACK = LAYOUT.word();
  private static final Field DOUBT = LAYOUT.word();
  private static final Field REFUND = LAYOUT.word();
  private static final Field WAY_NUMBER = LAYOUT.word();
  private static final Field WAY_NEED = LAYOUT.word();
  private static final Field WAY_UNTIL = LAYOUT.word();

  private static final Field[] STORED = {
    SERIAL,
    TIMER,
    BACKLOG_PRIORITY,
    BACKLOG_TICKET,
    FLOW,
    NEXT_TURN_FLOW,
    SLACK,
    DOUBT,
    REFUND,
    WAY_NUMBER,
    WAY_NEED,
    WAY_UNTIL,
    WAY_PRIORITY,
    WAY_IS_CLAIMED
  };

  static final int WIDTH = LAYOUT.words();

  private final Rows<Turn> rows;

  LineRow(Rows<Turn> rows, int slot) {
    super(rows, slot);
    this.rows = rows;
  }

  void fill(int account, Asset asset, long serial) {
    set(ACCOUNT, account);
    set(ASSET, asset.packed());
    set(SERIAL, serial);
  }

  int account() {
    return (int) get(ACCOUNT);
  }

  Asset asset() {
    return new Asset(get(ASSET));
  }

  /** Greater for a younger row. */
  long serial() {
    return get(SERIAL);
  }

  long timerMillis() {
    return get(TIMER);
  }

  void setTimer(long millis) {
    set(TIMER, millis);
  }

  @Nullable Backlog backlog() {
    return is(BACKLOG_TICKET)
        ? new Backlog((int) get(BACKLOG_PRIORITY), get(BACKLOG_TICKET))
        : null;
  }

  void setBacklog(@Nullable Backlog backlog) {
    set(BACKLOG_PRIORITY, backlog == null ? 0 : backlog.priority());
    set(BACKLOG_TICKET, backlog == null ? 0 : backlog.ticket());
  }

  /** All that the account has paid while some waited. */
  long flow() {
    return get(FLOW);
  }

  void addFlow(long units) {
    set(FLOW, Entry.plus(flow(), units));
  }

  long nextTurnFlow() {
    return get(NEXT_TURN_FLOW);
  }

  void setNextTurnFlow(long flow) {
    set(NEXT_TURN_FLOW, flow);
  }

  @Nullable Turn turn() {
    return is(HAS_TURN) ? rows.attached(slot()) : null;
  }

  void setTurn(@Nullable Turn turn) {
    set(HAS_TURN, turn != null);
    rows.attach(slot(), turn);
  }

  /** How far the reservations of one priority may exceed what is left for it. */
  long slack() {
    return get(SLACK);
  }

  void setSlack(long units) {
    set(SLACK, units);
  }

  /** Since when counterparties that may never come have held a covered one back here; or 0. */
  long doubtMillis() {
    return get(DOUBT);
  }

  void setDoubt(long millis) {
    set(DOUBT, millis);
  }

  /** When a lock last came back. */
  long refundMillis() {
    return get(REFUND);
  }

  void noteRefund(long nowMillis) {
    set(REFUND, nowMillis);
  }

  // The last to have had the right of way.

  long wayNumber() {
    return get(WAY_NUMBER);
  }

  long wayNeed() {
    return get(WAY_NEED);
  }

  int wayPriority() {
    return (int) get(WAY_PRIORITY);
  }

  /** Whether it had a place in line or a reservation, and was not only retrying. */
  boolean isWayClaimed() {
    return is(WAY_IS_CLAIMED);
  }

  long wayUntilMillis() {
    return get(WAY_UNTIL);
  }

  void giveWay(Claimant to, long need, long untilMillis) {
    set(WAY_NUMBER, to.number());
    set(WAY_NEED, need);
    set(WAY_PRIORITY, to.priority());
    set(WAY_IS_CLAIMED, to.claim() != Claim.NONE);
    endWay(untilMillis);
  }

  void endWay(long millis) {
    set(WAY_UNTIL, millis);
  }

  void write(ByteWriter out) {
    for (Field field : STORED) {
      out.writeVarint(get(field));
    }
    out.writeNullable(turn(), Turn::write);
  }

  void restore(ByteReader in) {
    for (Field field : STORED) {
      set(field, in.readVarint());
    }
    setTurn(in.readNullable(Turn::read));
  }
}
