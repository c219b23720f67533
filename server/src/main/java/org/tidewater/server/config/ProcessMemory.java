package org.tidewater.server.config;

import java.util.HashMap;
import java.util.Map;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.LedgerName;

/**
 * What a process's ledgers, downloads and files hold now. Each has its own bound, but they share
 * one heap, and ledgers may have no limit. Any thread may use it.
 */
public final class ProcessMemory {
  public static final ProcessMemory OWN = new ProcessMemory(Heap.ownMib(), Heap.ownDirectBytes());

  /** A copy builds a second index beside the first, and connections need the rest. */
  private static final int INDEX_EIGHTHS = 3;

  /**
   * One ledger's part.
   *
   * @param usedBytes what counts against its limit
   */
  public record Use(int limitMib, long usedBytes, long directBytes) {
    static final Use NONE = new Use(Limits.NO_MEMORY_LIMIT, 0, 0);

    long claimedBytes() {
      return limitMib == Limits.NO_MEMORY_LIMIT ? usedBytes : (long) limitMib << 20;
    }
  }

  private final long heapMib;
  private final long directLimitBytes;
  private final Map<LedgerName, Use> ledgers = new HashMap<>();
  private long usedBytes;
  private long claimedBytes;
  private long directBytes;
  private long frozenBytes;
  private long fileBytes;

  public ProcessMemory(long heapMib, long directLimitBytes) {
    this.heapMib = heapMib;
    this.directLimitBytes = directLimitBytes;
  }

  /** Notes a ledger's part, and returns whether it should take no new work. */
  public synchronized boolean isShortWith(LedgerName ledger, Use use) {
    Use before = ledgers.getOrDefault(ledger, Use.NONE);
    ledgers.put(ledger, use);
    usedBytes += use.usedBytes() - before.usedBytes();
    claimedBytes += use.claimedBytes() - before.claimedBytes();
    directBytes += use.directBytes() - before.directBytes();
    return directBytes > directLimitBytes / 8 * INDEX_EIGHTHS
        || (use.limitMib() == Limits.NO_MEMORY_LIMIT
            && Heap.neededMib(claimedBytes >> 20) > heapMib);
  }

  /** The heap is sized for the ledgers and either files or frozen ledgers, but not for both. */
  public synchronized boolean tryAddFile(long bytes) {
    boolean fits = frozenBytes == 0 || fits(frozenBytes, fileBytes + bytes);
    fileBytes += fits ? bytes : 0;
    return fits;
  }

  public synchronized void removeFile(long bytes) {
    fileBytes -= bytes;
  }

  /** Whether a frozen ledger fits, in place of others that come to {@code freedBytes}. */
  public synchronized boolean hasRoomToFreeze(long bytes, long freedBytes) {
    long othersBytes = frozenBytes - freedBytes;
    return othersBytes + fileBytes == 0 || fits(othersBytes + bytes, fileBytes);
  }

  /** {@code bytes} is negative for one that has gone. */
  public synchronized void addFrozen(long bytes) {
    frozenBytes += bytes;
  }

  private boolean fits(long frozen, long files) {
    return Heap.busyBytes(usedBytes + frozen) + files <= heapMib << 20;
  }
}
