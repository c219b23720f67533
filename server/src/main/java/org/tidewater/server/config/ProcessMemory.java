package org.tidewater.server.config;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Shortage;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.context.Memory;
import org.tidewater.protocol.value.LedgerName;

/**
 * What a process's ledgers, downloads and files hold now. Each has its own bound, but they share
 * one heap, and ledgers may have no limit. Any thread may use it.
 */
public final class ProcessMemory {
  public static final ProcessMemory OWN = new ProcessMemory(Heap.ownMib());

  /**
   * How much of what the others take counts against a ledger. It is less than all, so the one that
   * takes most is refused first, and the others go on in the heap's margin.
   */
  private static final int OTHERS_PERCENT = 80;

  /**
   * One ledger's part.
   *
   * @param usedBytes what counts against its limit
   * @param copying whether its replica is taking a peer's copy, to hold beside it
   */
  public record Use(int limitMib, long usedBytes, boolean copying) {
    static final Use NONE = new Use(Limits.NO_MEMORY_LIMIT, 0, false);

    long copyBytes() {
      return copying ? usedBytes : 0;
    }

    /** Its part of the heap that no limit has claimed. */
    long sharedBytes() {
      return limitMib == Limits.NO_MEMORY_LIMIT ? usedBytes : 0;
    }
  }

  private final long heapMib;
  private final Map<LedgerName, Use> ledgers = new HashMap<>();
  private final Map<LedgerName, Long> shares = new HashMap<>();
  private long usedBytes;
  private long sharedBytes;
  private long limitsMib;
  private long copyBytes;
  private long frozenBytes;
  private long fileBytes;

  public ProcessMemory(long heapMib) {
    this.heapMib = heapMib;
  }

  /** Notes a ledger's part, and returns what it should refuse, if anything. */
  public synchronized @Nullable Shortage shortageWith(LedgerName ledger, Use use) {
    Use before = ledgers.getOrDefault(ledger, Use.NONE);
    ledgers.put(ledger, use);
    usedBytes += use.usedBytes() - before.usedBytes();
    limitsMib += use.limitMib() - before.limitMib();
    copyBytes += use.copyBytes() - before.copyBytes();
    long roomBytes = (Heap.heldMib(heapMib) - limitsMib) << 20;
    long othersBytes = noteShare(ledger, use, roomBytes);
    long percent =
        use.limitMib() == Limits.NO_MEMORY_LIMIT ? percentFull(use, othersBytes, roomBytes) : 0;
    if (percent >= 100) {
      return Shortage.EXPECTS;
    }
    if (percent >= Memory.NEW_WORK_PERCENT) {
      return Shortage.INSTRUCTIONS;
    }
    return percent >= Memory.ACCOUNTS_PERCENT ? Shortage.ACCOUNTS : null;
  }

  /**
   * Returns the sum of the others' shares. A ledger can grow after it is refused, as when a date
   * opens, so its share is capped, or it would yet stop them all.
   */
  private long noteShare(LedgerName ledger, Use use, long roomBytes) {
    long share =
        Math.min(use.sharedBytes(), Math.max(0, roomBytes) / 100 * Memory.ACCOUNTS_PERCENT);
    sharedBytes += share - shares.getOrDefault(ledger, 0L);
    shares.put(ledger, share);
    return sharedBytes - share;
  }

  private static long percentFull(Use use, long othersBytes, long roomBytes) {
    return roomBytes <= 0
        ? 100
        : 100 * (use.sharedBytes() + othersBytes * OTHERS_PERCENT / 100) / roomBytes;
  }

  /** The heap is sized for the ledgers and either files or frozen ledgers, but not for both. */
  public synchronized boolean tryAddFile(long bytes) {
    boolean fits = frozenBytes + copyBytes == 0 || fits(frozenBytes, fileBytes + bytes);
    fileBytes += fits ? bytes : 0;
    return fits;
  }

  public synchronized void removeFile(long bytes) {
    fileBytes -= bytes;
  }

  /** Whether a frozen ledger fits, in place of others that come to {@code freedBytes}. */
  public synchronized boolean hasRoomToFreeze(long bytes, long freedBytes) {
    long othersBytes = frozenBytes - freedBytes;
    return othersBytes + copyBytes + fileBytes == 0 || fits(othersBytes + bytes, fileBytes);
  }

  /** A copy cannot be refused, so downloads and files that leave it no room must be broken off. */
  public synchronized boolean lacksRoomForCopies() {
    return copyBytes > 0 && !fits(frozenBytes, fileBytes);
  }

  /** {@code bytes} is negative for one that has gone. */
  public synchronized void addFrozen(long bytes) {
    frozenBytes += bytes;
  }

  private boolean fits(long frozen, long files) {
    return Heap.busyBytes(usedBytes + copyBytes + frozen) + files <= heapMib << 20;
  }
}
