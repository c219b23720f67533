package org.tidewater.ledger.relay;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One tree's open records. A hash has one receiver at a time, from its EXPECT to the end of its
 * lock, so the parent and this ledger's own venue can never both make the same incoming lock.
 */
final class Records {
  private final Map<HashLock, Passed> incoming = new LinkedHashMap<>();
  private final Map<Attempt, Passed> outgoing = new LinkedHashMap<>();
  private final Predicate<Terms> goesToParent;
  private int expects;
  private int withParent;

  /** No open lock has an earlier cut-off. It only saves a search, so it is not stored. */
  private long earliestMillis = Long.MAX_VALUE;

  Records(Predicate<Terms> goesToParent) {
    this.goesToParent = goesToParent;
  }

  /** The EXPECT or the incoming lock under this hash. */
  @Nullable Passed receiver(HashLock hash) {
    return incoming.get(hash);
  }

  @Nullable Passed expect(HashLock hash) {
    Passed record = incoming.get(hash);
    return record != null && record.cutoff == null ? record : null;
  }

  @Nullable Passed lock(Attempt attempt, Direction direction) {
    Passed record =
        direction == Direction.OUT ? outgoing.get(attempt) : incoming.get(attempt.hash());
    return record != null && attempt.cutoff().equals(record.cutoff) ? record : null;
  }

  void add(HashLock hash, Direction direction, Passed record) {
    Passed replaced =
        direction == Direction.IN
            ? incoming.put(hash, record)
            : outgoing.put(attempt(hash, record), record);
    Invariant.check(replaced == null, "the first record wins");
    count(hash, record, 1);
    if (record.cutoff != null) {
      earliestMillis = Math.min(earliestMillis, record.cutoff.epochMillis());
    }
  }

  void remove(HashLock hash, Direction direction, Passed record) {
    Passed removed =
        direction == Direction.IN ? incoming.remove(hash) : outgoing.remove(attempt(hash, record));
    Invariant.check(record.equals(removed), "a record ends once");
    count(hash, record, -1);
  }

  private static Attempt attempt(HashLock hash, Passed lock) {
    return new Attempt(hash, requireNonNull(lock.cutoff));
  }

  private void count(HashLock hash, Passed record, int change) {
    int changeAbove = goesToParent.test(record.terms) ? change : 0;
    withParent += changeAbove;
    expects += record.cutoff == null ? change : 0;
    if (record.holder instanceof Child child) {
      child.withParent += changeAbove;
      if (record.cutoff != null) {
        child.locks += change;
      } else if (change > 0) {
        child.expects.add(hash);
      } else {
        child.expects.remove(hash);
      }
    }
  }

  boolean anyWithParent() {
    return withParent > 0;
  }

  int expectCount() {
    return expects;
  }

  int lockCount() {
    return outgoing.size() + incoming.size() - expects;
  }

  /** Counts the locks that are late. If a cut-off is late, every earlier one must be. */
  int countLate(Predicate<Cutoff> isLate) {
    if (mayBeLate(isLate)) {
      earliestMillis = cutoffs().mapToLong(Cutoff::epochMillis).min().orElse(Long.MAX_VALUE);
    }
    return mayBeLate(isLate) ? (int) cutoffs().filter(isLate).count() : 0;
  }

  private boolean mayBeLate(Predicate<Cutoff> isLate) {
    return earliestMillis != Long.MAX_VALUE && isLate.test(new Cutoff(earliestMillis));
  }

  private Stream<Cutoff> cutoffs() {
    return Stream.concat(outgoing.values().stream(), incoming.values().stream())
        .flatMap(record -> Stream.ofNullable(record.cutoff));
  }

  void write(ByteWriter out) {
    out.writeInt(incoming.size() + outgoing.size());
    incoming.forEach((hash, record) -> write(hash, Direction.IN, record, out));
    outgoing.forEach((attempt, record) -> write(attempt.hash(), Direction.OUT, record, out));
  }

  private static void write(HashLock hash, Direction direction, Passed record, ByteWriter out) {
    switch (record.holder) {
      case Child child -> child.link.neighbour().write(out.writeBoolean(true));
      case Holder.Owner owner -> out.writeBoolean(false).writeLong(owner.number());
    }
    record.terms.write(out);
    out.writeNullable(record.cutoff, Cutoff::write).writeBoolean(record.answered);
    hash.write(out);
    out.writeEnum(direction);
  }

  void restore(ByteReader in, Function<LedgerName, Holder> children, LongFunction<Holder> owners) {
    for (int left = in.readCount(); left > 0; left--) {
      Holder holder =
          in.readBoolean() ? children.apply(LedgerName.read(in)) : owners.apply(in.readLong());
      Passed record = new Passed(holder, Terms.read(in), in.readNullable(Cutoff::read));
      record.answered = in.readBoolean();
      add(HashLock.read(in), Direction.read(in), record);
    }
  }
}
