package org.tidewater.replica.config;

/**
 * A host's sizes. Small ones make rare paths, such as compaction and copying, common.
 *
 * @param segmentBytes the size of each file of the write-ahead log
 * @param logBytes how long the write-ahead log grows before snapshots shorten it; up to four times
 *     this if they are large, or their own size if that is more
 * @param retainedEntries how many entries a leader keeps in memory for a follower that lags, which
 *     otherwise needs a copy; a multiple of 32
 * @param backlogRequests how many of a ledger's client requests may wait to be committed
 */
public record Tuning(int segmentBytes, long logBytes, int retainedEntries, int backlogRequests) {
  public static final Tuning DEFAULT = new Tuning(8 << 20, 128L << 20, 8192, 20_000);

  /** By default that is 32,768 messages, or about 2 MB of a log. */
  private static final int LOG_BYTES_A_BULK_MESSAGE = 4_096;

  public Tuning {
    if (segmentBytes < 1024 || logBytes < segmentBytes) {
      throw new IllegalArgumentException("segmentBytes is from 1024 to logBytes");
    }
    if (retainedEntries < 32 || retainedEntries % 32 != 0) {
      throw new IllegalArgumentException("retainedEntries is a positive multiple of 32");
    }
    if (backlogRequests < 1) {
      throw new IllegalArgumentException("backlogRequests is at least 1");
    }
  }

  /** From so many neighbours' messages a second, a leader has a follower pass its log on. */
  public long bulkMessages() {
    return logBytes / LOG_BYTES_A_BULK_MESSAGE;
  }

  /** After entries of this size, a replica applies no more until its next turn. */
  public int sliceBytes() {
    return segmentBytes / 32;
  }
}
