package org.tidewater.ledger.relay;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Memory;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Exposure;
import org.tidewater.ledger.view.Health;
import org.tidewater.ledger.view.RecentPeak;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;

/**
 * One ledger's hop in one tree. Below it are children and own instructions. Above it is the parent,
 * or this ledger's own venue where it decides.
 *
 * <p>A relay stays net zero: it passes a LOCK up only after locking the payer, and a LOCKED down
 * only after receiving it. It never ends a record on its own clock.
 */
public final class Relay {
  private final Context context;
  private final Tree tree;
  private final Book book;
  private final int depth;
  private final @Nullable Link parent;
  private final Links links;
  private final Children children = new Children();
  private final IntFunction<Holder.Owner> owners;
  private final Consumer<Message.Up> venue;
  private final Gate gate;
  private final Records records;
  private final Allowances allowances;
  private final Bookkeeper bookkeeper;
  private final TidyingPace withdrawing = new TidyingPace();
  private final RecentPeak claimLateness = new RecentPeak();

  public Relay(
      Context context,
      Tree tree,
      Branch branch,
      Links links,
      Book book,
      IntFunction<Holder.Owner> owners,
      Consumer<Message.Up> venue) {
    this.links = links;
    this.owners = owners;
    this.context = context;
    this.tree = tree;
    this.book = book;
    this.depth = branch.depth();
    this.parent = branch.parent() == null ? null : links.get(branch.parent());
    this.venue = venue;
    this.gate = new Gate(context, parent, depth);
    this.records = new Records(context.salt(), gate, children);
    this.bookkeeper = new Bookkeeper(context, book, gate);
    this.allowances = new Allowances(context, tree, depth, children.all(), records);
    branch.children().forEach(child -> addChild(links.get(child)));
  }

  public void addChild(Link link) {
    children.add(new Child(link, book.omnibusOf(link.neighbour())));
  }

