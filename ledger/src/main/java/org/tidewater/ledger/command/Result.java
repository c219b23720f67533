package org.tidewater.ledger.command;

import java.util.OptionalInt;

/** A ledger's answer to a command. */
public sealed interface Result {
  Result DONE = new Done();

  /** Carried out, with nothing to report. */
  record Done() implements Result {}

  /**
   * The instruction's state now. {@code created} is false for a repeat and for a control. A
   * control's has its order {@link Abridgement#BRIEF}, since one entry may hold thousands.
   */
  record Accepted(Instruction instruction, boolean created) implements Result {}

  /**
   * Nothing changed.
   *
   * @param allocation which of a block's accounts is at fault, from 0
   * @param repeated whether it is the answer that an earlier copy got, and may no longer be so
   */
  record Refused(Refusal reason, Field field, OptionalInt allocation, boolean repeated)
      implements Result {
    public Refused(Refusal reason, Field field, OptionalInt allocation) {
      this(reason, field, allocation, false);
    }

    public Refused(Refusal reason, Field field) {
      this(reason, field, OptionalInt.empty());
    }

    public Refused again() {
      return new Refused(reason, field, allocation, true);
    }

    /** Names the allocation only if the leg is a block. */
    public static Refused inSplit(Refusal reason, Field field, Split split, int place) {
      return new Refused(
          reason,
          field,
          split.allocations().size() > 1 ? OptionalInt.of(place) : OptionalInt.empty());
    }
  }
}
