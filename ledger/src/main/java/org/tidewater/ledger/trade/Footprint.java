package org.tidewater.ledger.trade;

import org.tidewater.ledger.context.Memory;

/** What the open parties count for against the ledger's limits. */
final class Footprint {
  private final Memory memory;
  private long weight;
  private long heapBytes;

  Footprint(Memory memory) {
    this.memory = memory;
  }

  void add(PartyRow row) {
    count(row, 1);
  }

  void remove(PartyRow row) {
    count(row, -1);
  }

  /** Around a change to its legs or its priority. */
  void recount(PartyRow row, Runnable change) {
    remove(row);
    change.run();
    add(row);
  }

  private void count(PartyRow row, long sign) {
    weight += sign * row.weight();
    heapBytes += sign * (row.heapBytes() + row.claimBytes(row.priority()));
  }

  /** Whether there is room for the claim that a priority would let a party make. */
  boolean hasRoomFor(PartyRow row, int priority) {
    return row.claimBytes(priority) <= row.claimBytes(row.priority()) || memory.hasRoomForLock();
  }

  long weight() {
    return weight;
  }

  long heapBytes() {
    return heapBytes;
  }
}
