package org.tidewater.ledger.instruction;

import static java.util.Objects.requireNonNull;
import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.agreement.AgreementRow.Pairing;
import org.tidewater.ledger.archive.StoredOrder;
import org.tidewater.ledger.attempt.Party;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Foresight;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.liquidity.Approach;
import org.tidewater.ledger.liquidity.Claimant;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One open instruction. Its agreement and its live attempt lie in the same row, and this one handle
 * serves for all three, so that passing from one to another allocates nothing.
 */
public final class InstructionRow extends Claimant implements Party, LegsRow, DatedRow, WaitRow {
  /** The instruction as a whole. */
  public enum Course {
    WANTED,
    /** It ends as soon as no attempt holds a lock. */
    CANCELLING,
    /** The client has its outcome. The party stays until its last record has ended. */
    FINISHED
  }

  /** No own code has this bit. */
  private static final int CODE_IS_REALLOCATED = 1;

  private static final Phase[] PHASES = Phase.values();
  private static final Course[] COURSES = Course.values();

  private static final RowLayout LAYOUT = LegsRow.At.rest();
  private static final Field WEIGHT = LAYOUT.bits(16);
  private static final Field COURSE = LAYOUT.bits(2);
  private static final Field PHASE = LAYOUT.bits(5);
  private static final Field PRIORITY = LAYOUT.bits(4);
  private static final Field STEPS_UP = LAYOUT.bits(3);
  private static final Field DEADLINE = LAYOUT.moment();

  private static final Field WAS_HELD = LAYOUT.flag();
  private static final Field SHADOWED = LAYOUT.flag();
  private static final Field AMENDED = LAYOUT.flag();
  private static final Field COUNTED = LAYOUT.flag();
  private static final Field MAY_BE_WAITING = LAYOUT.flag();
  private static final Field PREDATES_LOSS = LAYOUT.flag();
  private static final Field AWAITS_CLAIM = LAYOUT.flag();
  private static final Field DIVIDED = LAYOUT.flag();
  private static final Field INSTRUCTED_DEADLINE = LAYOUT.moment();
  private static final Field BLOCKERS = LAYOUT.bits(16);
  private static final Field SCALED_FOR = LAYOUT.bits(31);
  private static final Field NUMBER = LAYOUT.word();
  private static final Field NOT_BEFORE = LAYOUT.word();
  private static final Field TIMER = LAYOUT.word();
  private static final Field PRIORITY_REVISION = LAYOUT.sideWord();
  private static final Field INSTRUCTED = LAYOUT.word();
  private static final Field FUNDED = LAYOUT.word();
  private static final Field REFERENCE_DIGEST = LAYOUT.bits(32);
  private static final Field CODE = LAYOUT.bits(32);
  private static final Field EVENT = LAYOUT.sideWord();
  private static final Field ARCHIVE_KEY = LAYOUT.word();

  static final int WIDTH = LAYOUT.words();
  static final int SIDE_WIDTH = LAYOUT.sideWords();

  private final Rows<Details> rows;

  /** Its last posting and its outcome both want it. */
  private @Nullable Reference reference;

  public InstructionRow(Rows<Details> rows, int slot) {
    super(rows, slot, WIDTH, SIDE_WIDTH);
    this.rows = rows;
  }

  @Override
  protected int sideWords() {
    return SIDE_WIDTH;
  }

  // What it was instructed to do.

  public void fill(
      long number, ClientId client, Command.Instruct request, Book book, ByteWriter scratch) {
    Order.Settle order = (Order.Settle) request.order();
    set(NUMBER, number);
    Foresight ahead = request.logged().foresight();
    setCode(ahead != null ? ahead.code() : HolderCode.of(client, request.reference()), order);

    set(STEPS_UP, order.scope().stepsUp() + 1);

    set(WEIGHT, order.weight());

    setTimer(Timers.NEVER);
    setPriority(order.priority());
    setPriorityRevision(Revision.FIRST);
    if (order.holdsSecret()) {
      takeSecret(requireNonNull(request.secret()));
    } else if (order.mayBid()) {
      takeTag(request.tag());
    }
    rows.attach(
        slot(),
        Details.of(
            Cause.Origin.of(client, request.reference(), order),
            ahead != null
                ? ahead.stored()
                : StoredOrder.encode(request.reference(), order, request.logged(), scratch),
            fill(OUT, order.gives(), book),
            fill(IN, order.gets(), book)));
  }

  @Override
  public long number() {
    return get(NUMBER);
  }

