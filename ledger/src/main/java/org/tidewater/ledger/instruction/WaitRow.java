package org.tidewater.ledger.instruction;

import org.tidewater.ledger.attempt.AttemptRow;
import org.tidewater.ledger.table.Fields;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;

/** The words of an instruction's row that it lends to {@code funding} and {@code admission}. */
public interface WaitRow extends Fields {
  /** Where its fields are. No other record can name them. */
  final class At {
    private static final RowLayout LAYOUT = AttemptRow.At.rest();
    private static final Field RANK = LAYOUT.bits(32);
    private static final Field REFUNDS = LAYOUT.sideBits(2);
    private static final Field ASKED = LAYOUT.word();
    private static final Field LOOK = LAYOUT.sideWord();
    private static final Field PLACE = LAYOUT.word();
    private static final Field ANSWERED = LAYOUT.flag();
    private static final Field ASKS_LATE = LAYOUT.flag();

    private At() {}

    /** For the fields that follow these. */
    public static RowLayout rest() {
      return LAYOUT.rest();
    }
  }

  /** Whether its counterparty was there when it last asked. */
  default boolean isAnswered() {
    return is(At.ANSWERED);
  }

  default void setAnswered(boolean answered) {
    set(At.ANSWERED, answered);
  }

  /** Since when its counterparty has been asked in vain; or 0. */
  default long askedMillis() {
    return get(At.ASKED);
  }

  default void setAsked(long millis) {
    set(At.ASKED, millis);
  }

  /** When it next looks at whether its own route is why it has no answer; or 0. */
  default long lookMillis() {
    return get(At.LOOK);
  }

  default void setLook(long millis) {
    set(At.LOOK, millis);
  }

  /** How many of its locks have come back since it was last short, up to three. */
  default int refunds() {
    return (int) get(At.REFUNDS);
  }

  default void setRefunds(int refunds) {
    set(At.REFUNDS, refunds);
  }

  /** Whether it has an EXPECT out that it did not send as it arrived. */
  default boolean asksLate() {
    return is(At.ASKS_LATE);
  }

  default void setAsksLate(boolean asks) {
    set(At.ASKS_LATE, asks);
  }

  /** As {@code StartLine.Standing} codes it. */
  default long place() {
    return get(At.PLACE);
  }

  default void setPlace(long place) {
    set(At.PLACE, place);
  }

  /** Of a trade by name, as in {@code Ranks}. */
  default long rank() {
    return get(At.RANK);
  }

  default void setRank(long rank) {
    set(At.RANK, rank);
  }
}
