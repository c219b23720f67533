package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Ending;
import org.tidewater.ledger.archive.StoredOrder;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Stake;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Timeline;
import org.tidewater.ledger.table.Layout;
import org.tidewater.ledger.table.Layout.Field;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteWriter;

/** All that is kept of one open instruction. {@link Party} is what it does. */
final class PartyRow extends Row {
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
  private static final Course[] COURSES = Course.values();

  /** One leg. A transfer's missing one has no units, and a block's accounts are in its brief. */
  private record LegFields(Field asset, Field units, Field account, Field block, Field cutoff) {
    static LegFields next() {
      Field cutoff = LAYOUT.moment();
      Field block = LAYOUT.flag();
      return new LegFields(LAYOUT.word(), LAYOUT.word(), LAYOUT.bits(32), block, cutoff);
    }
  }

  private static final Layout LAYOUT = new Layout();
  private static final Layout.Wide HASH = LAYOUT.wide();
  private static final Field NUMBER = LAYOUT.word();
  private static final Field TIMER = LAYOUT.word();
  private static final Field NOT_BEFORE = LAYOUT.word();
  private static final Field DEADLINE = LAYOUT.moment();
  private static final Field GIVING = LAYOUT.bits(2);
  private static final Field GETTING = LAYOUT.bits(2);
  private static final Field COURSE = LAYOUT.bits(2);
  private static final Field STEPS_UP = LAYOUT.bits(3);
  private static final Field PRIORITY = LAYOUT.bits(4);
  private static final Field HOLDS_SECRET = LAYOUT.flag();
  private static final Field HELD = LAYOUT.flag();
  private static final Field SHADOWED = LAYOUT.flag();
  private static final LegFields GIVES = LegFields.next();
  private static final Field COUNTED = LAYOUT.flag();
  private static final Field MAY_BE_WAITING = LAYOUT.flag();
  private static final Field WEIGHT = LAYOUT.bits(16);
  private static final Field FAILURES = LAYOUT.bits(8);

  private static final LegFields GETS = LegFields.next();
  private static final Field ATTEMPTS = LAYOUT.bits(32);
  private static final Field INSTRUCTED = LAYOUT.word();
  private static final Field FUNDED = LAYOUT.word();
  private static final Field LOCKED = LAYOUT.word();
  private static final Field LAST_CUTOFF = LAYOUT.word();
  private static final Field RUNG = LAYOUT.word();
  private static final Field RESTS_UNTIL = LAYOUT.word();
  private static final Field PRIORITY_REVISION = LAYOUT.word();
  private static final Layout.Wide SECRET = LAYOUT.wide();

  /** A buyer has no secret, so its tag takes that place. */
  private static final Field TAG = SECRET.firstWord();

  static final int WIDTH = LAYOUT.words();

  private final Rows<Brief> rows;

  PartyRow(Rows<Brief> rows, int slot) {
    super(rows, slot);
    this.rows = rows;
  }

  void fill(
      long number,
      ClientId client,
      Command.Instruct request,
      HashLock hash,
      Book book,
      ByteWriter scratch) {
    Order.Settle order = (Order.Settle) request.order();
    set(NUMBER, number);
    set(HASH, hash);
    set(TIMER, Timers.NEVER);
    set(NOT_BEFORE, order.notBeforeMillis());
    set(DEADLINE, order.deadline().epochMillis());
    set(STEPS_UP, order.scope().stepsUp() + 1);
    set(PRIORITY, order.priority());
    setPriorityRevision(Revision.FIRST);
    set(WEIGHT, order.weight());

    set(HOLDS_SECRET, order.holdsSecret());
    if (order.holdsSecret()) {
      set(SECRET, requireNonNull(request.secret()));
    } else if (order.mayBid()) {
      set(TAG, request.tag().bits());
    }
    rows.attach(
        slot(),
        new Brief(
            Cause.Origin.of(client, request.reference(), order),
            StoredOrder.encode(request.reference(), order, scratch),
            fill(GIVES, order.gives(), book),
            fill(GETS, order.gets(), book),
            HoldState.NEVER_HELD));
  }

