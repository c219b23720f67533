package org.tidewater.ledger.relay;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;

/**
 * One tree's open records. A hash has one receiver at a time, from its EXPECT to the end of its
 * lock, so the parent and this ledger's own venue can never both make the same incoming lock.
 */
public final class Records {
  /** In a receiver's key, where an outgoing lock's has its cut-off. */
  static final long RECEIVER = -1;

  private final Rows<Void> rows = new Rows<>(OpenRecord.WIDTH);
  private final Index index = new Index();
  private final Timers withdrawals = new Timers();
  private final CutoffCounts cutoffs = new CutoffCounts();
  private final Salt salt;
  private final Gate gate;
  private final Children children;
  private long lastSerial;
  private final CheckedNumber expects = new CheckedNumber();
  private final CheckedNumber locks = new CheckedNumber();
  private final CheckedNumber matches = new CheckedNumber();
  private int ownExpects;
  private int withParent;

  Records(Salt salt, Gate gate, Children children) {
    this.salt = salt;
    this.gate = gate;
    this.children = children;
  }

  public OpenRecord at(int slot) {
    return new OpenRecord(rows, slot);
  }

  /** The EXPECT or the incoming lock under this hash. */
  public @Nullable OpenRecord receiver(HashLock hash) {
    return findRow(hash, RECEIVER, digestOf(hash));
  }

  /**
   * At a root, the lock under this new record's hash that is {@link OpenRecord.AtVenue#WAITING}.
   */
  public @Nullable OpenRecord waitingBeside(OpenRecord other) {
    HashLock hash = other.hash();
    long digest = other.isPayment() ? other.digest() : ofPayers(other.digest());
    for (int place = index.first(digest); place != Index.END; place = index.next(digest, place)) {
      OpenRecord record = at(index.slot(place));
      if (record.atVenue() == OpenRecord.AtVenue.WAITING && record.hasHash(hash)) {
        return record;
      }
    }
    return null;
  }

  public @Nullable OpenRecord lock(Attempt attempt, Direction direction) {
    return lock(attempt.hash(), attempt.cutoff().epochMillis(), direction);
  }

  /** The record that a message has made, or that it answers or ends. */
  public @Nullable OpenRecord namedBy(MessageView message) {
    OpenRecord record = find(message.hash(), qualifierOf(message));
    if (record == null || record.isLock() != message.type().isOfALock()) {
      return null;
    }
    return !record.isLock() || record.cutoffMillis() == message.cutoffMillis() ? record : null;
  }

  static long qualifierOf(MessageView message) {
    return message.direction() == Direction.OUT ? message.cutoffMillis() : RECEIVER;
  }

  /** The receiver under the hash of a lock that the venue has been given. */
  public @Nullable OpenRecord receiverOf(OpenRecord lock) {
    return lock.isLoose() ? lock.receiver : receiver(lock.hash());
  }

  /** The venue has matched them. The payment gives up its row, if it has one. */
  public void match(OpenRecord receiver, OpenRecord payment) {
    receiver.match(payment);
    matches.add(1);
    removeRow(payment);
  }

  /** The same lock with a row, so that it can outlast this command, or its match. */
  public OpenRecord kept(OpenRecord lock) {
    if (!lock.isLoose()) {
      return lock;
    }
    long digest = digestOf(lock.hash(), lock.cutoffMillis());
    OpenRecord record = new OpenRecord(rows, lock, digest);
    index.add(digest, record.slot());
    return record;
  }

  private @Nullable OpenRecord lock(HashLock hash, long cutoffMillis, Direction direction) {
    OpenRecord record = find(hash, direction == Direction.OUT ? cutoffMillis : RECEIVER);
    return record != null && record.isLock() && record.cutoffMillis() == cutoffMillis
        ? record
        : null;
  }

  private @Nullable OpenRecord find(HashLock hash, long qualifier) {
    return find(hash, qualifier, digestOf(hash, qualifier));
  }

  private @Nullable OpenRecord find(HashLock hash, long qualifier, long digest) {
    OpenRecord record = findRow(hash, qualifier, digest);
    if (record != null || qualifier == RECEIVER || !matches.isSet()) {
      return record;
    }
    OpenRecord receiver = receiver(hash);
    return isPaidUnder(receiver, qualifier) ? requireNonNull(receiver).payment() : null;
  }

