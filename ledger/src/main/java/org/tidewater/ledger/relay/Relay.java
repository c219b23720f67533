package org.tidewater.ledger.relay;

import static java.util.Objects.requireNonNull;

import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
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
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Proof;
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
  private final BiConsumer<MessageView, OpenRecord> venue;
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
      BiConsumer<MessageView, OpenRecord> venue) {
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

  public void fromNeighbour(Link sender, MessageView message) {
    if (message.type().goesUp()) {
      fromChild(sender, message);
    } else {
      fromParent(sender, message);
    }
  }

  private void fromChild(Link sender, MessageView message) {
    Child child = children.on(sender);
    if (child == null) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      return;
    }
    OpenRecord record = take(child, message);
    if (record != null && !sendUp(message, record)) {
      venue.accept(message, record);
    }
  }

  /** From within this ledger, where the venue may be halfway through a change. */
  public void fromBelow(Holder holder, Message.Up sent) {
    MessageView message = MessageView.of(sent);
    OpenRecord record = take(holder, message);
    if (record != null && !sendUp(message, record)) {
      context.later(() -> {
        OpenRecord stillOpen = records.namedBy(message);
        if (stillOpen != null) {
          venue.accept(message, stillOpen);
        }
      });
    }
  }

  /** Returns the record of a message that is to go on up. */
  private @Nullable OpenRecord take(Holder holder, MessageView message) {
    return switch (message.type()) {
      case EXPECT -> expect(holder, message);
      case LOCK -> lock(holder, message);
      default -> answer(holder, message);
    };
  }

  private @Nullable OpenRecord expect(Holder holder, MessageView expect) {
    OpenRecord first = records.receiver(expect.hash());
    if (first != null
        || !gate.admitsExpect(holder, expect)
        || (holder instanceof Child child && !allowances.admits(child))) {
      refuse(holder, first, new Message.Gone(tree, expect.hash()));
      return null;
    }
    OpenRecord record = records.add(holder, expect);
    allowances.changed(holder);
    return record;
  }

  private @Nullable OpenRecord lock(Holder holder, MessageView lock) {
    OpenRecord first = records.namedBy(lock);
    ResolvedLeg stake = holder.stake(lock.leg());
    if (first != null || !gate.admitsLock(holder, lock) || !stake.isFunded()) {
      refuse(holder, first, new Message.Refunded(tree, lock.attempt(), Direction.OUT));
      return null;
    }
    book.lock(stake);
    OpenRecord record = records.add(holder, lock);
    stopIfFull(holder);
    return record;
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
  private @Nullable OpenRecord answer(Holder holder, MessageView message) {
    OpenRecord record = records.namedBy(message);
    boolean declines = message.type() == MessageView.Type.DECLINE;
    if (record == null
        || !record.isHeldBy(holder)
        || (declines ? record.isDeclined() : record.isAnswered())) {
      return null;
    }
    records.markAnswered(record);
    record.setDeclined(declines);
    if (message.type() == MessageView.Type.CLAIM) {
      claimLateness.note(context.nowMillis() - record.cutoffMillis(), context.nowMillis());
    }
    return record;
  }

  /**
   * False where this ledger decides. The outbox is part of this log entry, so a secret and the duty
   * to pass it on are saved together.
   */
  private boolean sendUp(MessageView message, OpenRecord record) {
    if (parent == null || !gate.goesToParent(record.scope())) {
      return false;
    }
    boolean isNew = message.type() == MessageView.Type.EXPECT || record.isPayment();
    parent.passUp(message, isNew ? viaOf(record) : Via.NONE);
    return true;
  }

  public void fromParent(Link sender, Message.Allowance allowance) {
    if (!sender.equals(parent)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    } else {
      allowances.heard(allowance);
    }
  }

  private void fromParent(Link sender, MessageView message) {
    OpenRecord record = records.namedBy(message);
    if (!sender.equals(parent)
        || record == null
        || !gate.goesToParent(record.scope())
        || !isSound(message, record)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      return;
    }
    switch (message.type()) {
      case READY -> ready(record, message.attempt());
      case LOCKED -> {
        record.setSeal(message.seal());
        lockIn(record, message.cutoffMillis(), message.proof(), HolderCode.ABOVE);
      }
      case SETTLED -> settleFromAbove(record, message);
      case REFUNDED -> refund(record);
      default -> gone(record);
    }
  }

  private boolean isSound(MessageView message, OpenRecord record) {
    return switch (message.type()) {
      case READY -> record.kind() == Kind.TRADE;
      case SETTLED -> record.isPayment() || book.hasRoomFor(record.leg());
      default -> true;
    };
  }

  /** On the word of the parent or of this ledger's venue, as are the next two. */
  public void ready(OpenRecord expect, Attempt attempt) {
    if (expect.isWithdrawing()) {
      withdraw(expect);
    } else {
      tell(holderOf(expect), new Message.Ready(attempt));
    }
  }

  public void gone(OpenRecord expect) {
    Holder holder = holderOf(expect);
    records.remove(expect);
    tell(holder, new Message.Gone(tree, expect.hash()));
    allowances.changed(holder);
  }

  public void refund(OpenRecord lock) {
    Holder holder = holderOf(lock);
    records.remove(lock);
    tell(holder, new Message.Refunded(tree, lock.attempt(), lock.direction()));
    bookkeeper.refund(lock, holder);
  }

  /** The venue has matched an EXPECT. */
  public void match(OpenRecord expect, OpenRecord payment, Proof proof) {
    lockIn(expect, payment.cutoffMillis(), proof, codeOf(payment));
  }

  private void lockIn(OpenRecord expect, long cutoffMillis, Proof proof, int payer) {
    Holder holder = holderOf(expect);
    records.lockIn(expect, cutoffMillis);
    stopIfFull(holder);
    if (holder instanceof Child child) {
      // A seal goes one hop, and only the ledger that matched the lock makes one.
      Seal seal =
          payer == HolderCode.ABOVE
              ? Seal.NONE
              : bookkeeper.seal(expect, child, Seals.OF_LOCKED, payer);
      child.link.sendLocked(tree, expect.hash(), cutoffMillis, proof.bits(), seal.bits());
    } else {
      tell(holder, new Message.Locked(tree, expect.attempt(), proof));
    }
    allowances.changed(holder);
  }

  /** Rule 12. */
  private void settleFromAbove(OpenRecord lock, MessageView posting) {
    settle(
        lock,
        new Cause.Proof(posting.hash(), posting.secret()),
        posting.seal(),
        HolderCode.ABOVE,
        null);
    Asset asset = lock.asset();
    if (posting.balance() != book.total(asset) - context.aftermath().unbooked(asset)) {
      context.raise(Alarm.OMNIBUS_MISMATCH);
    }
  }

  /** The venue settles a match. The payer first, so that no total is ever above what was issued. */
  public void settle(OpenRecord match, Secret secret, Receipt.@Nullable Decision decision) {
    OpenRecord payment = records.paymentOf(match);
    Cause.Proof proof = new Cause.Proof(match.hash(), secret);
    int payer = codeOf(payment);
    settle(payment, proof, Seal.NONE, codeOf(match), decision);
    settle(match, proof, Seal.NONE, payer, null);
  }

  private void settle(
      OpenRecord lock,
      Cause.Proof proof,
      Seal above,
      int other,
      Receipt.@Nullable Decision decision) {
    Holder holder = holderOf(lock);
    records.remove(lock);
    bookkeeper.settle(lock, holder, proof, above, other, decision);
    if (lock.isOwn()) {
      Attempt attempt = new Attempt(proof.hash(), new Cutoff(lock.cutoffMillis()));
      tell(
          holder,
          new Message.Settled(tree, attempt, lock.direction(), proof.secret(), Amount.ZERO));
    }
  }

  /** What a root leaves with the other, about the attempt that pays this receiver. */
  public Memo memoOf(OpenRecord payment, OpenRecord receiver) {
    return gate.isRoot()
        ? context.seals().memo(payment.attempt(), receiver.leg(), codeOf(payment), codeOf(receiver))
        : Memo.NONE;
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
    fromBelow(holderOf(expect), new Message.Withdraw(tree, expect.hash()));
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

  private void tell(Holder holder, Message.Down message) {
    switch (holder) {
      case Child child -> child.link.send(message);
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

  public RecordLookahead lookahead(
      HoldingLookahead holdings, RecordLookahead.@Nullable Venue above, int mostKeys) {
    return new RecordLookahead(records, children, holdings, above, mostKeys);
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
