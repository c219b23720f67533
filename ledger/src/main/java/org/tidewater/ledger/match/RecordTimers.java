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

  private static final int MOST_STARTED = 32;

  // The words of a timer that has been started.
  private static final int GROUP = 0;
  private static final int MILLIS = 1;
  private static final int SERIAL = 2;
  private static final int WIDTH = 3;

  private final Records records;
  private final ToLongFunction<OpenRecord> dueMillis;
  private final Timers bounds = new Timers();

  /** Timers that the bounds lack. Each would miss the cache, so many are taken in together. */
  private long[] started = {};

  private int startedWords;

  /** {@code dueMillis} gives {@link Timers#NEVER} for a record that has no such timer. */
  RecordTimers(Records records, ToLongFunction<OpenRecord> dueMillis) {
    this.records = records;
    this.dueMillis = dueMillis;
  }

  /** Call it whenever a record gets such a timer, with the time that it now gives. */
  void start(OpenRecord record, long millis) {
    if (startedWords == started.length) {
      lowerBounds();
      started = started.length == 0 ? new long[MOST_STARTED * WIDTH] : started;
    }
    started[startedWords + GROUP] = Integer.toUnsignedLong(record.slot()) >>> GROUP_BITS;
    started[startedWords + MILLIS] = millis;
    started[startedWords + SERIAL] = record.serial();
    startedWords += WIDTH;
  }

  private void lowerBounds() {
    for (int at = 0; at < startedWords; at += WIDTH) {
      bounds.lower((int) started[at + GROUP], started[at + MILLIS], started[at + SERIAL]);
    }
    startedWords = 0;
  }

  /** The first that is due. It stays the first until the caller ends or changes it. */
  @Nullable OpenRecord firstDue(long nowMillis) {
    lowerBounds();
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
