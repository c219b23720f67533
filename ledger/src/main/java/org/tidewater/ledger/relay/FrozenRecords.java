package org.tidewater.ledger.relay;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Rows;

/** One tree's open records as they were at one moment, for any one thread to read. */
public final class FrozenRecords {
  private final Rows<Void> rows;
  private int @Nullable [] oldestFirst;

  FrozenRecords(Rows<Void> rows) {
    this.rows = rows;
  }

  private OpenRecord at(int slot) {
    return new OpenRecord(rows, slot);
  }

  public List<OpenRecord> oldestFirst(Predicate<OpenRecord> wanted) {
    if (oldestFirst == null) {
      oldestFirst = rows.sortedBy(slot -> at(slot).serial());
    }
    return Arrays.stream(oldestFirst)
        .boxed()
        .<OpenRecord>mapMulti(this::give)
        .filter(wanted)
        .toList();
  }

  /** In an order that differs between replicas. */
  public Stream<OpenRecord> all() {
    return rows.slots().boxed().mapMulti(this::give);
  }

  /** A match's payment follows its receiver. */
  private void give(int slot, Consumer<OpenRecord> taker) {
    OpenRecord record = at(slot);
    taker.accept(record);
    if (record.isMatched()) {
      taker.accept(record.payment());
    }
  }
}