  private static boolean isPaidUnder(@Nullable OpenRecord receiver, long cutoffMillis) {
    return receiver != null && receiver.isMatched() && receiver.cutoffMillis() == cutoffMillis;
  }

  private @Nullable OpenRecord findRow(HashLock hash, long qualifier, long digest) {
    for (int place = index.first(digest); place != Index.END; place = index.next(digest, place)) {
      OpenRecord record = at(index.slot(place));
      if (record.hasHash(hash) && qualifierOf(record) == qualifier) {
        return record;
      }
    }
    return null;
  }

  /** Of a receiver. */
  public long digestOf(HashLock hash) {
    return salt.of(hash, RECEIVER);
  }

  /**
   * A root keeps at most two outgoing locks under a hash, so its index can have them beside their
   * receiver, in one line of the cache.
   */
  public static long ofPayers(long receiversDigest) {
    return receiversDigest ^ (1L << Integer.SIZE);
  }

  long digestOf(HashLock hash, long qualifier) {
    return qualifier != RECEIVER && gate.isRoot()
        ? ofPayers(digestOf(hash))
        : salt.of(hash, qualifier);
  }

  public Index index() {
    return index;
  }

  public Rows<Void> rows() {
    return rows;
  }

  private static long qualifierOf(OpenRecord record) {
    return record.isPayment() ? record.cutoffMillis() : RECEIVER;
  }

  /** Rule 6: null if an EXPECT's hash has a receiver, or a LOCK's attempt a payer. */
  @Nullable OpenRecord addIfFirst(Holder holder, MessageView message) {
    long qualifier = qualifierOf(message);
    long digest = digestOf(message.hash(), qualifier);
    if (find(message.hash(), qualifier, digest) != null) {
      return null;
    }
    OpenRecord record = new OpenRecord(rows, ++lastSerial, holder, message, digest);
    index.add(digest, record.slot());
    if (record.isLock()) {
      cutoffs.add(record.cutoffMillis(), 1, 0);
      count(record, 0, 1);
    } else {
      count(record, 1, 0);
    }
    return record;
  }

  /**
   * The same for a LOCK that the venue takes at once. Most are matched at once too, so it is loose,
   * and must be matched, {@link #kept} or removed.
   */
  @Nullable OpenRecord addLooseIfFirst(Holder holder, MessageView lock) {
    long cutoffMillis = lock.cutoffMillis();
    long receiversDigest = digestOf(lock.hash());
    long digest = gate.isRoot() ? ofPayers(receiversDigest) : digestOf(lock.hash(), cutoffMillis);
    OpenRecord receiver = findRow(lock.hash(), RECEIVER, receiversDigest);
    if (isPaidUnder(receiver, cutoffMillis) || findRow(lock.hash(), cutoffMillis, digest) != null) {
      return null;
    }
    OpenRecord record = new OpenRecord(++lastSerial, holder, lock, digest);
    record.receiver = receiver;
    cutoffs.add(cutoffMillis, 1, 0);
    count(record, 0, 1);
    return record;
  }

  /** Turns an EXPECT into the lock that answers it. */
  void lockIn(OpenRecord expect, long cutoffMillis) {
    unqueue(expect);
    expect.lockIn(cutoffMillis);
    cutoffs.add(cutoffMillis, 1, 0);
    count(expect, -1, 1);
  }

  void markAnswered(OpenRecord record) {
    if (record.isLock() && !record.isAnswered()) {
      cutoffs.add(record.cutoffMillis(), 0, 1);
    }
    record.setAnswered(true);
    unqueue(record);
  }

  void remove(OpenRecord record) {
    unqueue(record);
    if (record.isLock()) {
      cutoffs.add(record.cutoffMillis(), -1, record.isAnswered() ? -1 : 0);
      count(record, 0, -1);
    } else {
      count(record, -1, 0);
    }
    if (record.isMatched()) {
      matches.add(-1);
    }
    removeRow(record);
  }

  private void removeRow(OpenRecord record) {
    if (!record.isLoose()) {
      index.remove(record.digest(), record.slot());
      rows.remove(record.slot());
    }
  }

