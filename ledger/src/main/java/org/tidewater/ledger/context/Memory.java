package org.tidewater.ledger.context;

import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.section.Section;

/**
 * How much of its memory limit a ledger uses. It is reckoned from what the tables hold and not from
 * how they happen to be laid out, so every replica refuses the same work.
 *
 * <p>What starts work is refused sooner than what ends it, so a full ledger can always drain.
 */
public final class Memory {
  /** An EXPECT or a lock: its row, and its place in the indexes and timers. */
  public static final int RECORD_BYTES = 160;

  /** A replica repeats a share well within this, for as long as the ledger is near it. */
  public static final long SHARE_MILLIS = 3_000;

  public static final int ACCOUNTS_PERCENT = 85;
  public static final int NEW_WORK_PERCENT = 95;

  /** Children are told of their room, so it follows the size of the book only in such parts. */
  private static final int BOOK_PARTS = 32;

  /** Far more than a record adds, with its messages and the holding that it may open. */
  private static final int SPARE_BYTES_A_RECORD = 1 << 16;

  private static final int MOST_UNMEASURED = 256;
  private static final int UNKNOWN = -1;

  private final LoggedLimits limits;
  private int unmeasuredRecords;
  private int mostExpects = UNKNOWN;
  private final LongSupplier nowMillis;
  private LongSupplier usedBytes = () -> 0;
  private LongSupplier bookBytes = () -> 0;

  private record Share(Command.MemoryShare size, long untilMillis) {}

  /** Replicas may offer different ones. The least counts, and after it the latest. */
  private record Shares(Share least, Share latest) {}

  private static final Share NO_SHARE = new Share(new Command.MemoryShare(0, 0), 0);

  private Shares shares = new Shares(NO_SHARE, NO_SHARE);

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
    return fitsShare(ACCOUNTS_PERCENT) && isBelow(ACCOUNTS_PERCENT);
  }

  public boolean hasRoomForInstruction() {
    return fitsShare(NEW_WORK_PERCENT) && isBelow(NEW_WORK_PERCENT);
  }

  /** For a child's. A share may shrink, and must not cost a child the trades that it has taken. */
  public boolean hasRoomForExpect() {
    return isFarFromFull() || (fitsShare(100) && isBelow(NEW_WORK_PERCENT));
  }

  public boolean hasRoomForLock() {
    return isFarFromFull() || isBelow(100);
  }

  /**
   * Forgets what it has measured. Call it before each entry, so that every replica measures at the
   * same messages, whenever it was restored.
   */
  public void measureAnew() {
    unmeasuredRecords = 0;
    mostExpects = UNKNOWN;
  }

  /** Then one measure serves for many records, unless their entry ends first. */
  private boolean isFarFromFull() {
    if (unmeasuredRecords == 0 && share() == null) {
      long spareBytes = limits.current().memoryBytes() / 100 * NEW_WORK_PERCENT - usedBytes();
      unmeasuredRecords = Math.clamp(spareBytes / SPARE_BYTES_A_RECORD, 0, MOST_UNMEASURED);
    }
    if (unmeasuredRecords == 0) {
      return false;
    }
    unmeasuredRecords--;
    return true;
  }

  /**
   * The room for EXPECTs in one tree that the children share: half of what the book leaves for new
   * work, so that none can fill the memory. It is reckoned once in an entry.
   */
  public int mostExpects() {
    if (mostExpects == UNKNOWN) {
      mostExpects = reckonMostExpects();
    }
    return mostExpects;
  }

  private int reckonMostExpects() {
    Limits now = limits.current();
    long part = now.memoryBytes() / BOOK_PARTS;
    long left = now.memoryBytes() / 100 * NEW_WORK_PERCENT - bookBytes.getAsLong() / part * part;
    return (int) Math.min(now.expectsPerChild(), Math.max(left, part) / 2 / RECORD_BYTES);
  }

  public Result takeShare(Command.MemoryShare size) {
    Share latest = new Share(size, nowMillis.getAsLong() + SHARE_MILLIS);
    Share before = Objects.requireNonNullElse(share(), latest);
    boolean wasLess = before.size().percentFull(usedBytes()) > size.percentFull(usedBytes());
    measureAnew();
    shares = new Shares(wasLess ? before : latest, latest);
    return Result.DONE;
  }

  private @Nullable Share share() {
    long now = nowMillis.getAsLong();
    if (now >= shares.latest().untilMillis()) {
      return null;
    }
    return now < shares.least().untilMillis() ? shares.least() : shares.latest();
  }

  private boolean fitsShare(int percent) {
    Share share = share();
    return share == null || share.size().percentFull(usedBytes()) < percent;
  }

  Section section() {
    return Section.ofRecord("memory-shares", Shares.class, () -> shares, stored -> shares = stored);
  }

  private boolean isBelow(int percent) {
    return usedBytes() < limits.current().memoryBytes() / 100 * percent;
  }
}
