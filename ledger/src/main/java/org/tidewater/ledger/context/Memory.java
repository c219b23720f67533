package org.tidewater.ledger.context;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.function.LongSupplier;
import org.tidewater.ledger.command.Shortage;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How much of its memory limit a ledger uses. It is reckoned from what the tables hold and not from
 * how they happen to be laid out, so every replica refuses the same work.
 *
 * <p>What starts work is refused sooner than what ends it, so a full ledger can always drain.
 */
public final class Memory {
  /** An EXPECT or a lock: its row, and its place in the indexes and timers. */
  public static final int RECORD_BYTES = 160;

  /** A replica that is still short of memory repeats its squeeze well within this. */
  public static final long SQUEEZE_MILLIS = 3_000;

  public static final int ACCOUNTS_PERCENT = 85;
  public static final int NEW_WORK_PERCENT = 95;

  /** Children are told of their room, so it follows the size of the book only in such parts. */
  private static final int BOOK_PARTS = 32;

  private final LoggedLimits limits;
  private final LongSupplier nowMillis;
  private LongSupplier usedBytes = () -> 0;
  private LongSupplier bookBytes = () -> 0;

  private final Map<Shortage, Long> squeezedUntilMillis = new EnumMap<>(Shortage.class);

  /** The latest of those, which is all that most work need ask. */
  private long anySqueezedUntilMillis;

  Memory(LoggedLimits limits, LongSupplier nowMillis) {
    this.limits = limits;
    this.nowMillis = nowMillis;
  }

  /** It is asked for each piece of new work, so it may only add up a few counters. */
  public void measureBy(LongSupplier tablesBytes, LongSupplier bookAloneBytes) {
    bookBytes = bookAloneBytes;
    usedBytes = tablesBytes;
  }

  public long usedBytes() {
    return usedBytes.getAsLong();
  }

  /** A ledger that has no limit takes one only if that leaves it more room than it uses. */
  boolean mayBeLimitedTo(int mib) {
    return limits.current().memoryMib() != Limits.NO_MEMORY_LIMIT
        || (long) mib << 20 >= 2 * usedBytes();
  }

  /** Accounts are never closed, so they must leave room to trade in. */
  public boolean hasRoomForAccount() {
    return !isSqueezed(Shortage.ACCOUNTS) && isBelow(ACCOUNTS_PERCENT);
  }

  public boolean hasRoomForInstruction() {
    return !isSqueezed(Shortage.INSTRUCTIONS) && isBelow(NEW_WORK_PERCENT);
  }

  /** For a child's. */
  public boolean hasRoomForExpect() {
    return !isSqueezed(Shortage.EXPECTS) && isBelow(NEW_WORK_PERCENT);
  }

  public boolean hasRoomForLock() {
    return isBelow(100);
  }

  /**
   * The room for EXPECTs in one tree that the children share: half of what the book leaves for new
   * work, so that none can fill the memory.
   */
  public int mostExpects() {
    Limits now = limits.current();
    long part = now.memoryBytes() / BOOK_PARTS;
    long left = now.memoryBytes() / 100 * NEW_WORK_PERCENT - bookBytes.getAsLong() / part * part;
    return (int) Math.min(now.expectsPerChild(), Math.max(left, part) / 2 / RECORD_BYTES);
  }

  public void squeeze(Shortage shortage) {
    for (Shortage each : EnumSet.range(Shortage.ACCOUNTS, shortage)) {
      squeeze(each, nowMillis.getAsLong() + SQUEEZE_MILLIS);
    }
  }

  private void squeeze(Shortage shortage, long untilMillis) {
    squeezedUntilMillis.put(shortage, untilMillis);
    anySqueezedUntilMillis = Math.max(anySqueezedUntilMillis, untilMillis);
  }

  private boolean isSqueezed(Shortage shortage) {
    long now = nowMillis.getAsLong();
    return now < anySqueezedUntilMillis && now < squeezedUntilMillis.getOrDefault(shortage, 0L);
  }

  void write(ByteWriter out) {
    for (Shortage each : Shortage.values()) {
      out.writeLong(squeezedUntilMillis.getOrDefault(each, 0L));
    }
  }

  void restore(ByteReader in) {
    for (Shortage each : Shortage.values()) {
      squeeze(each, in.readLong());
    }
  }

  private boolean isBelow(int percent) {
    return usedBytes() < limits.current().memoryBytes() / 100 * percent;
  }
}