  /** Its {@link HolderCode}. */
  public int code() {
    return (int) get(CODE) & ~CODE_IS_REALLOCATED;
  }

  public boolean isReallocated() {
    return (get(CODE) & CODE_IS_REALLOCATED) != 0;
  }

  private void setCode(int first, Order.Settle order) {
    int number = order.reallocation();
    set(CODE, number == 0 ? first : HolderCode.reallocated(first, number) | CODE_IS_REALLOCATED);
  }

  Details details() {
    return rows.attached(slot());
  }

  void replace(Details details) {
    rows.attach(slot(), details);
  }

  public ClientId client() {
    return details().client();
  }

  public Reference reference() {
    reference = reference != null ? reference : details().reference();
    return reference;
  }

  /** Decodes it, so it is not for a trade's usual path. */
  public Order.Settle order() {
    return order(Abridgement.NONE);
  }

  public Order.Settle order(Abridgement abridgement) {
    return StoredOrder.order(details().stored(), hash(), abridgement);
  }

  public Cause.Origin origin() {
    return new Cause.Origin(client(), reference(), details().sharedDepth(), livePart());
  }

  private Cause.@Nullable Part livePart() {
    Division.Progress before = division().progress();
    if (before == null) {
      return null;
    }
    long settled = before.done().quantity() + units(securities());
    return new Cause.Part(asset(securities()), settled, before.quantity() - settled);
  }

  public int weight() {
    return (int) get(WEIGHT);
  }

  @Override
  public Scope scope() {
    return is(STEPS_UP) ? new Scope((int) get(STEPS_UP) - 1) : Scope.NETWORK;
  }

  public void name(int pair, Secret own, Order.Settle order, int original) {
    name(pair, own, order.date(), original);
    set(INSTRUCTED_DEADLINE, order.deadline().epochMillis());
  }

  /** Null unless it has replaced another version. */
  public @Nullable EarlierVersions earlier() {
    return is(AMENDED) ? details().extras().earlier() : null;
  }

  public void follow(EarlierVersions earlier) {
    set(AMENDED, true);
    replace(details().after(earlier));
  }

  // Its legs and its window, as they are in force.

  @Override
  public Terms terms(Direction direction) {
    Leg leg = new Leg(asset(direction), new Amount(units(direction)));
    return new Terms(kind(), scope(), leg, deadline());
  }

  @Override
  public boolean pays() {
    return has(OUT);
  }

  @Override
  public Leg leg() {
    return terms(OUT).leg();
  }

  @Override
  public ResolvedLeg stake(Book book) {
    return stake(OUT, book);
  }

  @Override
  public @Nullable ResolvedLeg proceeds(Book book) {
    return has(IN) ? stake(IN, book) : null;
  }

  public ResolvedLeg stake(Direction direction, Book book) {
    if (isBlock(direction)) {
      return requireNonNull(direction == OUT ? details().gives() : details().gets());
    }
    return ResolvedLeg.of(
        book.account(firstAccount(direction)), asset(direction), units(direction));
  }

  /** Takes an order that differs only in its accounts, or in its securities' decimals. */
  public void restate(Order.Settle order, Book book) {
    Division.Progress progress = division().progress();
    long agreedUnits = progress == null ? cashUnits() : progress.cashUnits();
    Details old = details();
    setCode(HolderCode.of(client(), reference()), order);
    set(WEIGHT, order.weight());
    replace(
        Details.of(
                Cause.Origin.of(client(), reference(), order),
                StoredOrder.encode(reference(), order, new ByteWriter()),
                fill(OUT, order.gives(), book),
                fill(IN, order.gets(), book))
            .with(old.extras()));
    if (progress != null) {
      // An ISIN that is in issue keeps its decimals, so no part has settled. It begins again.
      divide(division().at(null));
    }
    if (paysOtherThan(agreedUnits)) {
      pay(agreedUnits, book);
    }
  }

  /** Whether its decimals are known to be right while so many are listed. It only saves looking. */
  public boolean isScaledFor(int instruments) {
    return get(SCALED_FOR) == instruments;
  }

  public void noteScaledFor(int instruments) {
    set(SCALED_FOR, instruments);
  }

  /** Whether its counterparty's amount is not the one that it has. */
  public boolean paysOtherThan(long cashUnits) {
    return cashUnits != cashUnits();
  }

  public void pay(long cashUnits, Book book) {
    Split cash = requireNonNull(order().cash()).totalling(cashUnits);
    replace(details().giving(fill(OUT, cash, book)));
  }

  @Override
  public Deadline deadline() {
    return new Deadline(get(DEADLINE));
  }