  public void fromChild(Link sender, Message.Up message) {
    Child child = children.on(sender);
    if (child == null) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    } else {
      fromBelow(child, message);
    }
  }

  public void fromBelow(Holder holder, Message.Up message) {
    switch (message) {
      case Message.Expect expect -> expect(holder, expect);
      case Message.Lock lock -> lock(holder, lock);
      case Message.Withdraw withdraw -> answer(holder, records.expect(withdraw.hash()), withdraw);
      case Message.Decline decline ->
          answer(holder, records.lock(decline.attempt(), Direction.IN), decline);
      case Message.Claim claim ->
          // The outbox is part of this log entry, so the secret and the duty to pass it on are
          // saved together.
          answer(holder, records.lock(claim.attempt(), Direction.IN), claim);
    }
  }

  private void expect(Holder holder, Message.Expect expect) {
    OpenRecord first = records.receiver(expect.hash());
    if (first != null
        || !gate.admitsExpect(holder, expect.terms())
        || (holder instanceof Child child && !allowances.admits(child))) {
      refuse(holder, first, new Message.Gone(tree, expect.hash()));
      return;
    }
    OpenRecord record = records.addExpect(holder, expect.hash(), expect.terms());
    allowances.changed(holder);
    record.setVia(expect.via());
    passUp(record, changesAbove(record) ? expect.atParent(viaOf(record)) : expect);
  }

  private void lock(Holder holder, Message.Lock lock) {
    OpenRecord first = records.lock(lock.attempt(), Direction.OUT);
    ResolvedLeg stake = holder.stake(lock.terms().leg());
    if (first != null
        || !gate.admitsLock(holder, lock.attempt(), lock.terms())
        || !stake.isFunded()) {
      refuse(holder, first, new Message.Refunded(tree, lock.attempt(), Direction.OUT));
      return;
    }
    book.lock(stake);
    OpenRecord record = records.addOutgoing(holder, lock.attempt(), lock.terms());
    stopIfFull(holder);
    record.setVia(lock.via());
    passUp(record, changesAbove(record) ? lock.atParent(viaOf(record)) : lock);
  }

  /** A refusal to the holder of the first record would read as the end of that record. */
  private void refuse(Holder holder, @Nullable OpenRecord first, Message.Down refusal) {
    if (first != null && first.isHeldBy(holder)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    } else {
      tell(holder, refusal);
    }
  }

  /** Rule 6: only the record's holder counts. One that crossed the record's end finds nothing. */
  private void answer(Holder holder, @Nullable OpenRecord record, Message.Up message) {
    boolean declines = message instanceof Message.Decline;
    if (record != null
        && record.isHeldBy(holder)
        && !(declines ? record.isDeclined() : record.isAnswered())) {
      records.markAnswered(record);
      record.setDeclined(declines);
      if (message instanceof Message.Claim) {
        claimLateness.note(context.nowMillis() - record.cutoffMillis(), context.nowMillis());
      }
      passUp(record, message);
    }
  }

  public void fromParent(Link sender, Message.Allowance allowance) {
    if (!sender.equals(parent)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    } else {
      allowances.heard(allowance);
    }
  }

  public void fromParent(Link sender, Message.Down message) {
    OpenRecord record = recordOf(message);
    if (!sender.equals(parent)
        || record == null
        || !gate.goesToParent(record.scope())
        || !isSound(message, record)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      return;
    }
    fromAbove(message, record);
    if (message instanceof Message.Settled posting
        && posting.balance().units()
            != book.total(record.asset()) - context.aftermath().unbooked(record.asset())) {
      context.raise(Alarm.OMNIBUS_MISMATCH);
    }
  }

  /** Takes the word of this ledger's own venue, whose SETTLED has no balance to compare. */
  public void fromVenue(Message.Down message) {
    fromAbove(message, requireNonNull(recordOf(message), "the venue answered no record"));
  }

  /** The same, about a record that the venue has at hand. */
  public void fromVenue(Message.Down message, OpenRecord record) {
    fromAbove(message, record);
  }

  /** The venue settles a match. The payer first, so that no total is ever above what was issued. */
  public void settle(OpenRecord match, Secret secret, Receipt.@Nullable Decision decision) {
    Attempt attempt = match.attempt();
    OpenRecord payment = paymentOf(attempt);
    int payer = codeOf(payment);
    settle(
        new Message.Settled(tree, attempt, Direction.OUT, secret, Amount.ZERO),
        payment,
        codeOf(match),
        decision);
    settle(
        new Message.Settled(tree, attempt, Direction.IN, secret, Amount.ZERO), match, payer, null);
  }

  private void settle(
      Message.Settled posting, OpenRecord record, int other, Receipt.@Nullable Decision decision) {
    Holder holder = holderOf(record);
    records.remove(record);
    tell(holder, bookkeeper.settle(posting, record, holder, other, decision));
  }

  /** What a root leaves with the other, about the attempt that pays this receiver. */
  public Memo memoOf(Attempt attempt, OpenRecord receiver) {
    return gate.isRoot()
        ? context
            .seals()
            .memo(attempt, receiver.leg(), codeOf(paymentOf(attempt)), codeOf(receiver))
        : Memo.NONE;
  }

  private OpenRecord paymentOf(Attempt attempt) {
    return requireNonNull(records.lock(attempt, Direction.OUT), "a match has no payer");
  }

  /** A seal goes one hop, and only the ledger that matched the lock makes one. */
  private Message.Locked resealed(Message.Locked locked, OpenRecord record, Holder holder) {
    record.setSeal(locked.seal());
    Seal own =
        gate.goesToParent(record.scope())
            ? Seal.NONE
            : bookkeeper.seal(record, holder, Seals.OF_LOCKED, codeOf(paymentOf(locked.attempt())));
    return own.bits() == locked.seal().bits()
        ? locked
        : new Message.Locked(tree, locked.attempt(), locked.proof(), own);
  }

  private @Nullable OpenRecord recordOf(Message.Down message) {
    return switch (message) {
      case Message.Ready ready -> records.expect(ready.attempt().hash());
      case Message.Locked locked -> records.expect(locked.attempt().hash());
      case Message.Gone gone -> records.expect(gone.hash());
      case Message.Settled posting -> records.lock(posting.attempt(), posting.direction());
      case Message.Refunded refund -> records.lock(refund.attempt(), refund.direction());
    };
  }

  private boolean isSound(Message.Down message, OpenRecord record) {
    return switch (message) {
      case Message.Ready _ -> record.kind() == Kind.TRADE;

      case Message.Settled posting ->
          posting.direction() == Direction.OUT || book.hasRoomFor(record.leg());
      case Message.Locked _, Message.Gone _, Message.Refunded _ -> true;
    };
  }

  private void fromAbove(Message.Down message, OpenRecord record) {
    Holder holder = holderOf(record);
    switch (message) {
      case Message.Ready _ when record.isWithdrawing() -> withdraw(record);
      case Message.Ready ready -> tell(holder, ready);
      case Message.Gone gone -> {
        records.remove(record);
        tell(holder, gone);
        allowances.changed(holder);
      }
      case Message.Locked locked -> {
        records.lockIn(record, locked.attempt().cutoff());
        stopIfFull(holder);
        tell(holder, resealed(locked, record, holder));
        allowances.changed(holder);
      }
      case Message.Settled posting -> settle(posting, record, HolderCode.ABOVE, null);
      case Message.Refunded refund -> {
        records.remove(record);
        tell(holder, refund);
        bookkeeper.refund(record, holder);
      }
    }
  }

  private void stopIfFull(Holder holder) {
    if (holder instanceof Child child && gate.hasJustFilled(child)) {
      withdrawAll(child);
    }
  }

  /** For books that have gone back in time. Nobody is told, and the venue must be made anew. */
  public void forgetRecords() {
    for (OpenRecord frozen : records.freeze().oldestFirst(_ -> true)) {
      OpenRecord record = records.at(frozen.slot());
      if (record.isPayment()) {
        book.release(holderOf(record).stake(record.leg()));
      }
      records.remove(record);
    }
  }

  /** Both ends of a link that has lost messages start again from no allowance. */
  public void forgetAllowance(Link link) {
    Child child = children.on(link);
    if (child != null) {
      allowances.forget(child);
    } else if (link.equals(parent)) {
      allowances.heard(new Message.Allowance(tree, Message.Allowance.UNLIMITED));
    }
  }

  /** Stops attempts into a child's branch. It sends its EXPECTs again when it can take them. */
  public void withdrawAll(LedgerName neighbour) {
    Child child = childCalled(neighbour);
    if (child != null) {
      withdrawAll(child);
    }
  }

  private void withdrawAll(Child child) {
    records.queueWithdrawals(child);
    runTimers();
  }

  private void withdraw(OpenRecord expect) {
    answer(holderOf(expect), expect, new Message.Withdraw(tree, expect.hash()));
  }

  public void runTimers() {
    while (records.withdrawals().isDue(context.nowMillis())
        && withdrawing.step(context.nowMillis())) {
      withdraw(records.at(records.withdrawals().poll()));
    }
  }

  public long nextTimerMillis() {
    return withdrawing.nextMillis(records.withdrawals().nextMillis());
  }

  /** Whether this ledger's own EXPECTs are too many to withdraw all at once. */
  public boolean hasCrowd() {
    return records.ownExpects() > TidyingPace.STEPS_AT_ONCE;
  }

  /** Whether the parent has room for an EXPECT of one of this ledger's own instructions. */
  public boolean hasRoomToExpect() {
    return allowances.hasRoomForOwn();
  }

  public void adviseChildren() {
    allowances.adviseAll();
  }

  /** A child's open EXPECTs and locks. */
  public int recordsOf(LedgerName neighbour) {
    Child child = childCalled(neighbour);
    return child == null ? 0 : child.expects + child.locks;
  }

  /** Whether it gains a via, or is internal and is decided further up. */
  private boolean changesAbove(OpenRecord record) {
    return context.config().role().isHub()
        || (record.scope().isInternal() && gate.goesToParent(record.scope()));
  }

  /** An institution gives none, since two splits must give the same bytes outside. */
  public Via viaOf(OpenRecord record) {
    long cutoffMillis = record.isPayment() ? record.cutoffMillis() : 0;
    return context.config().role().isHub()
        ? context.seals().via(codeOf(record), record.hash(), cutoffMillis)
        : Via.NONE;
  }

  private int codeOf(OpenRecord record) {
    return record.isOwn() ? HolderCode.OWN : children.at(record.holderSlot()).code();
  }

  private void passUp(OpenRecord record, Message.Up message) {
    if (parent != null && gate.goesToParent(record.scope())) {
      parent.send(message);
    } else {
      context.later(() -> venue.accept(message));
    }
  }

  private void tell(Holder holder, Message.Down message) {
    switch (holder) {
      case Child child -> child.tell(message);
      case Holder.Owner owner -> context.later(() -> owner.tell(message));
    }
  }

  private Holder holderOf(OpenRecord record) {
    return record.isOwn() ? owners.apply(record.holderSlot()) : children.at(record.holderSlot());
  }

  private @Nullable Child childCalled(@Nullable LedgerName name) {
    return name == null ? null : children.on(links.find(name));
  }

  /** The child that holds this record, or this ledger if the record is its own. */
  public LedgerName senderOf(OpenRecord record) {
    return record.isOwn()
        ? context.config().name()
        : children.at(record.holderSlot()).link.neighbour();
  }

  /** What a record that is not this ledger's own locks in its child's omnibus. */
  public ResolvedLeg stakeOfChild(OpenRecord record) {
    return children.at(record.holderSlot()).stake(record.leg());
  }

  public RecordLookahead lookahead(HoldingLookahead holdings, int mostKeys) {
    return new RecordLookahead(records, children, holdings, mostKeys);
  }

  /** For this ledger's own venue, and for listing. */
  public Records records() {
    return records;
  }

  public @Nullable Link parent() {
    return parent;
  }

  /** Whether new work for the parent would only be refused here. */
  public boolean isParentCongested() {
    return gate.isParentCongested();
  }

  /**
   * Rule 11: with nothing open at the parent, no settlement can be on its way here. For a child's
   * SYNC only that child's records count, so an internal trade causes no SYNC outside.
   */
  public boolean hasRecordsWithParent(@Nullable LedgerName asker) {
    Child child = childCalled(asker);
    return (child == null ? records.withParent() : child.withParent) > 0;
  }

  public long heapBytes() {
    return (long) Memory.RECORD_BYTES * (records.expectCount() + records.lockCount());
  }

  public int lockCount() {
    return records.lockCount();
  }

  public long rungMillis(Cutoff cutoff) {
    return context.ladder().rungMillis(cutoff, depth);
  }

  /** Counts of this relay's records, for {@link Health}. */
  public record Tally(int expects, int locks, int overdue, long settled, long refunded) {}

  public Tally tally(long wallMillis) {
    int overdue = records.cutoffs().locksBefore(wallMillis - rungMillis(new Cutoff(0)));
    return new Tally(
        records.expectCount(),
        records.lockCount(),
        overdue,
        bookkeeper.settled(),
        bookkeeper.refunded());
  }

  /** See {@link Exposure}, as for the next. */
  public long claimTimeLeftMillis(long wallMillis) {
    return Math.min(
        context.ladder().longestAttemptMillis(),
        records.cutoffs().earliestAnsweredMillis() - wallMillis);
  }

  public long claimMarginMillis(long wallMillis) {
    return -claimLateness.atLeast(-context.ladder().longestAttemptMillis(), wallMillis);
  }

  /** {@code numbers} gives the number of the instruction in a slot, as it was at the freeze. */
  public Frozen freeze(IntToLongFunction numbers) {
    return Frozen.inOrder(
        Frozen.copyOf(bookkeeper::write),
        records.stored(records.freeze(), numbers),
        Frozen.copyOf(allowances::write),
        Frozen.copyOf(withdrawing::write));
  }

  /** It is restored after the relay itself. */
  public Section marks(String tag) {
    return new Section(tag, records::storedMarks, records::restoreMarks);
  }

  public void restore(ByteReader in, LongFunction<Holder> owners) {
    bookkeeper.restore(in);
    records.restore(in, name -> requireNonNull(childCalled(name), "not a child"), owners);
    allowances.restore(in);
    withdrawing.restore(in);
  }
}
