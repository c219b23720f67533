package org.tidewater.ledger.trade;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The part of a {@link PartyRow} that only an instruction with a settlement day uses. Days count
 * from 1970.
 */
abstract sealed class DatedRow extends OrderRow permits NamedRow {
  /** The last that a field can hold. */
  static final int LAST_DAY = 0xffff;

  private static final int CAUSE_BITS = 3;
  private static final FailCause[] CAUSES = FailCause.values();

  private static final RowLayout LAYOUT = new RowLayout(OrderRow.WORDS);
  private static final RowLayout.Field DAY = LAYOUT.bits(16);
  private static final RowLayout.Field DUE_DAY = LAYOUT.bits(16);
  private static final RowLayout.Field FAILED_DAY = LAYOUT.bits(16);
  private static final RowLayout.Field FAIL_CAUSE = LAYOUT.bits(CAUSE_BITS);
  private static final RowLayout.Field CAUSE_BEFORE = LAYOUT.bits(CAUSE_BITS);
  private static final RowLayout.Field OPENS_WITH_DAY = LAYOUT.flag();
  private static final RowLayout.Field AMENDED = LAYOUT.flag();
  private static final RowLayout.Field KEEPS_HOURS = LAYOUT.flag();

  /** In a snapshot, beside the cause of its last fail: {@link EarlierVersions} follow. */
  private static final int HAS_EARLIER = 0x80;

  static final int DATED_WORDS = LAYOUT.words();

  DatedRow(Rows<PartyDetails> rows, int slot) {
    super(rows, slot);
  }

  /** Its settlement date, or 0 if it has none, or one with a time. */
  int day() {
    return (int) get(DAY);
  }

  /** The day whose cut-off is its deadline now, or 0 if it has a deadline of its own. */
  int dueDay() {
    return (int) get(DUE_DAY);
  }

  void setDays(int day, int dueDay) {
    set(DAY, day);
    set(DUE_DAY, dueDay);
  }

  /** Whether its own order names a day and no time. */
  boolean opensWithItsDay() {
    return is(OPENS_WITH_DAY);
  }

  void setOpensWithItsDay(boolean does) {
    set(OPENS_WITH_DAY, does);
  }

  /** Whether it goes by name with a day and no deadline, whatever its counterparty has stated. */
  boolean keepsBusinessHours() {
    return is(KEEPS_HOURS);
  }

  void setKeepsBusinessHours(boolean does) {
    set(KEEPS_HOURS, does);
  }

  int cutOffSecond(BusinessCalendar calendar) {
    boolean isTrade = kind() == Kind.TRADE;
    Tree tree = tree(has(Direction.OUT) ? Direction.OUT : Direction.IN);
    return calendar
        .hours()
        .cutOff(isTrade || tree == Tree.SECURITIES, isTrade || tree == Tree.CASH);
  }

  /** The last day for which a fail is on record, or 0. */
  int failedDay() {
    return (int) get(FAILED_DAY);
  }

  FailCause failCause() {
    return get(FAIL_CAUSE, CAUSES);
  }

  void noteFail(int day, FailCause cause) {
    set(FAILED_DAY, day);
    set(CAUSE_BEFORE, get(FAIL_CAUSE));
    set(FAIL_CAUSE, cause);
  }

  void withdrawFail(int dayBefore) {
    noteFail(dayBefore, get(CAUSE_BEFORE, CAUSES));
  }

  /** Null unless it has replaced another version. */
  @Nullable EarlierVersions earlier() {
    return is(AMENDED) ? details().earlier() : null;
  }

  void follow(EarlierVersions earlier) {
    set(AMENDED, true);
    replace(details().after(earlier));
  }

  void writeDays(ByteWriter out) {
    EarlierVersions earlier = earlier();
    out.writeVarint(day()).writeVarint(dueDay()).writeVarint(failedDay());
    out.writeByte(
        (int) (get(FAIL_CAUSE) | (get(CAUSE_BEFORE) << CAUSE_BITS))
            | (earlier == null ? 0 : HAS_EARLIER));
    if (earlier != null) {
      earlier.write(out);
    }

    deadline().write(out.writeVarint(notBeforeMillis()));
  }

  void readDays(ByteReader in) {
    // 0.4.0 stored no day for one that had matched a time. Its order has given it its own.
    int day = (int) in.readVarint();
    setDays(day == 0 ? day() : day, (int) in.readVarint());
    int failedDay = (int) in.readVarint();
    int cause = in.readByte();
    noteFail(failedDay, CAUSES[cause % (1 << CAUSE_BITS)]);
    set(CAUSE_BEFORE, (cause & ~HAS_EARLIER) >> CAUSE_BITS);
    if ((cause & HAS_EARLIER) != 0) {
      follow(EarlierVersions.read(in));
    }
    setTimes(in.readVarint(), Deadline.read(in));
  }
}
