package org.tidewater.ledger.trade;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Ending;
import org.tidewater.ledger.command.AsLost;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.liquidity.Approach;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;

/** One open instruction, and how far it has come. {@link Party} is what it does. */
final class PartyRow extends NamedRow {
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

  /** The instruction as a whole. */
  enum Course {
    WANTED,
    /** It ends as soon as no attempt holds a lock. */
    CANCELLING,
    /** The client has its outcome. The party stays until its last record has ended. */
    FINISHED
  }

  private static final Giving[] GIVINGS = Giving.values();
  private static final Getting[] GETTINGS = Getting.values();
  private static final Phase[] PHASES = Phase.values();

  private static final Course[] COURSES = Course.values();

  private static final RowLayout LAYOUT = new RowLayout(NAMED_WORDS);
  private static final Field GIVING_CUTOFF = LAYOUT.moment();
  private static final Field GIVING = LAYOUT.bits(2);
  private static final Field GETTING = LAYOUT.bits(2);
  private static final Field COURSE = LAYOUT.bits(2);
  private static final Field PRIORITY = LAYOUT.bits(4);
  private static final Field HELD = LAYOUT.flag();
  private static final Field WAS_HELD = LAYOUT.flag();
  private static final Field SHADOWED = LAYOUT.flag();
  private static final Field DECOY = LAYOUT.flag();
  private static final Field COUNTED = LAYOUT.flag();
  private static final Field MAY_BE_WAITING = LAYOUT.flag();
  private static final Field ANSWERED = LAYOUT.flag();
  private static final Field ASKS_LATE = LAYOUT.flag();
  private static final Field GETTING_CUTOFF = LAYOUT.moment();
  private static final Field FAILURES = LAYOUT.bits(8);
  private static final Field PHASE = LAYOUT.bits(5);
  private static final Field REFUNDS = LAYOUT.bits(2);
  private static final Field TAGGED = LAYOUT.flag();
  private static final Field PREDATES_LOSS = LAYOUT.flag();
  private static final Field AWAITS_CLAIM = LAYOUT.flag();
  private static final Field TIMER = LAYOUT.word();
  private static final Field RESTS_UNTIL = LAYOUT.word();
  private static final Field STALLED = LAYOUT.word();
  private static final Field ASKED = LAYOUT.word();
  private static final Field LOOK = LAYOUT.word();
  private static final Field PRIORITY_REVISION = LAYOUT.word();
  private static final Field INSTRUCTED = LAYOUT.word();
  private static final Field FUNDED = LAYOUT.word();
  private static final Field ATTEMPTS = LAYOUT.bits(30);

  private static final Field RANK = LAYOUT.bits(32);
  private static final Field PLACE = LAYOUT.word();
  private static final Field LOCKED = LAYOUT.word();
  private static final Field LAST_CUTOFF = LAYOUT.word();
  private static final Field RUNG = LAYOUT.word();
  private static final Field DECIDED = LAYOUT.word();

  static final int WIDTH = LAYOUT.words();

  PartyRow(Rows<PartyDetails> rows, int slot) {
    super(rows, slot);
  }

  /** Sets the state in which a new row starts. */
  void begin(Order.Settle order) {
    set(RANK, order.byName() != null && order.kind() == Kind.TRADE ? Ranks.of(order) : 0);
    setTimer(Timers.NEVER);
    setPriority(order.priority());
    setPriorityRevision(Revision.FIRST);
  }

  @Override
  Phase phase() {
    return get(PHASE, PHASES);
  }

  void become(Phase phase) {
    set(PHASE, phase);
  }

  Giving giving() {
    return get(GIVING, GIVINGS);
  }

  Getting getting() {
    return get(GETTING, GETTINGS);
  }

  Course course() {
    return get(COURSE, COURSES);
  }

  void become(Giving state) {
    set(GIVING, state);
  }

  void become(Getting state) {
    set(GETTING, state);
  }

  void become(Course state) {
    set(COURSE, state);
  }

  void lock(Direction direction, Cutoff cutoff) {
    if (direction == Direction.OUT) {
      set(GIVING_CUTOFF, cutoff.epochMillis());
      become(Giving.LOCKED);
    } else {
      set(GETTING_CUTOFF, cutoff.epochMillis());
      become(Getting.LOCKED);
    }
  }

  /** The cut-off of this leg's lock, or null if it has none. */
  @Nullable Cutoff lockOf(Direction direction) {
    if (direction == Direction.OUT) {
      return is(GIVING, Giving.LOCKED) ? new Cutoff(get(GIVING_CUTOFF)) : null;
    }
    return is(GETTING, Getting.LOCKED) ? new Cutoff(get(GETTING_CUTOFF)) : null;
  }

