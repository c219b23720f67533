package org.tidewater.ledger.archive;

import java.util.Arrays;
import java.util.function.LongPredicate;

/** A hash table from a key's digest to event numbers, in two arrays. Callers confirm each hit. */
final class EventIndex {
  private final LongPredicate isKept;
  private long[] digests = new long[16];
  private long[] events = new long[16];
  private int size;

  /** Events that are no longer kept are never found, and go when the table is next rebuilt. */
  EventIndex(LongPredicate isKept) {
    this.isKept = isKept;
  }

  void add(long digest, long event) {
    if (size > events.length / 4 * 3) {
      rebuild();
    }
    int slot = home(digest);
    while (events[slot] != 0) {
      slot = following(slot);
    }
    digests[slot] = digest;
    events[slot] = event;
    size++;
  }

  /** An event under this digest that the caller confirms, or 0. */
  long find(long digest, LongPredicate confirmed) {
    for (int slot = home(digest); events[slot] != 0; slot = following(slot)) {
      if (digests[slot] == digest && isKept.test(events[slot]) && confirmed.test(events[slot])) {
        return events[slot];
      }
    }
    return 0;
  }

  private void rebuild() {
    long[] oldDigests = digests;
    long[] oldEvents = events;
    long kept = Arrays.stream(oldEvents).filter(event -> event != 0 && isKept.test(event)).count();
    digests = new long[Math.toIntExact(Long.highestOneBit(Math.max(4, kept)) * 4)];
    events = new long[digests.length];
    size = 0;
    for (int slot = 0; slot < oldEvents.length; slot++) {
      if (oldEvents[slot] != 0 && isKept.test(oldEvents[slot])) {
        add(oldDigests[slot], oldEvents[slot]);
      }
    }
  }

  private int home(long digest) {
    return (int) ((digest * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(events.length - 1L));
  }

  private int following(int slot) {
    return (slot + 1) & (events.length - 1);
  }
}
