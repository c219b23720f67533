package org.tidewater.ledger.instruction;

import org.jspecify.annotations.Nullable;

/**
 * A reason why an instruction may start no attempt. Each is one bit of its row, which only its
 * owner sets or lifts. None ends a lock. No snapshot stores them, since each follows from others'
 * facts.
 *
 * <p>An instruction with several waits in the phase of the first.
 */
@SuppressWarnings("EnumOrdinal") // Its place is its bit.
public enum Blocker {
  /** The calendar's: its hours have changed, and it has yet to take the new ones. */
  HOURS(Phase.CHANGING_DAY, false),

  /** Its agreement's: it has no hash to try. */
  UNMATCHED(Phase.UNMATCHED, false),

  /** This and the next two are its {@link HoldState}'s. */
  HOLD(Phase.HELD, false),
  APPROVAL(Phase.HELD, false),
  REJECTED(Phase.HELD, false),

  /** The calendar's: its window has not opened. */
  DATE(Phase.SCHEDULED, true),

  /** Its instrument's: it takes a new scale once its attempt has ended, and needs no phase. */
  INSTRUMENT(null, true);

  private static final Blocker[] ALL = values();

  /** Those under which it neither locks nor claims, even in answer to its counterparty. */
  static final int SILENCING = silencing();

  static final int HOLDS = HOLD.bit() | APPROVAL.bit() | REJECTED.bit();

  private final @Nullable Phase phase;
  private final boolean answers;

  Blocker(@Nullable Phase phase, boolean answers) {
    this.phase = phase;
    this.answers = answers;
  }

  int bit() {
    return 1 << ordinal();
  }

  private static int silencing() {
    int bits = 0;
    for (Blocker blocker : ALL) {
      bits |= blocker.answers ? 0 : blocker.bit();
    }
    return bits;
  }

  static @Nullable Phase phaseOfFirst(int bits) {
    return bits == 0 ? null : ALL[Integer.numberOfTrailingZeros(bits)].phase;
  }
}
