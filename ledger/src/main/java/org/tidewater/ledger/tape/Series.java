package org.tidewater.ledger.tape;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tapes that a ledger keeps, and the levels of their indexes. They are only ever appended. */
public enum Series {
  /** Finished instructions, in the order of their outcomes. */
  OUTCOMES,
  /** A second copy of those that must outlast their neighbours, because their deadline is far. */
  LASTING,
  POSTINGS,
  /** What is never forgotten: moves, issues, redemptions and refusals. */
  REGISTER,
  OUTCOMES_1(OUTCOMES),
  OUTCOMES_2(OUTCOMES),
  OUTCOMES_3(OUTCOMES),
  OUTCOMES_4(OUTCOMES),
  OUTCOMES_5(OUTCOMES),
  LASTING_1(LASTING),
  LASTING_2(LASTING),
  LASTING_3(LASTING),
  LASTING_4(LASTING),
  LASTING_5(LASTING),
  REGISTER_1(REGISTER),
  REGISTER_2(REGISTER),
  REGISTER_3(REGISTER),
  REGISTER_4(REGISTER),
  REGISTER_5(REGISTER);

  private final @Nullable Series indexed;

  Series() {
    this(null);
  }

  Series(@Nullable Series indexed) {
    this.indexed = indexed;
  }

  /** The tape that it is, or that it indexes. */
  public Series tape() {
    return indexed == null ? this : indexed;
  }

  /** From that of the smallest runs. */
  public List<Series> indexLevels() {
    return Arrays.stream(values()).filter(series -> series.indexed == this).toList();
  }

  /** Which level of an index it is, from 1, or 0 for a tape. */
  public int level() {
    return indexed == null ? 0 : indexed.indexLevels().indexOf(this) + 1;
  }
}