  /** Returns the stake if it is too large for the row. */
  private @Nullable Stake fill(LegFields leg, @Nullable Split split, Book book) {
    if (split == null) {
      return null;
    }
    Stake stake = book.resolve(split);
    set(leg.asset(), split.asset().packed());
    set(leg.units(), split.leg().amount().units());
    set(leg.account(), stake.account(0).id());
    set(leg.block(), stake.shares() > 1);
    return is(leg.block()) ? stake : null;
  }

  // What never changes.

  /** Greater for a younger party. It names this one in snapshots, and never leaves the ledger. */
  long number() {
    return get(NUMBER);
  }

  private Brief brief() {
    return rows.attached(slot());
  }

  ClientId client() {
    return origin().client();
  }

  Reference reference() {
    return origin().reference();
  }

  /** Decodes it, so it is not for a trade's usual path. */
  Order.Settle order() {
    return StoredOrder.order(brief().stored(), hash());
  }

  Cause.Origin origin() {
    return brief().origin();
  }

  HashLock hash() {
    return getHash(HASH);
  }

  boolean plays(HashLock hash, boolean holdsSecret) {
    return holdsSecret() == holdsSecret && holds(HASH, hash);
  }

  boolean holdsSecret() {
    return is(HOLDS_SECRET);
  }

  Secret secret() {
    return getSecret(SECRET);
  }

  /**
   * Its row, objects, indexes and dues, and a place in a line. A block has objects for each share,
   * and terms so long that the collector may round them up to twice their size.
   */
  int heapBytes() {
    return 1_400 + 1_150 * (weight() - 1) + 3 * brief().stored().length;
  }

  /** A buyer's, until it has made its one bid. */
  Tag tag() {
    return holdsSecret() ? Tag.NONE : new Tag(get(TAG));
  }

  void dropTag() {
    if (!holdsSecret()) {
      set(TAG, 0);
    }
  }

  int weight() {
    return (int) get(WEIGHT);
  }

  Scope scope() {
    return is(STEPS_UP) ? new Scope((int) get(STEPS_UP) - 1) : Scope.NETWORK;
  }

  Deadline deadline() {
    return new Deadline(get(DEADLINE));
  }

  long notBeforeMillis() {
    return get(NOT_BEFORE);
  }

  private static LegFields fieldsOf(Direction direction) {
    return direction == Direction.OUT ? GIVES : GETS;
  }

  /** A transfer has only one leg. */
  boolean has(Direction direction) {
    return is(fieldsOf(direction).units());
  }

  Kind kind() {
    return has(Direction.OUT) && has(Direction.IN) ? Kind.TRADE : Kind.TRANSFER;
  }

  boolean isNetworkSale() {
    return holdsSecret() && !is(STEPS_UP) && kind() == Kind.TRADE;
  }

  /** Whether it starts on a date or a release, and not as it arrives, and goes to the roots. */
  boolean isDeferred() {
    return !is(STEPS_UP)
        && (notBeforeMillis() > get(INSTRUCTED) || !hold().revision().equals(Revision.FIRST));
  }

  int firstAccount(Direction direction) {
    return (int) get(fieldsOf(direction).account());
  }

  Asset asset(Direction direction) {
    return new Asset(get(fieldsOf(direction).asset()));
  }

  Tree tree(Direction direction) {
    return asset(direction).tree();
  }

  /** All that leaves the ledger about one of its legs. */
  Terms terms(Direction direction) {
    Leg leg = new Leg(asset(direction), new Amount(get(fieldsOf(direction).units())));
    return new Terms(kind(), scope(), leg, deadline());
  }

