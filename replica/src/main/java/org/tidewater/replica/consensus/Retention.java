package org.tidewater.replica.consensus;

import org.jspecify.annotations.Nullable;

/**
 * Decides which applied entries stay in memory. A follower that needs one that has gone fetches a
 * copy. Whatever outlives a collection or two is copied by the collector, so while all keep up,
 * next to nothing stays.
 */
final class Retention {
  /** So much stays regardless, so that a quiet ledger needs no copy after a long absence. */
  private static final int SPARE_BYTES = 32 << 10;

  private static final int SPARE_SHARE_OF_ENTRIES = 32;

  private final RaftContext context;
  private final RaftLog log;
  private final CopyHolds copyHolds;
  private long leaderDropped;
  private long keeperHas = Long.MAX_VALUE;

  Retention(RaftContext context, RaftLog log) {
    this.context = context;
    this.log = log;
    this.copyHolds = new CopyHolds(log);
  }

  /** A follower keeps what its leader does, since once elected it must bring up the same peers. */
  void leaderDropped(long through) {
    leaderDropped = through;
  }

  void holdAfter(long index) {
    keeperHas = index;
  }

  void holdFor(int peer, long copiedIndex, long copyBytes) {
    copyHolds.add(peer, copiedIndex, context.retainedBytes() + copyBytes);
  }

  void trim(@Nullable Replication leading, long applied, long nowMillis) {
    long unneeded =
        leading == null ? leaderDropped : Math.min(leading.firstNeeded(nowMillis) - 1, keeperHas);
    long unheld =
        leading == null ? applied : copyHolds.droppable(leading, applied - context.lagEntries());
    long through = log.start().index();
    while (through < Math.min(applied, unheld) && mayGo(through + 1, applied, unneeded)) {
      through++;
    }
    if (through > log.start().index()) {
      log.dropThrough(through);
    }
  }

  private boolean mayGo(long index, long applied, long unneeded) {
    long entries = applied - index + 1;
    long bytes = log.bytesBetween(index - 1, applied);
    return index <= unneeded
        ? bytes > SPARE_BYTES || entries > spareEntries()
        : bytes > context.retainedBytes() || entries > context.retainedEntries();
  }

  private int spareEntries() {
    return Math.max(context.retainedEntries() / SPARE_SHARE_OF_ENTRIES, context.lagEntries());
  }
}
