package org.tidewater.ledger.relay;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.table.Table;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One tree's open records. A hash has one receiver at a time, from its EXPECT to the end of its
 * lock, so the parent and this ledger's own venue can never both make the same incoming lock.
 */
final class Records {
  private final Table<Passed> table = new Table<>();
  private final Predicate<Scope> goesToParent;
  private int expects;
  private int ownExpects;
  private int withParent;
  private final Agenda<Passed> withdrawals = new Agenda<>();

  private final CutoffCounts cutoffs = new CutoffCounts();

  Records(Predicate<Scope> goesToParent) {
    this.goesToParent = goesToParent;
  }

  /** The EXPECT or the incoming lock under this hash. */
  @Nullable Passed receiver(HashLock hash) {
    return table.find(hash, Passed.NO_CUTOFF);
  }

  @Nullable Passed expect(HashLock hash) {
    Passed record = receiver(hash);
    return record != null && !record.isLock() ? record : null;
  }

  @Nullable Passed lock(Attempt attempt, Direction direction) {
    long cutoffMillis = attempt.cutoff().epochMillis();
    Passed record =
        direction == Direction.OUT
            ? table.find(attempt.hash(), cutoffMillis)
            : receiver(attempt.hash());
    return record != null && record.cutoffMillis == cutoffMillis ? record : null;
  }

  void add(Passed record) {
    table.add(record);
    count(record, 1);
  }

  /** Turns an EXPECT into the lock that answers it. */
  void lockIn(Passed expect, Cutoff cutoff) {
    count(expect, -1);
    unqueue(expect);
    expect.cutoffMillis = cutoff.epochMillis();
    expect.answered = false;
    count(expect, 1);
  }

  void markAnswered(Passed record) {
    record.answered = true;
    unqueue(record);
    if (record.isLock()) {
      cutoffs.add(record.cutoffMillis, 0, 1);
    }
  }

  void remove(Passed record) {
    table.remove(record);
    unqueue(record);
    count(record, -1);
  }

  void queueWithdrawal(Passed expect) {
    if (expect.withdrawal == null) {
      expect.withdrawal = new Agenda.Timer<>(expect);
      withdrawals.set(expect.withdrawal, 0);
    }
  }

  private void unqueue(Passed record) {
    if (record.withdrawal != null) {
      withdrawals.set(record.withdrawal, Agenda.NEVER);
      record.withdrawal = null;
    }
  }

  Agenda<Passed> withdrawals() {
    return withdrawals;
  }

  /** Those of this ledger's own instructions that went to the parent. */
  int ownExpects() {
    return ownExpects;
  }

  private void count(Passed record, int change) {
    int changeAbove = goesToParent.test(record.scope()) ? change : 0;
    withParent += changeAbove;
    if (record.isLock()) {
      cutoffs.add(record.cutoffMillis, change, record.answered ? change : 0);
    } else {
      expects += change;
      ownExpects += record.holder instanceof Child ? 0 : changeAbove;
    }
    if (record.holder instanceof Child child) {
      child.withParent += changeAbove;
      if (record.isLock()) {
        child.locks += change;
      } else if (change > 0) {
        child.expects.add(record);
      } else {
        child.expects.remove(record);
      }
    }
  }

  /** In an order that differs between replicas. */
  Stream<Passed> outgoing() {
    return table.forSums().filter(record -> record.direction() == Direction.OUT);
  }

  int withParent() {
    return withParent;
  }

  int expectCount() {
    return expects;
  }

  int lockCount() {
    return table.size() - expects;
  }

  CutoffCounts cutoffs() {
    return cutoffs;
  }

  void write(ByteWriter out) {
    out.writeList(table.sorted(), Records::write);
  }

  private static void write(Passed record, ByteWriter out) {
    switch (record.holder) {
      case Child child -> child.link.neighbour().write(out.writeBoolean(true));
      case Holder.Owner owner -> out.writeBoolean(false).writeLong(owner.number());
    }
    record.hash().write(out);
    record.terms().write(out);
    out.writeNullable(record.cutoff(), Cutoff::write);
    out.writeEnum(record.direction())
        .writeBoolean(record.answered)
        .writeBoolean(record.withdrawal != null);
  }

  void restore(ByteReader in, Function<LedgerName, Holder> children, LongFunction<Holder> owners) {
    for (int left = in.readCount(); left > 0; left--) {
      Holder holder =
          in.readBoolean() ? children.apply(LedgerName.read(in)) : owners.apply(in.readLong());
      HashLock hash = HashLock.read(in);
      Terms terms = Terms.read(in);
      Cutoff cutoff = in.readNullable(Cutoff::read);
      Passed record =
          Direction.read(in) == Direction.IN
              ? Passed.expect(holder, hash, terms)
              : Passed.outgoing(holder, new Attempt(hash, requireNonNull(cutoff)), terms);
      record.cutoffMillis = cutoff == null ? Passed.NO_CUTOFF : cutoff.epochMillis();
      record.answered = in.readBoolean();
      add(record);
      if (!in.isVersionOne() && in.readBoolean()) {
        queueWithdrawal(record);
      }
    }
  }
}
