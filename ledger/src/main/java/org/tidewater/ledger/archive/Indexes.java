package org.tidewater.ledger.archive;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Foresight;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.index.Filters;
import org.tidewater.ledger.index.PageIndex;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The indexes of the archive's tapes, which share one cache of filters. */
final class Indexes {
  /** The part of the memory limit that the indexes' filters may take. */
  private static final int FILTERS_SHARE = 16;

  private static final long FILTERS_BYTES_WITH_NO_LIMIT = 64 << 20;

  /** Smaller pages get hardly any, so that reading filters from the disk can be made common. */
  private static final int SMALL_PAGE_BYTES = 512;

  private final Context context;
  private final Shelf shelf;
  private final Keys keys;
  private final Filters filters = new Filters(this::mostFilterBytes);
  private final List<PageIndex> all = new ArrayList<>();
  private @Nullable Screens screens;

  Indexes(Context context, Shelf shelf, Keys keys) {
    this.context = context;
    this.shelf = shelf;
    this.keys = keys;
  }

  PageIndex add(Series tape) {
    all.add(new PageIndex(tape, shelf, context.limits().pageBytes(), filters, keys::secret));
    return all.getLast();
  }

  private long mostFilterBytes() {
    Limits limits = context.limits();
    if (limits.pageBytes() < SMALL_PAGE_BYTES) {
      return 2L * limits.pageBytes();
    }
    return limits.memoryMib() == Limits.NO_MEMORY_LIMIT
        ? FILTERS_BYTES_WITH_NO_LIMIT
        : limits.memoryBytes() / FILTERS_SHARE;
  }

  /** False for nearly every key that is new. */
  boolean mayHold(long digest) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).mayHold(digest)) {
        return true;
      }
    }
    return false;
  }

  Screens screens() {
    if (screens == null || !isCurrent(screens)) {
      screens = new Screens(keys.copy(), all.stream().map(PageIndex::screen).toList());
    }
    return screens;
  }

  private boolean isCurrent(Screens taken) {
    for (int i = 0; i < all.size(); i++) {
      if (!all.get(i).screen().equals(taken.each.get(i))) {
        return false;
      }
    }
    return taken.keys.secret() == keys.secret();
  }

  void expect(Foresight ahead) {
    if (ahead.lackedBy() instanceof Screens taken && isCurrent(taken)) {
      for (PageIndex index : all) {
        index.noteScreened(ahead.referenceKey(), ahead.hashKey());
      }
    }
  }

  long touchNewest(Digests digests) {
    long sum = 0;
    for (PageIndex index : all) {
      sum += index.touchToAdd(digests);
    }
    return sum;
  }

  long touchToFind(Digests digests) {
    long sum = 0;
    for (PageIndex index : all) {
      sum += index.touchToFind(digests);
    }
    return sum;
  }

  long heapBytes() {
    long bytes = filters.heapBytes();
    for (PageIndex index : all) {
      bytes += index.heapBytes();
    }
    return bytes;
  }

  List<Extent> extents() {
    return all.stream().flatMap(index -> index.extents().stream()).toList();
  }

  void write(ByteWriter out) {
    all.forEach(index -> index.write(out));
  }

  void restore(ByteReader in) {
    all.forEach(index -> index.restore(in));
  }
}
