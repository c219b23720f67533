package org.tidewater.ledger.attempt;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.agreement.AgreementRow;
import org.tidewater.ledger.table.Fields;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Tag;

/**
 * The state of a party's one live attempt, and what it keeps of those before. It knows nothing of
 * clients, holds, dates or matching.
 */
public interface AttemptRow extends Fields {
  /** The leg that it pays. */
  enum Giving {
    OPEN,
    LOCKED,
    PAID
  }

  /** The leg that it receives. */
  enum Getting {
    OPEN,
    EXPECTING,
    LOCKED,
    RECEIVED
  }

  /** Where its fields are. No other record can name them. */
  final class At {
    private static final RowLayout LAYOUT = AgreementRow.At.rest();
    private static final Giving[] GIVINGS = Giving.values();
    private static final Getting[] GETTINGS = Getting.values();

    private static final Field GIVING = LAYOUT.bits(2);
    private static final Field GETTING = LAYOUT.bits(2);
    private static final Field DECOY = LAYOUT.flag();
    private static final Field TAGGED = LAYOUT.flag();
    private static final Field HAS_BID = LAYOUT.flag();
    private static final Field WITHDRAWS = LAYOUT.flag();
    private static final Field GIVING_CUTOFF = LAYOUT.moment();
    private static final Field FAILURES = LAYOUT.sideBits(8);
    private static final Field GETTING_CUTOFF = LAYOUT.moment();
    private static final Field TAG = LAYOUT.word();
    private static final Field RESTS_UNTIL = LAYOUT.sideWord();
    private static final Field STALLED = LAYOUT.sideWord();
    private static final Field LOCKED = LAYOUT.word();
    private static final Field LAST_CUTOFF = LAYOUT.word();
    private static final Field RUNG = LAYOUT.word();
    private static final Field DECIDED = LAYOUT.word();
    private static final Field ATTEMPTS = LAYOUT.bits(30);

    private At() {}

    /** For the fields that follow these. */
    public static RowLayout rest() {
      return LAYOUT.rest();
    }
  }

  default Giving giving() {
    return get(At.GIVING, At.GIVINGS);
  }

  default Getting getting() {
    return get(At.GETTING, At.GETTINGS);
  }

  default void become(Giving state) {
    set(At.GIVING, state);
  }

  default void become(Getting state) {
    set(At.GETTING, state);
  }

  default void lock(Direction direction, Cutoff cutoff) {
    if (direction == Direction.OUT) {
      set(At.GIVING_CUTOFF, cutoff.epochMillis());
      become(Giving.LOCKED);
    } else {
      set(At.GETTING_CUTOFF, cutoff.epochMillis());
      become(Getting.LOCKED);
    }
  }

  /** The cut-off of this leg's lock, or null if it has none. */
  default @Nullable Cutoff lockOf(Direction direction) {
    if (direction == Direction.OUT) {
      return is(At.GIVING, Giving.LOCKED) ? new Cutoff(get(At.GIVING_CUTOFF)) : null;
    }
    return is(At.GETTING, Getting.LOCKED) ? new Cutoff(get(At.GETTING_CUTOFF)) : null;
  }

  default boolean hasLock() {
    return is(At.GIVING, Giving.LOCKED) || is(At.GETTING, Getting.LOCKED);
  }

  default boolean isBooked(Direction direction) {
    return direction == Direction.OUT
        ? is(At.GIVING, Giving.PAID)
        : is(At.GETTING, Getting.RECEIVED);
  }

  default boolean hasRecord() {
    return hasLock() || is(At.GETTING, Getting.EXPECTING);
  }

  default boolean hasBookedALeg() {
    return isBooked(Direction.OUT) || isBooked(Direction.IN);
  }

  /** A buyer's, until it has made its one bid. */
  default Tag tag() {
    return new Tag(get(At.TAG));
  }

  default void takeTag(Tag tag) {
    set(At.TAG, tag.bits());
  }

  default void dropTag() {
    set(At.TAG, 0);
  }

  default boolean hasBid() {
    return is(At.HAS_BID);
  }

  default void noteBid() {
    set(At.HAS_BID, true);
  }

  /** Whether its latest EXPECT went with a bid. */
  default boolean isTagged() {
    return is(At.TAGGED);
  }

  default void setTagged(boolean tagged) {
    set(At.TAGGED, tagged);
  }

  /** Whether its latest attempt is under a hash that no secret opens. */
  default boolean isDecoy() {
    return is(At.DECOY);
  }

  default void setDecoy(boolean decoy) {
    set(At.DECOY, decoy);
  }

  default int failures() {
    return (int) get(At.FAILURES);
  }

  default long restsUntilMillis() {
    return get(At.RESTS_UNTIL);
  }

  default void setBackoff(int failures, long untilMillis) {
    set(At.FAILURES, failures);
    set(At.RESTS_UNTIL, untilMillis);
  }

  /** When it last knew of a stall, as from a lock that came back only after its cut-off; or 0. */
  default long stalledMillis() {
    return get(At.STALLED);
  }

  default void setWithdraws(boolean does) {
    set(At.WITHDRAWS, does);
  }

  /** Whether it has asked for its latest EXPECT to end. */
  default boolean withdraws() {
    return is(At.WITHDRAWS);
  }

  default void noteStall(long millis) {
    set(At.STALLED, Math.max(millis, get(At.STALLED)));
  }

  default void noteAttempt(long nowMillis, long cutoffMillis, long rungMillis) {
    set(At.ATTEMPTS, get(At.ATTEMPTS) + 1);
    set(At.LOCKED, nowMillis);
    set(At.LAST_CUTOFF, cutoffMillis);
    set(At.RUNG, rungMillis);
  }

  /** Of an attempt that settled in books that were lost. */
  default void noteFound(Cutoff cutoff) {
    set(At.LAST_CUTOFF, cutoff.epochMillis());
  }

  default int attempts() {
    return (int) get(At.ATTEMPTS);
  }

  default void setAttempts(int attempts) {
    set(At.ATTEMPTS, attempts);
  }

  default long rungMillis() {
    return get(At.RUNG);
  }

  default Cutoff lastCutoff() {
    return new Cutoff(get(At.LAST_CUTOFF));
  }

  default long lockedMillis() {
    return get(At.LOCKED);
  }

  default void noteLegBooked(long nowMillis) {
    if (!is(At.DECIDED)) {
      set(At.DECIDED, nowMillis);
    }
  }

  /** For the next part, which has legs of its own. */
  default void forgetBooking() {
    set(At.DECIDED, 0);
  }

  /** When its first leg was booked; 0 before that, or if an earlier release booked it. */
  default long decidedMillis() {
    return get(At.DECIDED);
  }
}
