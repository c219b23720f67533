package org.tidewater.replica.consensus;

import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the entries that follow a copy until its taker has caught up. Otherwise a busy leader would
 * have dropped them by the time that a large copy is installed, and the next copy would fare no
 * better.
 */
final class CopyHolds {
  /** What an entry takes on the heap besides its body. */
  private static final int ENTRY_BYTES = 64;

  private record Hold(long copiedIndex, long mostBytes) {}

  private final RaftLog log;
  private final Map<Integer, Hold> holds = new TreeMap<>();

  CopyHolds(RaftLog log) {
    this.log = log;
  }

  void add(int peer, long copiedIndex, long mostBytes) {
    holds.put(peer, new Hold(copiedIndex, mostBytes));
  }

  /**
   * How far the log may be dropped.
   *
   * @param level a follower that has this entry needs no more than any other
   */
  long droppable(Replication leading, long level) {
    long through = Long.MAX_VALUE;
    for (var each = holds.entrySet().iterator(); each.hasNext(); ) {
      var held = each.next();
      long match = leading.follower(held.getKey()).match;
      long has = Math.max(match, held.getValue().copiedIndex());
      if (match >= Math.max(level, has) || heapBytesAfter(has) > held.getValue().mostBytes()) {
        each.remove();
      } else {
        through = Math.min(through, has);
      }
    }
    return through;
  }

  private long heapBytesAfter(long index) {
    return log.bytesBetween(index, log.lastIndex()) + ENTRY_BYTES * (log.lastIndex() - index);
  }
}
