package org.tidewater.ledger.pool;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.wire.ByteReader;

/** The pools that wait for parts, by their ids and by when they end. */
final class PoolTable {
  private final Map<String, WaitingPool> byKey = new TreeMap<>();
  private final NavigableSet<WaitingPool> byEnd =
      new TreeSet<>(
          Comparator.<WaitingPool>comparingLong(pool -> pool.endMillis)
              .thenComparing(WaitingPool::key));
  private int parts;
  private long heapBytes;

  /** Of the books in which these parts came. */
  private long epoch;

  private boolean wasEverUsed;

  boolean isEmpty() {
    return parts == 0;
  }

  boolean wasEverUsed() {
    return wasEverUsed;
  }

  int parts() {
    return parts;
  }

  long heapBytes() {
    return heapBytes;
  }

  long epoch() {
    return epoch;
  }

  @Nullable WaitingPool find(ClientId client, Reference id) {
    return isEmpty() ? null : byKey.get(WaitingPool.keyOf(client, id));
  }

  WaitingPool firstToEnd() {
    return byEnd.first();
  }

  Collection<WaitingPool> all() {
    return byKey.values();
  }

  void noteUse(long inEpoch) {
    wasEverUsed = true;
    epoch = inEpoch;
  }

  void add(WaitingPool pool, Command.Instruct part) {
    if (pool.size() == 0) {
      byKey.put(pool.key(), pool);
      byEnd.add(pool);
    }
    pool.add(part);
    parts++;
    heapBytes += WaitingPool.heapBytesOf(part);
  }

  void remove(WaitingPool pool, Command.Instruct part) {
    pool.remove(part);
    parts--;
    heapBytes -= WaitingPool.heapBytesOf(part);
    if (pool.size() == 0) {
      byKey.remove(pool.key());
      byEnd.remove(pool);
    }
  }

  /** Readers may hold the old pool, so it is replaced. */
  void postpone(WaitingPool pool, long endMillis) {
    List<Command.Instruct> all = pool.parts();
    all.forEach(part -> remove(pool, part));
    WaitingPool later = new WaitingPool(pool.client, pool.id, pool.begunMillis, endMillis);
    all.forEach(part -> add(later, part));
  }

  Section section() {
    return new Section("pools", this::freeze, this::restore);
  }

  private Frozen freeze() {
    record Copy(long begunMillis, long endMillis, List<Command.Instruct> parts) {}
    List<Copy> pools =
        all().stream().map(one -> new Copy(one.begunMillis, one.endMillis, one.parts())).toList();
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeBoolean(wasEverUsed).writeLong(epoch)),
        out ->
            out.writeList(
                pools,
                (pool, _) ->
                    out.writeLong(pool.begunMillis)
                        .writeLong(pool.endMillis)
                        .writeList(pool.parts, CommandCodec::write)));
  }

  private void restore(ByteReader in) {
    wasEverUsed = in.readBoolean();
    epoch = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      long begunMillis = in.readLong();
      long endMillis = in.readLong();
      List<Command.Instruct> all = in.readList(_ -> kept((Command.Instruct) CommandCodec.read(in)));
      Command.Instruct first = all.getFirst();
      Reference id = requireNonNull(Pooling.poolOf(first.order())).id();
      WaitingPool pool = new WaitingPool(first.client(), id, begunMillis, endMillis);
      all.forEach(part -> add(pool, part));
    }
  }

  /** Without the bytes that it was read from, and what only the last part gives its block. */
  static Command.Instruct kept(Command.Instruct part) {
    return new Command.Instruct(part.client(), part.reference(), part.order(), part.secret());
  }
}