  boolean hasLock() {
    return is(GIVING, Giving.LOCKED) || is(GETTING, Getting.LOCKED);
  }

  boolean isBooked(Direction direction) {
    return direction == Direction.OUT ? is(GIVING, Giving.PAID) : is(GETTING, Getting.RECEIVED);
  }

  boolean hasRecord() {
    return hasLock() || is(GETTING, Getting.EXPECTING);
  }

  boolean hasBookedALeg() {
    return isBooked(Direction.OUT) || isBooked(Direction.IN);
  }

  boolean lacksALeg() {
    return (has(Direction.OUT) && !isBooked(Direction.OUT))
        || (has(Direction.IN) && !isBooked(Direction.IN));
  }

  /** Whether its client still wants it, and neither leg has been booked. */
  boolean isOpen() {
    return course() == Course.WANTED && !predatesLoss() && !hasBookedALeg();
  }

  boolean isWilling() {
    return isOpen() && phase() != Phase.CHANGING_DAY && !isHeld() && !awaitsMatch();
  }

  @Override
  boolean isMatched() {
    return pairing() == Pairing.MATCHED || pairing() == Pairing.FOUND || hasBookedALeg();
  }

  /** By its own desk. A match that was denied ends with no such request. */
  boolean isCancelRequested() {
    return asksToCancel() || (course() == Course.CANCELLING && !counterpartyCancels());
  }

  boolean isFinished() {
    return is(COURSE, Course.FINISHED);
  }

  /**
   * Its ticket was taken by a client that its own may not know of. It waits as it would at any
   * other ledger, but its attempts are {@linkplain #isDecoy decoys} unless that use is cancelled.
   */
  boolean isShadowed() {
    return is(SHADOWED);
  }

  void setShadowed(boolean shadowed) {
    set(SHADOWED, shadowed);
  }

  /** Whether its latest EXPECT went with a bid. */
  boolean isTagged() {
    return is(TAGGED);
  }

  void setTagged(boolean tagged) {
    set(TAGGED, tagged);
  }

  /** Whether its latest attempt is under a hash that no secret opens. */
  boolean isDecoy() {
    return is(DECOY);
  }

  void setDecoy(boolean decoy) {
    set(DECOY, decoy);
  }

  /** Whether its legs are in the {@link Dues}, which may differ between replicas. */
  boolean isCounted() {
    return is(COUNTED);
  }

  void markCounted() {
    set(COUNTED, true);
  }

  /** Whether it can be found by its number. Replicas may differ on when it is true. */
  boolean mayBeWaiting() {
    return is(MAY_BE_WAITING);
  }

  void markMayBeWaiting() {
    set(MAY_BE_WAITING, true);
  }

  /** Whether it has an EXPECT out that it did not send as it arrived. */
  boolean asksLate() {
    return is(ASKS_LATE);
  }

  void setAsksLate(boolean asks) {
    set(ASKS_LATE, asks);
  }

  /** As {@link Places} codes it. */
  long place() {
    return get(PLACE);
  }

  void setPlace(long place) {
    set(PLACE, place);
  }

  /** Of a trade by name, as in {@link Ranks}. */
  long rank() {
    return get(RANK);
  }

  boolean isHeld() {
    return is(HELD);
  }

  /** Whether it is from books that went back, and so can only end as {@link LostWork} finds. */
  @Override
  boolean predatesLoss() {
    return is(PREDATES_LOSS);
  }

  void markPredatesLoss() {
    set(PREDATES_LOSS, true);
  }

  /** Whether a settlement in suspense fits it, and may be another's. */
  boolean awaitsClaim() {
    return is(AWAITS_CLAIM);
  }

  void setAwaitsClaim(boolean awaits) {
    set(AWAITS_CLAIM, awaits);
  }

  /** Whether it goes to the roots, and starts on a date or a release and not as it arrives. */
  boolean isDeferred() {
    return !scope().isInternal() && (notBeforeMillis() > get(INSTRUCTED) || is(WAS_HELD));
  }

  HoldState hold() {
    return is(WAS_HELD) ? details().hold() : HoldState.NEVER_HELD;
  }

  void setHold(HoldState hold) {
    set(HELD, hold.isHeld());
    if (hold.isHeld() || hold.revision().number() != Revision.FIRST.number()) {
      set(WAS_HELD, true);
      replace(details().with(hold));
    }
  }

  @Override
  public int priority() {
    return (int) get(PRIORITY);
  }

  void setPriority(int priority) {
    set(PRIORITY, priority);
  }

  Revision priorityRevision() {
    return new Revision(get(PRIORITY_REVISION));
  }

