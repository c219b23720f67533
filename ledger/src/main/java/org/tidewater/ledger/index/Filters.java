package org.tidewater.ledger.index;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Shares out the memory in which a ledger's indexes keep their runs' filters. Every look-up asks
 * every run, so the smallest runs save the most reads for their bytes, and go first.
 */
public final class Filters {
  private final LongSupplier mostBytes;
  private final List<Run> runs = new ArrayList<>();
  private long wantedBytes;

  public Filters(LongSupplier mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** The most that they may take now. It is the same at every replica, whatever each has read. */
  public long heapBytes() {
    return wantedBytes == 0 ? 0 : Math.min(wantedBytes, mostBytes.getAsLong());
  }

  void add(Run run) {
    runs.add(run);
    wantedBytes += run.filterBytes();
    share();
  }

  void remove(Run run) {
    runs.remove(run);
    wantedBytes -= run.filterBytes();
    share();
  }

  private void share() {
    runs.sort(Comparator.comparingLong(Run::filterBytes));
    long leftBytes = mostBytes.getAsLong();
    long spareBytes = leftBytes - runs.stream().mapToLong(Run::shortFilterBytes).sum();
    for (Run run : runs) {
      long secondBytes = run.filterBytes() - run.shortFilterBytes();
      spareBytes -= secondBytes;
      run.allow(spareBytes >= 0 ? run.filterBytes() : Math.min(leftBytes, run.shortFilterBytes()));
      leftBytes = Math.max(0, leftBytes - run.shortFilterBytes());
    }
  }
}
