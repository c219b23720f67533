package org.tidewater.ledger.instruction;

import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.table.Fields;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;

/** The words of a row that only an instruction with a settlement day uses. Days count from 1970. */
public interface DatedRow extends Fields {
  /** The last that a field can hold. */
  int LAST_DAY = 0xffff;

  /** Where its fields are. No other record can name them. */
  final class At {
    private static final RowLayout LAYOUT = WaitRow.At.rest();
    private static final FailCause[] CAUSES = FailCause.values();

    private static final Field DAY = LAYOUT.bits(16);
    private static final Field DUE_DAY = LAYOUT.bits(16);
    private static final Field FAILED_DAY = LAYOUT.sideBits(16);
    private static final Field FAIL_CAUSE = LAYOUT.sideBits(3);
    private static final Field CAUSE_BEFORE = LAYOUT.sideBits(3);
    private static final Field OPENS_WITH_DAY = LAYOUT.flag();
    private static final Field KEEPS_HOURS = LAYOUT.flag();

    private At() {}

    /** For the fields that follow these. */
    public static RowLayout rest() {
      return LAYOUT.rest();
    }
  }

  /** Its settlement date, or 0 if it has none, or one with a time. */
  default int day() {
    return (int) get(At.DAY);
  }

  /** The day whose cut-off is its deadline now, or 0 if it has a deadline of its own. */
  default int dueDay() {
    return (int) get(At.DUE_DAY);
  }

  default void setDays(int day, int dueDay) {
    set(At.DAY, day);
    set(At.DUE_DAY, dueDay);
  }

  /** Whether its own order names a day and no time. */
  default boolean opensWithItsDay() {
    return is(At.OPENS_WITH_DAY);
  }

  default void setOpensWithItsDay(boolean does) {
    set(At.OPENS_WITH_DAY, does);
  }

  /** Whether it goes by name with a day and no deadline, whatever its counterparty has stated. */
  default boolean keepsBusinessHours() {
    return is(At.KEEPS_HOURS);
  }

  default void setKeepsBusinessHours(boolean does) {
    set(At.KEEPS_HOURS, does);
  }

  /** The last day for which a fail is on record, or 0. */
  default int failedDay() {
    return (int) get(At.FAILED_DAY);
  }

  default FailCause failCause() {
    return get(At.FAIL_CAUSE, At.CAUSES);
  }

  default void noteFail(int day, FailCause cause) {
    set(At.FAILED_DAY, day);
    set(At.CAUSE_BEFORE, get(At.FAIL_CAUSE));
    set(At.FAIL_CAUSE, cause);
  }

  default void withdrawFail(int dayBefore) {
    noteFail(dayBefore, get(At.CAUSE_BEFORE, At.CAUSES));
  }

  /** That of the fail before the last. */
  default FailCause causeBefore() {
    return get(At.CAUSE_BEFORE, At.CAUSES);
  }
}