  /** Queues all of a child's EXPECTs that are not withdrawn yet. */
  void queueWithdrawals(Child child) {
    int left = child.expects;
    for (int slot = rows.next(0); left > 0; slot = rows.next(slot + 1)) {
      OpenRecord record = at(slot);
      if (!record.isLock() && record.isHeldBy(child)) {
        left--;
        queueWithdrawal(record);
      }
    }
  }

  private void queueWithdrawal(OpenRecord expect) {
    if (!expect.isAnswered()) {
      expect.setWithdrawing(true);
      withdrawals.set(expect.slot(), 0, expect.serial());
    }
  }

  private void unqueue(OpenRecord record) {
    if (record.isWithdrawing()) {
      record.setWithdrawing(false);
      withdrawals.clear(record.slot());
    }
  }

  Timers withdrawals() {
    return withdrawals;
  }

  private void count(OpenRecord record, int moreExpects, int moreLocks) {
    int above = gate.goesToParent(record) ? 1 : 0;
    withParent += above * (moreExpects + moreLocks);
    if (moreExpects != 0) {
      expects.add(moreExpects);
    }
    if (moreLocks != 0) {
      locks.add(moreLocks);
    }
    if (record.isOwn()) {
      ownExpects += above * moreExpects;
    } else {
      Child child = children.at(record.holderSlot());
      child.withParent += above * (moreExpects + moreLocks);
      child.expects += moreExpects;
      child.locks += moreLocks;
    }
  }

  int withParent() {
    return withParent;
  }

  int expectCount() {
    return expects.asInt();
  }

  /** Those of this ledger's own instructions that went to the parent. */
  int ownExpects() {
    return ownExpects;
  }

  int lockCount() {
    return locks.asInt();
  }

  CutoffCounts cutoffs() {
    return cutoffs;
  }

  public FrozenRecords freeze() {
    return new FrozenRecords(rows.freeze());
  }

  /** {@code numbers} gives the number of the instruction in a slot, as it was at the freeze. */
  Frozen stored(FrozenRecords frozen, IntToLongFunction numbers) {
    IntFunction<LedgerName> names = children.names();
    return out ->
        out.writeList(
            frozen.oldestFirst(_ -> true),
            (record, _) -> {
              if (record.isOwn()) {
                out.writeBoolean(false).writeLong(numbers.applyAsLong(record.holderSlot()));
              } else {
                names.apply(record.holderSlot()).write(out.writeBoolean(true));
              }
              record.hash().write(out);
              record.terms().write(out);
              out.writeNullable(
                  record.isLock() ? new Cutoff(record.cutoffMillis()) : null, Cutoff::write);
              out.writeEnum(record.direction()).writeBoolean(record.isAnswered());
              out.writeBoolean(record.isWithdrawing()).writeBoolean(record.isDeclined());
            });
  }

  void restore(ByteReader in, Function<LedgerName, Holder> children, LongFunction<Holder> owners) {
    for (int left = in.readCount(); left > 0; left--) {
      Holder holder =
          in.readBoolean() ? children.apply(LedgerName.read(in)) : owners.apply(in.readLong());
      HashLock hash = HashLock.read(in);
      Terms terms = Terms.read(in);
      Cutoff cutoff = in.readNullable(Cutoff::read);
      Message.Up made =
          Direction.read(in) == Direction.IN
              ? new Message.Expect(hash, terms)
              : new Message.Lock(new Attempt(hash, requireNonNull(cutoff)), terms);
      OpenRecord record =
          requireNonNull(addIfFirst(holder, MessageView.of(made)), "a record is stored twice");
      if (cutoff != null && !record.isLock()) {
        lockIn(record, cutoff.epochMillis());
      }
      if (in.readBoolean()) {
        markAnswered(record);
      }
      if (in.readBoolean()) {
        queueWithdrawal(record);
      }
      record.setDeclined(in.readBoolean());
    }
  }

  /** The vias and seals of the records, in their order. */
  Frozen storedMarks() {
    FrozenRecords frozen = freeze();
    return out ->
        frozen
            .oldestFirst(_ -> true)
            .forEach(record -> {
              record.via().write(out);
              record.seal().write(out);
            });
  }

  /** Before the venue, while every record has a row. */
  void restoreMarks(ByteReader in) {
    for (int slot : rows.sortedBy(each -> at(each).serial())) {
      at(slot).setVia(Via.read(in));
      at(slot).setSeal(Seal.read(in));
    }
  }
}
