package org.tidewater.ledger.instruction;

import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Memory;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.protocol.value.Direction;

/** What the open parties count for against the ledger's limits. */
public final class Footprint {
  private final Memory memory;
  private long weight;
  private long heapBytes;

  public Footprint(Memory memory) {
    this.memory = memory;
  }

  public void add(InstructionRow row) {
    count(row, 1);
  }

  public void remove(InstructionRow row) {
    count(row, -1);
  }

  /** Around a change to its legs or its priority. */
  public void recount(InstructionRow row, Runnable change) {
    remove(row);
    change.run();
    add(row);
  }

  private void count(InstructionRow row, long sign) {
    weight += sign * row.weight();
    heapBytes += sign * (heapBytes(row) + claimBytes(row, row.priority()));
  }

  /** Whether there is room for the claim that a priority would let a party make. */
  public boolean hasRoomFor(InstructionRow row, int priority) {
    return claimBytes(row, priority) <= claimBytes(row, row.priority()) || memory.hasRoomForLock();
  }

  public long weight() {
    return weight;
  }

  public long heapBytes() {
    return heapBytes;
  }

  /**
   * Its row, objects, indexes and dues, and a place in a line. A block has objects for each share,
   * and terms so long that the collector may round them up to twice their size. One in parts keeps
   * each, and has that room from its offer.
   */
  private static int heapBytes(InstructionRow row) {
    return 1_400
        + 1_150 * (row.weight() - 1)
        + 3 * row.details().storedBytes()
        + (row.isInParts() || row.division().own() != null ? 2_000 : 0);
  }

  /** What it takes besides to keep its funds from lower priorities. */
  private static int claimBytes(InstructionRow row, int priority) {
    if (priority == 0 || !row.has(Direction.OUT)) {
      return 0;
    }
    ResolvedLeg block = row.details().gives();
    return Allocator.claimBytes(block == null ? 1 : block.shares());
  }
}