  void setPriorityRevision(Revision revision) {
    set(PRIORITY_REVISION, revision.number());
  }

  long timerMillis() {
    return get(TIMER);
  }

  void setTimer(long millis) {
    set(TIMER, millis);
  }

  int failures() {
    return (int) get(FAILURES);
  }

  long restsUntilMillis() {
    return get(RESTS_UNTIL);
  }

  void setBackoff(int failures, long untilMillis) {
    set(FAILURES, failures);
    set(RESTS_UNTIL, untilMillis);
  }

  /** When it last knew of a stall, as from a lock that came back only after its cut-off; or 0. */
  long stalledMillis() {
    return get(STALLED);
  }

  void noteStall(long millis) {
    set(STALLED, Math.max(millis, get(STALLED)));
  }

  /** Whether its counterparty was there when it last asked. */
  boolean isAnswered() {
    return is(ANSWERED);
  }

  void setAnswered(boolean answered) {
    set(ANSWERED, answered);
  }

  /** Since when its counterparty has been asked in vain; or 0. */
  long askedMillis() {
    return get(ASKED);
  }

  void setAsked(long millis) {
    set(ASKED, millis);
  }

  /** When it next looks at whether its own route is why it has no answer; or 0. */
  long lookMillis() {
    return get(LOOK);
  }

  void setLook(long millis) {
    set(LOOK, millis);
  }

  /** How many of its locks have come back since it was last short, up to three. */
  int refunds() {
    return (int) get(REFUNDS);
  }

  void setRefunds(int refunds) {
    set(REFUNDS, refunds);
  }

  @Override
  public Approach approach() {
    if (!has(Direction.IN)) {
      return Approach.LOCKS;
    }
    return priority() > 0 && !isAnswered() ? Approach.ASKS_AHEAD : Approach.ASKS;
  }

  // Its milestones.

  /** When its present terms arrived. */
  long instructedMillis() {
    EarlierVersions earlier = earlier();
    return earlier == null ? get(INSTRUCTED) : earlier.replacedMillis();
  }

  long firstInstructedMillis() {
    return get(INSTRUCTED);
  }

  void noteInstructed(long nowMillis) {
    set(INSTRUCTED, nowMillis);
  }

  void noteFunded(long nowMillis) {
    if (!is(FUNDED)) {
      set(FUNDED, nowMillis);
    }
  }

  void noteAttempt(long nowMillis, long cutoffMillis, long rungMillis) {
    set(ATTEMPTS, get(ATTEMPTS) + 1);
    set(LOCKED, nowMillis);
    set(LAST_CUTOFF, cutoffMillis);
    set(RUNG, rungMillis);
  }

  Cutoff lastCutoff() {
    return new Cutoff(get(LAST_CUTOFF));
  }

  long lockedMillis() {
    return get(LOCKED);
  }

  void noteLegBooked(long nowMillis) {
    if (!is(DECIDED)) {
      set(DECIDED, nowMillis);
    }
  }

  /** When its first leg was booked; 0 before that, or if an earlier release booked it. */
  long decidedMillis() {
    return get(DECIDED);
  }

  Milestones timeline(long expiryMillis) {
    return new Milestones(
        get(INSTRUCTED),
        expiryMillis,
        get(FUNDED),
        (int) get(ATTEMPTS),
        get(LOCKED),
        get(LAST_CUTOFF),
        get(RUNG));
  }

  void setTimeline(Milestones timeline) {
    noteInstructed(timeline.instructedMillis());
    noteFunded(timeline.fundedMillis());
    noteAttempt(timeline.lockedMillis(), timeline.cutoffMillis(), timeline.rungMillis());
    set(ATTEMPTS, timeline.attempts());
  }

  /** How it ends, having booked these legs, if it will book no more. */
  Ending ending(long expiryMillis) {
    boolean paid = isBooked(Direction.OUT);
    boolean received = isBooked(Direction.IN);
    boolean cancelling = course() == Course.CANCELLING;
    Status status;
    if (!paid && !received) {
      status = cancelling ? Status.CANCELLED : predatesLoss() ? Status.LOST : Status.EXPIRED;
    } else {
      status =
          paid == has(Direction.OUT) && received == has(Direction.IN)
              ? Status.SETTLED
              : Status.IRREGULAR;
    }
    return new Ending(
        reference(),
        details().stored(),
        weight(),
        hash(),
        holdsSecret(),
        instructedDeadlineMillis(),
        status,
        isCancelRequested(),
        status == Status.LOST ? new AsLost(hold().outlastsAnApproval(), priority(), false) : null,
        timeline(expiryMillis),
        match(),
        takersDate());
  }
}
