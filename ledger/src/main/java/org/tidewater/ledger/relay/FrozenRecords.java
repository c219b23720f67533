package org.tidewater.ledger.relay;

import java.util.Arrays;
import java.util.List;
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

  public OpenRecord at(int slot) {
    return new OpenRecord(rows, slot);
  }

  public List<OpenRecord> oldestFirst(Predicate<OpenRecord> wanted) {
    if (oldestFirst == null) {
      oldestFirst = rows.sortedBy(slot -> at(slot).serial());
    }
    return Arrays.stream(oldestFirst).mapToObj(this::at).filter(wanted).toList();
  }

  /** In an order that differs between replicas. */
  public Stream<OpenRecord> all() {
    return rows.slots().mapToObj(this::at);
  }
}
