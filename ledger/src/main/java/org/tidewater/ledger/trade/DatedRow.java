package org.tidewater.ledger.trade;

import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The part of a {@link PartyRow} that only an instruction with a settlement day uses. Days count
 * from 1970.
 */
abstract sealed class DatedRow extends OrderRow permits NamedRow {
  private static final FailCause[] CAUSES = FailCause.values();

  private static final RowLayout LAYOUT = new RowLayout(OrderRow.WORDS);
  private static final RowLayout.Field DAY = LAYOUT.bits(16);
  private static final RowLayout.Field DUE_DAY = LAYOUT.bits(16);
  private static final RowLayout.Field FAILED_DAY = LAYOUT.bits(16);
  private static final RowLayout.Field FAIL_CAUSE = LAYOUT.bits(3);
  private static final RowLayout.Field OPENS_WITH_DAY = LAYOUT.flag();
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

  /** The last day for which a fail is on record, or 0. */
  int failedDay() {
    return (int) get(FAILED_DAY);
  }

  FailCause failCause() {
    return get(FAIL_CAUSE, CAUSES);
  }

  void noteFail(int day, FailCause cause) {
    set(FAILED_DAY, day);
    set(FAIL_CAUSE, cause);
  }

  void writeDays(ByteWriter out) {
    out.writeVarint(day()).writeVarint(dueDay()).writeVarint(failedDay()).writeEnum(failCause());
    deadline().write(out.writeVarint(notBeforeMillis()));
  }

  void readDays(ByteReader in) {
    setDays((int) in.readVarint(), (int) in.readVarint());
    noteFail((int) in.readVarint(), in.readEnum(CAUSES));
    setTimes(in.readVarint(), Deadline.read(in));
  }
}