  public long notBeforeMillis() {
    return get(NOT_BEFORE);
  }

  public void setTimes(long notBeforeMillis, Deadline deadline) {
    set(NOT_BEFORE, notBeforeMillis);
    set(DEADLINE, deadline.epochMillis());
  }

  /** A match may bring {@link #deadline} forward, but never this. */
  public long instructedDeadlineMillis() {
    if (isByName()) {
      return get(INSTRUCTED_DEADLINE);
    }
    return (dueDay() == 0 ? deadline() : SettlementDate.ofDay(day()).nominalDeadline())
        .epochMillis();
  }

  /** The calendar says when that date opens. */
  public void agreeOn(Deadline deadline, SettlementDate date) {
    setTimes(notBeforeMillis(), deadline);
    setJointDate(date);
  }

  /** Either side of a dated trade by name may be one that settles only in business hours. */
  @Override
  public Deadline nextStop(BusinessCalendar calendar, long afterMillis) {
    if (!isByName() || !hasJointDate()) {
      return deadline();
    }
    int second = cutOffSecond(calendar);
    long cutOffMillis = calendar.millisAt(calendar.firstOpenAfter(afterMillis, second), second);
    return new Deadline(Math.min(cutOffMillis, deadline().epochMillis()));
  }

  // Its parts.

  /** Whether either side has offered parts, or one has been found. */
  public boolean isDivided() {
    return is(DIVIDED);
  }

  public Division division() {
    return isDivided() ? details().extras().division() : Division.NONE;
  }

  public void divide(Division next) {
    set(DIVIDED, true);
    replace(details().with(next));
  }

  public boolean isInParts() {
    return division().progress() != null;
  }

  /** The units of a leg that have yet to settle, with those of the live attempt. */
  public long remaining(Direction direction) {
    Division.Progress progress = division().progress();
    return progress == null ? units(direction) : progress.remainingIn(tree(direction));
  }

  /** For a trade with one account on each leg, and no claim on funds. */
  public void takePart(long quantity, long cashUnits) {
    setUnits(directionIn(Tree.SECURITIES), quantity);
    setUnits(directionIn(Tree.CASH), cashUnits);
  }

  /** Whether both legs of its live part are booked, and that is not the last. */
  public boolean awaitsNextPart() {
    return isDivided() && !lacksALeg() && remaining(securities()) > units(securities());
  }

  /** With its live part, if both legs of that are booked. Null unless it is in parts. */
  public Division.@Nullable Progress progress() {
    Division.Progress before = division().progress();
    return before == null || lacksALeg()
        ? before
        : before.after(
            new Match.Part(
                hash(),
                units(securities()),
                cashUnits(),
                decidedMillis(),
                lastCutoff().epochMillis()));
  }

  /** The direction of a trade's securities. */
  public Direction securities() {
    return directionIn(Tree.SECURITIES);
  }

  private Direction directionIn(Tree tree) {
    return tree(OUT) == tree ? OUT : IN;
  }

  // How far it has come.

  public Phase phase() {
    return get(PHASE, PHASES);
  }

  public void become(Phase phase) {
    set(PHASE, phase);
  }

  public Course course() {
    return get(COURSE, COURSES);
  }

  public void become(Course state) {
    set(COURSE, state);
  }

  public boolean lacksALeg() {
    return (has(OUT) && !isBooked(OUT)) || (has(IN) && !isBooked(IN));
  }

  /** Whether its client still wants it, and neither leg has been booked. */
  public boolean isOpen() {
    return course() == Course.WANTED && !predatesLoss() && !hasBookedALeg();
  }

  @Override
  public boolean isWilling() {
    return isOpen() && (blockers() & Blocker.SILENCING) == 0;
  }

  public boolean isBlocked() {
    return is(BLOCKERS);
  }

  /** Where its blockers have it wait, or null. */
  public @Nullable Phase blockedPhase() {
    return Blocker.phaseOfFirst(blockers());
  }

  /** Only for that blocker's owner. */
  public void setBlocked(Blocker blocker, boolean isBlocked) {
    setBlockers(blocker.bit(), isBlocked ? blocker.bit() : 0);
  }

  private void setBlockers(int owned, int raised) {
    if ((blockers() & owned) != raised) {
      set(BLOCKERS, (blockers() & ~owned) | raised);
    }
  }

  private int blockers() {
    return (int) get(BLOCKERS);
  }

  @Override
  public void become(Pairing next) {
    Party.super.become(next);
    setBlocked(Blocker.UNMATCHED, awaitsMatch());
  }

