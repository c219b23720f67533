package org.tidewater.ledger.match;

import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Records;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;

/**
 * Timers whose times follow from the records themselves. Nearly every record ends long before its
 * time, so only a lower bound is kept for each group of slots, and a record that ends costs nothing
 * here. They fire by time and then by age, which is the same at every replica.
 */
final class RecordTimers {
  private static final int GROUP_BITS = 5;

  private final Records records;
  private final ToLongFunction<OpenRecord> dueMillis;
  private final Timers bounds = new Timers();

  /** {@code dueMillis} gives {@link Timers#NEVER} for a record that has no such timer. */
  RecordTimers(Records records, ToLongFunction<OpenRecord> dueMillis) {
    this.records = records;
    this.dueMillis = dueMillis;
  }

  /** Call it whenever a record gets such a timer, with the time that it now gives. */
  void start(OpenRecord record, long millis) {
    bounds.lower(record.slot() >>> GROUP_BITS, millis, record.serial());
  }

  /** The first that is due. It stays the first until the caller ends or changes it. */
  @Nullable OpenRecord firstDue(long nowMillis) {
    while (bounds.isDue(nowMillis)) {
      int group = bounds.first();
      OpenRecord first = firstIn(group);
      long millis = first == null ? Timers.NEVER : dueMillis.applyAsLong(first);
      bounds.set(group, millis, first == null ? 0 : first.serial());
      if (millis <= nowMillis && bounds.first() == group) {
        return first;
      }
    }
    return null;
  }

  /** The earlier of this time and the first timer's. */
  long nextMillis(long latestMillis) {
    OpenRecord first = firstDue(latestMillis - 1);
    return first == null ? latestMillis : dueMillis.applyAsLong(first);
  }

  private @Nullable OpenRecord firstIn(int group) {
    Rows<Void> rows = records.rows();
    OpenRecord first = null;
    long firstMillis = Timers.NEVER;
    for (int slot = group << GROUP_BITS; slot >>> GROUP_BITS == group; slot++) {
      if (rows.has(slot)) {
        OpenRecord record = records.at(slot);
        long millis = dueMillis.applyAsLong(record);
        if (millis < firstMillis
            || (millis == firstMillis && first != null && record.serial() < first.serial())) {
          first = record;
          firstMillis = millis;
        }
      }
    }
    return first;
  }
}