  Stake stake(Direction direction, Book book) {
    LegFields leg = fieldsOf(direction);
    if (is(leg.block())) {
      return requireNonNull(direction == Direction.OUT ? brief().gives() : brief().gets());
    }
    return Stake.of(book.account(firstAccount(direction)), asset(direction), get(leg.units()));
  }

  Direction directionOf(Leg leg) {
    return has(Direction.OUT) && get(GIVES.asset()) == leg.asset().packed()
        ? Direction.OUT
        : Direction.IN;
  }

  // Its state.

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
    set(fieldsOf(direction).cutoff(), cutoff.epochMillis());
    if (direction == Direction.OUT) {
      become(Giving.LOCKED);
    } else {
      become(Getting.LOCKED);
    }
  }

  /** The cut-off of this leg's lock, or null if it has none. */
  @Nullable Cutoff lockOf(Direction direction) {
    boolean locked =
        direction == Direction.OUT ? giving() == Giving.LOCKED : getting() == Getting.LOCKED;
    return locked ? new Cutoff(get(fieldsOf(direction).cutoff())) : null;
  }

  boolean hasLock() {
    return giving() == Giving.LOCKED || getting() == Getting.LOCKED;
  }

  boolean isBooked(Direction direction) {
    return direction == Direction.OUT ? giving() == Giving.PAID : getting() == Getting.RECEIVED;
  }

  boolean isFinished() {
    return course() == Course.FINISHED;
  }

  /**
   * Its ticket was taken by a client that its own may not know of. It waits as it would at any
   * other ledger, but sends nothing unless that use is cancelled.
   */
  boolean isShadowed() {
    return is(SHADOWED);
  }

  void setShadowed(boolean shadowed) {
    set(SHADOWED, shadowed);
  }

  /** Whether its legs are in the {@link Dues}, which may differ between replicas. */
  boolean isCounted() {
    return is(COUNTED);
  }

  void markCounted() {
    set(COUNTED, true);
  }

  /** False if it is nowhere among the {@link Waits}. Replicas may differ on when it is true. */
  boolean mayBeWaiting() {
    return is(MAY_BE_WAITING);
  }

  void markMayBeWaiting() {
    set(MAY_BE_WAITING, true);
  }

  boolean isHeld() {
    return is(HELD);
  }

  HoldState hold() {
    return brief().hold();
  }

  void setHold(HoldState hold) {
    set(HELD, hold.isHeld());
    if (!hold.equals(hold())) {
      rows.attach(slot(), brief().with(hold));
    }
  }

  int priority() {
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

  // Its milestones.

  long instructedMillis() {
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

  Timeline timeline(Ladder ladder) {
    return new Timeline(
        get(INSTRUCTED),
        ladder.expiryMillis(deadline()),
        get(FUNDED),
        (int) get(ATTEMPTS),
        get(LOCKED),
        get(LAST_CUTOFF),
        get(RUNG));
  }

  void setTimeline(Timeline timeline) {
    noteInstructed(timeline.instructedMillis());
    noteFunded(timeline.fundedMillis());
    noteAttempt(timeline.lockedMillis(), timeline.cutoffMillis(), timeline.rungMillis());
    set(ATTEMPTS, timeline.attempts());
  }

  /** How it ends, having booked these legs, if it will book no more. */
  Ending ending(Ladder ladder) {
    boolean paid = isBooked(Direction.OUT);
    boolean received = isBooked(Direction.IN);
    boolean cancelling = course() == Course.CANCELLING;
    Status status;
    if (!paid && !received) {
      status = cancelling ? Status.CANCELLED : Status.EXPIRED;
    } else {
      status =
          paid == has(Direction.OUT) && received == has(Direction.IN)
              ? Status.SETTLED
              : Status.IRREGULAR;
    }
    return new Ending(
        reference(),
        brief().stored(),
        weight(),
        hash(),
        holdsSecret(),
        get(DEADLINE),
        status,
        cancelling,
        timeline(ladder));
  }
}
