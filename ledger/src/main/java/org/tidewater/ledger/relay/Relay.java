package org.tidewater.ledger.relay;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Stake;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Trickle;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Exposure;
import org.tidewater.ledger.view.Health;
import org.tidewater.ledger.view.RecentPeak;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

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
  private final Map<LedgerName, Child> children = new LinkedHashMap<>();
  private final Consumer<Message.Up> venue;
  private final Gate gate;
  private final Records records;
  private final Allowances allowances;
  private final Trickle withdrawing = new Trickle();
  private final RecentPeak claimLateness = new RecentPeak();
  private long settled;
  private long refunded;

  public Relay(
      Context context,
      Tree tree,
      Branch branch,
      Links links,
      Book book,
      Consumer<Message.Up> venue) {
    this.context = context;
    this.tree = tree;
    this.book = book;
    this.depth = branch.depth();
    this.parent = branch.parent() == null ? null : links.get(branch.parent());
    this.venue = venue;
    this.gate = new Gate(context, parent, depth);
    this.records = new Records(gate::goesToParent);
    this.allowances = new Allowances(context, tree, depth, children.values(), records);
    branch.children().forEach(child -> addChild(links.get(child)));
  }

  public void addChild(Link link) {
    children.put(link.neighbour(), new Child(link, book.omnibusOf(link.neighbour())));
  }

  public void fromChild(LedgerName sender, Message.Up message) {
    Child child = children.get(sender);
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
      case Message.Claim claim when claim.secret().opens(claim.attempt().hash()) ->
          // The outbox is part of this log entry, so the secret and the duty to pass it on are
          // saved together.
          answer(holder, records.lock(claim.attempt(), Direction.IN), claim);
      case Message.Claim _ -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  private void expect(Holder holder, Message.Expect expect) {
    Passed first = records.receiver(expect.hash());
    if (first != null
        || !gate.admitsExpect(holder, expect.terms())
        || (holder instanceof Child child && !allowances.admits(child))) {
      refuse(holder, first, new Message.Gone(tree, expect.hash()));
      return;
    }
    Passed record = Passed.expect(holder, expect.hash(), expect.terms());
    records.add(record);
    allowances.changed(holder);
    passUp(record, new Message.Expect(expect.hash(), termsAbove(expect.terms())));
  }

  private void lock(Holder holder, Message.Lock lock) {
    Passed first = records.lock(lock.attempt(), Direction.OUT);
    Passed record = Passed.outgoing(holder, lock.attempt(), lock.terms());
    Stake stake = record.stake();
    if (first != null
        || !gate.admitsLock(holder, lock.attempt(), lock.terms())
        || !stake.isFunded()) {
      refuse(holder, first, new Message.Refunded(tree, lock.attempt(), Direction.OUT));
      return;
    }
    book.lock(stake);
    records.add(record);
    stopIfFull(holder);
    passUp(record, new Message.Lock(lock.attempt(), termsAbove(lock.terms())));
  }

  /** A refusal to the holder of the first record would read as the end of that record. */
  private void refuse(Holder holder, @Nullable Passed first, Message.Down refusal) {
    if (first != null && first.holder.equals(holder)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    } else {
      tell(holder, refusal);
    }
  }

  /** Rule 6: only the record's holder counts. One that crossed the record's end finds nothing. */
  private void answer(Holder holder, @Nullable Passed record, Message.Up message) {
    if (record != null && record.holder.equals(holder) && !record.answered) {
      records.markAnswered(record);
      if (message instanceof Message.Claim) {
        claimLateness.note(context.nowMillis() - record.cutoffMillis, context.nowMillis());
      }
      passUp(record, message);
    }
  }

  public void fromParent(LedgerName sender, Message.Allowance allowance) {
    if (parent == null || !parent.neighbour().equals(sender)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    } else {
      allowances.heard(allowance);
    }
  }

  public void fromParent(LedgerName sender, Message.Down message) {
    Passed record = recordOf(message);
    if (parent == null
        || !parent.neighbour().equals(sender)
        || record == null
        || !gate.goesToParent(record.scope())
        || !isSound(message, record)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      return;
    }
    fromAbove(message, record);
    if (message instanceof Message.Settled posting
        && posting.balance().units() != book.total(record.leg().asset())) {
      context.raise(Alarm.OMNIBUS_MISMATCH);
    }
  }

  /** Takes the word of this ledger's own venue, whose SETTLED has no balance to compare. */
  public void fromVenue(Message.Down message) {
    fromAbove(message, requireNonNull(recordOf(message), "the venue answered no record"));
  }

  private @Nullable Passed recordOf(Message.Down message) {
    return switch (message) {
      case Message.Ready ready -> records.expect(ready.attempt().hash());
      case Message.Locked locked -> records.expect(locked.attempt().hash());
      case Message.Gone gone -> records.expect(gone.hash());
      case Message.Settled posting -> records.lock(posting.attempt(), posting.direction());
      case Message.Refunded refund -> records.lock(refund.attempt(), refund.direction());
    };
  }

  private boolean isSound(Message.Down message, Passed record) {
    return switch (message) {
      case Message.Ready _ -> record.kind == Kind.TRADE;

      case Message.Settled posting ->
          posting.secret().opens(posting.attempt().hash())
              && (posting.direction() == Direction.OUT || book.hasRoomFor(record.leg()));
      case Message.Locked _, Message.Gone _, Message.Refunded _ -> true;
    };
  }

  private void fromAbove(Message.Down message, Passed record) {
    switch (message) {
      case Message.Ready _ when record.withdrawal != null -> withdraw(record);
      case Message.Ready ready -> tell(record.holder, ready);
      case Message.Gone gone -> {
        records.remove(record);
        tell(record.holder, gone);
        allowances.changed(record.holder);
      }
      case Message.Locked locked -> {
        records.lockIn(record, locked.attempt().cutoff());
        stopIfFull(record.holder);
        tell(record.holder, locked);
        allowances.changed(record.holder);
      }
      case Message.Settled posting -> settle(posting, record);
      case Message.Refunded refund -> {
        records.remove(record);
        refunded++;
        tell(record.holder, refund);
        if (refund.direction() == Direction.OUT) {
          noteReturn(record);
          book.release(record.stake());
        }
      }
    }
  }

  private void settle(Message.Settled posting, Passed record) {
    records.remove(record);
    settled++;
    if (posting.direction() == Direction.OUT) {
      book.debitLocked(record.stake(), cause(posting, record));
    } else {
      noteCredit(record);
      book.credit(record.stake(), cause(posting, record));
    }
    if (record.holder instanceof Child child) {
      Asset asset = record.leg().asset();
      Amount balance = new Amount(child.omnibus.balance(asset));
      child.tell(
          new Message.Settled(
              tree, posting.attempt(), posting.direction(), posting.secret(), balance));
      child.omnibus.markPosted(asset, child.link.sent());
    } else {
      tell(record.holder, posting);
    }
  }

  private void noteCredit(Passed record) {
    if (parent == null || gate.goesToParent(record.scope())) {
      Leg leg = record.leg();
      boolean own = record.holder instanceof Holder.Owner;
      context.inflow().credited(leg, own, book.total(leg.asset()), context.nowMillis());
    } else {
      noteReturn(record);
    }
  }

  private void noteReturn(Passed record) {
    if (record.holder instanceof Holder.Owner) {
      context.inflow().returned(record.leg().asset());
    }
  }

  private Cause cause(Message.Settled posting, Passed record) {
    return new Cause(
        record.kind == Kind.TRADE ? Cause.Kind.TRADE : Cause.Kind.TRANSFER,
        record.holder instanceof Holder.Owner owner ? owner.origin() : null,
        new Cause.Proof(posting.attempt().hash(), posting.secret()),
        gate.goesToParent(record.scope()) ? context.messagePosition() : 0,
        record.holder instanceof Child child ? child.link.sent() + 1 : 0);
  }

  private void stopIfFull(Holder holder) {
    if (holder instanceof Child child && gate.hasJustFilled(child)) {
      withdrawAll(child.link.neighbour());
    }
  }

  /** Stops attempts into a child's branch. It sends its EXPECTs again when it can take them. */
  public void withdrawAll(LedgerName neighbour) {
    Child child = children.get(neighbour);
    if (child != null) {
      child.expects.unanswered().forEach(records::queueWithdrawal);
      runTimers();
    }
  }

  private void withdraw(Passed expect) {
    answer(expect.holder, expect, new Message.Withdraw(tree, expect.hash()));
  }

  public void runTimers() {
    records.withdrawals().fire(context.nowMillis(), withdrawing, this::withdraw);
  }

  public long nextTimerMillis() {
    return withdrawing.nextMillis(records.withdrawals().nextMillis());
  }

  /** Whether the parent has room for an EXPECT of one of this ledger's own instructions. */
  public boolean hasRoomToExpect() {
    return allowances.hasRoomForOwn();
  }

  /** A child's open EXPECTs and locks. */
  public int recordsOf(LedgerName neighbour) {
    Child child = children.get(neighbour);
    return child == null ? 0 : child.expects.size() + child.locks;
  }

  private Terms termsAbove(Terms terms) {
    return gate.goesToParent(terms.scope()) ? terms.atParent() : terms;
  }

  private void passUp(Passed record, Message.Up message) {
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

  /** The child that sent this open EXPECT, or this ledger if the EXPECT is its own. */
  public LedgerName senderOf(HashLock hash) {
    return requireNonNull(records.expect(hash), "no such EXPECT").holder instanceof Child child
        ? child.link.neighbour()
        : context.config().name();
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
    Child child = asker == null ? null : children.get(asker);
    return (child == null ? records.withParent() : child.withParent) > 0;
  }

  /** The open EXPECTs and locks that the parent knows of. */
  public int recordsWithParent() {
    return records.withParent();
  }

  /** Is shown a lock on accounts here. */
  public interface PaymentVisitor {
    void visit(Attempt attempt, Holder payer, Stake stake);
  }

  /** In an order that differs between replicas. */
  public void forEachPayment(PaymentVisitor visitor) {
    records
        .outgoing()
        .forEach(record ->
            visitor.visit(
                new Attempt(record.hash(), requireNonNull(record.cutoff())),
                record.holder,
                record.stake()));
  }

  public long rungMillis(Cutoff cutoff) {
    return context.ladder().rungMillis(cutoff, depth);
  }

  /** Counts of this relay's records, for {@link Health}. */
  public record Tally(int expects, int locks, int overdue, long settled, long refunded) {}

  public Tally tally(long wallMillis) {
    int overdue = records.cutoffs().locksBefore(wallMillis - rungMillis(new Cutoff(0)));
    return new Tally(records.expectCount(), records.lockCount(), overdue, settled, refunded);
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

  public void write(ByteWriter out) {
    records.write(out.writeLong(settled).writeLong(refunded));
    allowances.write(out);
    withdrawing.write(out);
  }

  public void restore(ByteReader in, LongFunction<Holder> owners) {
    settled = in.readLong();
    refunded = in.readLong();
    records.restore(in, name -> requireNonNull(children.get(name), "not a child"), owners);
    allowances.restore(in);
    withdrawing.restore(in);
  }
}
