package org.tidewater.ledger.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Rule 10: the attempts whose cut-off has not passed. A root holds ten seconds of trades here, in a
 * set for each second of cut-offs, so only the newest few are ever searched and old ones go whole.
 */
final class UsedAttempts {
  private static final long SECOND_MILLIS = 1_000;
  private static final int RECENT = 4;

  /** A row, and its place in an index that may have just doubled. */
  private static final int ATTEMPT_BYTES = 72;

  /** A set's first page of rows. */
  private static final int SET_BYTES = 3_000;

  private static final class Member extends Row {
    static final RowLayout LAYOUT = new RowLayout();
    static final RowLayout.Wide HASH = LAYOUT.wide();
    static final RowLayout.Field CUTOFF = LAYOUT.word();
    static final int WIDTH = LAYOUT.words();

    Member(Rows<Void> rows, int slot) {
      super(rows, slot, WIDTH);
    }

    Member(Rows<Void> rows, HashLock hash, long cutoffMillis) {
      super(rows, WIDTH, Unfilled.ROW);
      fill(HASH, hash);
      fill(CUTOFF, cutoffMillis);
      filled(WIDTH);
    }

    Attempt attempt() {
      return new Attempt(getHash(HASH), new Cutoff(get(CUTOFF)));
    }

    boolean is(HashLock hash, long cutoffMillis) {
      return holds(HASH, hash) && get(CUTOFF) == cutoffMillis;
    }
  }

  /** None is ever removed, so the rows are in the same order on every replica. */
  private record Second(long endMillis, Rows<Void> rows, Index index) {}

  /** By the whole second at which all of its cut-offs have passed. */
  private final NavigableMap<Long, Second> seconds = new TreeMap<>();

  private final Salt salt;
  private long earliestMillis = Long.MAX_VALUE;
  private long size;

  /** Sets that were lately wanted, by their seconds' lowest bits. Look-ups go to and fro. */
  private final @Nullable Second[] recent = new Second[RECENT];

  UsedAttempts(Salt salt) {
    this.salt = salt;
  }

  /** True the first time only. */
  boolean add(Attempt attempt) {
    return add(attempt.hash(), attempt.cutoff().epochMillis());
  }

  boolean add(HashLock hash, long cutoffMillis) {
    Second second = at(endOf(cutoffMillis));
    Index index = second.index();
    long digest = digestOf(hash, cutoffMillis);
    for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
      if (new Member(second.rows(), index.slot(at)).is(hash, cutoffMillis)) {
        return false;
      }
    }
    index.add(digest, new Member(second.rows(), hash, cutoffMillis).slot());
    size++;
    return true;
  }

  Stream<Attempt> all() {
    return seconds.values().stream()
        .map(Second::rows)
        .flatMap(rows -> rows.slots().mapToObj(slot -> new Member(rows, slot).attempt()));
  }

  long digestOf(HashLock hash, long cutoffMillis) {
    return salt.of(hash, cutoffMillis);
  }

  @Nullable Index indexOf(long cutoffMillis) {
    Second second = find(endOf(cutoffMillis));
    return second == null ? null : second.index();
  }

  private static long endOf(long cutoffMillis) {
    return Math.ceilDiv(cutoffMillis, SECOND_MILLIS) * SECOND_MILLIS;
  }

  private @Nullable Second find(long endMillis) {
    int place = (int) (endMillis / SECOND_MILLIS) & (RECENT - 1);
    Second second = recent[place];
    if (second == null || second.endMillis() != endMillis) {
      second = seconds.get(endMillis);
      recent[place] = second;
    }
    return second;
  }

  private Second at(long endMillis) {
    Second second = find(endMillis);
    if (second == null) {
      second = new Second(endMillis, new Rows<>(Member.WIDTH), new Index(expected(endMillis)));
      seconds.put(endMillis, second);
      earliestMillis = Math.min(earliestMillis, endMillis);
    }
    return second;
  }

  /** Growing an index at each step from nothing would cost as much as filling it. */
  private int expected(long endMillis) {
    Second before = seconds.get(endMillis - SECOND_MILLIS);
    return before == null ? 0 : before.rows().size();
  }

  void forgetUpTo(long decidingMillis) {
    while (earliestMillis <= decidingMillis) {
      size -= seconds.pollFirstEntry().getValue().rows().size();
      Arrays.fill(recent, null);
      earliestMillis = seconds.isEmpty() ? Long.MAX_VALUE : seconds.firstKey();
    }
  }

  long heapBytes() {
    return ATTEMPT_BYTES * size + (long) SET_BYTES * seconds.size();
  }

  Frozen freeze() {
    List<Frozen> parts = new ArrayList<>();
    int count = Math.toIntExact(size);
    parts.add(out -> out.writeInt(count));
    for (Second second : seconds.values()) {
      Rows<Void> rows = second.rows().freeze();
      parts.add(out -> rows.slots().forEach(slot -> new Member(rows, slot).attempt().write(out)));
    }
    return Frozen.inOrder(parts.toArray(Frozen[]::new));
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      add(Attempt.read(in));
    }
  }
}
