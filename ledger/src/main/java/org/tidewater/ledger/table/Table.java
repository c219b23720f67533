package org.tidewater.ledger.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.protocol.value.HashLock;

/**
 * Rows by key, with linear probing. A neighbour can pick hashes that collide, so a row that finds
 * no slot nearby goes into a tree, and no operation costs more than a short scan and a search.
 */
public final class Table<R extends Row> {
  private static final int FIRST_SLOTS = 8;
  private static final int REACH = 32;
  private static final int FREE = 0;

  /** Each row's home slot is in its tag, so probing and moving rows never reads one. */
  private int[] tags = new int[FIRST_SLOTS];

  private @Nullable Row[] rows = new Row[FIRST_SLOTS];
  private final NavigableMap<Row, Row> crowdedOut = new TreeMap<>();
  private int size;

  public int size() {
    return size;
  }

  public @Nullable R find(HashLock hash, long qualifier) {
    int slot = slotOf(hash, qualifier);
    if (slot >= 0) {
      return cast(rows[slot]);
    }
    return crowdedOut.isEmpty() ? null : cast(crowdedOut.get(new Row(hash, qualifier)));
  }

  /** No row here may have its key. */
  public void add(R row) {
    Invariant.check(find(row.hash(), row.qualifier()) == null, "the first record wins");
    if (++size > tags.length / 2) {
      grow();
    }
    place(tag(row.hash(), row.qualifier()), row);
  }

  /** The row must be here. */
  public void remove(R row) {
    int slot = slotOf(row.hash(), row.qualifier());
    Invariant.check(
        row.equals(slot < 0 ? crowdedOut.remove(row) : rows[slot]), "a record ends once");
    size--;
    if (slot >= 0) {
      vacate(slot);
    }
  }

  /**
   * In an order that is the same at every replica: by tag, and then by key. Sorting the tags reads
   * no row, where comparing keys would miss the cache at every step.
   */
  public List<R> sorted() {
    List<R> found = new ArrayList<>(size);
    long[] order = new long[size];
    for (int slot = 0; slot < tags.length; slot++) {
      if (tags[slot] != FREE) {
        list(tags[slot], rows[slot], order, found);
      }
    }
    crowdedOut.values().forEach(row -> list(tag(row.hash(), row.qualifier()), row, order, found));
    Arrays.sort(order);
    List<R> sorted = new ArrayList<>(size);
    int firstOfTag = 0;
    for (int place = 0; place < size; place++) {
      sorted.add(found.get((int) order[place]));
      if (place + 1 == size || order[place + 1] >> Integer.SIZE != order[place] >> Integer.SIZE) {
        if (firstOfTag < place) {
          sorted.subList(firstOfTag, place + 1).sort(null);
        }
        firstOfTag = place + 1;
      }
    }
    return sorted;
  }

  /** Notes the row's tag above its place in the list. */
  private void list(int tag, @Nullable Row row, long[] order, List<R> found) {
    order[found.size()] = (long) tag << Integer.SIZE | found.size();
    found.add(Objects.requireNonNull(cast(row)));
  }

  /** In an order that differs between replicas, so only for results that no order can change. */
  public Stream<R> forSums() {
    return Stream.concat(Arrays.stream(rows), crowdedOut.values().stream())
        .map(this::cast)
        .filter(Objects::nonNull);
  }

  private int slotOf(HashLock hash, long qualifier) {
    int tag = tag(hash, qualifier);
    for (int step = 0; step < REACH; step++) {
      int slot = wrap(tag + step);
      if (tags[slot] == FREE) {
        break;
      }
      if (tags[slot] == tag && Objects.requireNonNull(rows[slot]).hasKey(hash, qualifier)) {
        return slot;
      }
    }
    return -1;
  }

  private void place(int tag, Row row) {
    for (int step = 0; step < REACH; step++) {
      int slot = wrap(tag + step);
      if (tags[slot] == FREE) {
        tags[slot] = tag;
        rows[slot] = row;
        return;
      }
    }
    crowdedOut.put(row, row);
  }

  /** Moves back the rows that probed past this slot, so that no search stops short of them. */
  private void vacate(int slot) {
    int gap = slot;
    for (int next = wrap(gap + 1);
        tags[next] != FREE && wrap(next - gap) < REACH;
        next = wrap(next + 1)) {
      if (wrap(next - tags[next]) >= wrap(next - gap)) {
        tags[gap] = tags[next];
        rows[gap] = rows[next];
        gap = next;
      }
    }
    tags[gap] = FREE;
    rows[gap] = null;
  }

  private void grow() {
    int[] oldTags = tags;
    @Nullable Row[] oldRows = rows;
    tags = new int[2 * oldTags.length];
    rows = new Row[tags.length];
    for (int slot = 0; slot < oldTags.length; slot++) {
      Row row = oldRows[slot];
      if (row != null) {
        place(oldTags[slot], row);
      }
    }
  }

  private int wrap(int slot) {
    return slot & (tags.length - 1);
  }

  private static int tag(HashLock hash, long qualifier) {
    return (hash.hashCode() ^ Long.hashCode(qualifier)) | Integer.MIN_VALUE;
  }

  @SuppressWarnings("unchecked") // Only add puts a row here.
  private @Nullable R cast(@Nullable Row row) {
    return (R) row;
  }
}