  /** A guess is matched by settling. */
  public boolean isMatched() {
    return pairing() == Pairing.MATCHED || pairing() == Pairing.FOUND || hasBookedALeg();
  }

  @Override
  public boolean isGuessing() {
    return Party.super.isGuessing();
  }

  public boolean hasListing() {
    return isByName() && !predatesLoss();
  }

  /** By its own desk. A match that was denied ends with no such request. */
  public boolean isCancelRequested() {
    return asksToCancel() || (course() == Course.CANCELLING && !counterpartyCancels());
  }

  @Override
  public boolean isFinished() {
    return is(COURSE, Course.FINISHED);
  }

  /**
   * Its ticket was taken by a client that its own may not know of. It waits as it would at any
   * other ledger, but its attempts are {@linkplain #isDecoy decoys} unless that use is cancelled.
   */
  @Override
  public boolean isShadowed() {
    return is(SHADOWED);
  }

  public void setShadowed(boolean shadowed) {
    set(SHADOWED, shadowed);
  }

  public boolean isHeld() {
    return (blockers() & Blocker.HOLDS) != 0;
  }

  public HoldState hold() {
    return is(WAS_HELD) ? details().extras().hold() : HoldState.NEVER_HELD;
  }

  public void setHold(HoldState hold) {
    setBlockers(Blocker.HOLDS, hold.blockers());
    if (hold.isHeld() || hold.revision().number() != Revision.FIRST.number()) {
      set(WAS_HELD, true);
      replace(details().with(hold));
    }
  }

  /** Whether it goes to the roots, and starts on a date or a release and not as it arrives. */
  public boolean isDeferred() {
    return !scope().isInternal() && (notBeforeMillis() > get(INSTRUCTED) || is(WAS_HELD));
  }

  /** Whether it is from books that went back, and so can only end as recovery finds. */
  public boolean predatesLoss() {
    return is(PREDATES_LOSS);
  }

  public void markPredatesLoss() {
    set(PREDATES_LOSS, true);
  }

  /** Whether a settlement in suspense fits it, and may be another's. */
  public boolean awaitsClaim() {
    return is(AWAITS_CLAIM);
  }

  public void setAwaitsClaim(boolean awaits) {
    set(AWAITS_CLAIM, awaits);
  }

  @Override
  public int priority() {
    return (int) get(PRIORITY);
  }

  public void setPriority(int priority) {
    set(PRIORITY, priority);
  }

  public Revision priorityRevision() {
    return new Revision(get(PRIORITY_REVISION));
  }

  public void setPriorityRevision(Revision revision) {
    set(PRIORITY_REVISION, revision.number());
  }

  @Override
  public Approach approach() {
    if (!has(IN)) {
      return Approach.LOCKS;
    }
    return priority() > 0 && !isAnswered() ? Approach.ASKS_AHEAD : Approach.ASKS;
  }

  /** When its present terms arrived. */
  public long instructedMillis() {
    EarlierVersions earlier = earlier();
    return earlier == null ? get(INSTRUCTED) : earlier.replacedMillis();
  }

  @Override
  public long firstInstructedMillis() {
    return get(INSTRUCTED);
  }

  public void noteInstructed(long nowMillis) {
    set(INSTRUCTED, nowMillis);
  }

  long fundedMillis() {
    return get(FUNDED);
  }

  public void noteFunded(long nowMillis) {
    if (!is(FUNDED)) {
      set(FUNDED, nowMillis);
    }
  }

  /** Of the outcome of an internal one, which may come in the command that instructs it; or 0. */
  public long event() {
    return get(EVENT);
  }

  public void noteEvent(long event) {
    set(EVENT, event);
  }

  // Where it is filed.

  public long timerMillis() {
    return get(TIMER);
  }

  public void setTimer(long millis) {
    set(TIMER, millis);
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

  /** As much of the digest under which {@link InstructionTable} has it as an index keeps. */
  public long referenceDigest() {
    return get(REFERENCE_DIGEST) << Integer.SIZE;
  }

  void setReferenceDigest(long digest) {
    set(REFERENCE_DIGEST, digest >>> Integer.SIZE);
  }

  /** Only for looking ahead, so a restore leaves it out. */
  public long archiveKey() {
    return get(ARCHIVE_KEY);
  }

  public void setArchiveKey(long key) {
    set(ARCHIVE_KEY, key);
  }

  /** Unique here, and almost always in the same order as its counterparty's. It has 59 bits. */
  public long sharedRank() {
    return ((hash().word0() >>> 37) << Integer.SIZE) | Integer.toUnsignedLong((int) number());
  }
}
