package org.tidewater.ledger.config;

import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * The bounds on a ledger's tables. Work past a bound is refused or waits, with nothing locked.
 *
 * @param accounts leaf accounts
 * @param openInstructions instructions that have no outcome yet
 * @param keptInstructions finished instructions kept for look-up and idempotency
 * @param keepMillis how long one is kept, after its outcome or its deadline if that is later
 * @param expectsPerChild the room for open EXPECTs in one tree, most of which one child may take
 * @param locksPerChild open locks of one child in one tree
 * @param unacknowledged messages waiting on one link, past which no new work goes there
 * @param openAttempts how many attempts the cash root runs at once
 * @param postingsMillis for how long, at least, a posting can appear in a statement
 * @param pageBytes the unit in which history is sealed, chained, checked and read
 * @param memoryMib what all its tables together may take, from which its replicas' heaps follow
 */
public record Limits(
    int accounts,
    int openInstructions,
    int keptInstructions,
    long keepMillis,
    int expectsPerChild,
    int locksPerChild,
    int unacknowledged,
    int openAttempts,
    long postingsMillis,
    int pageBytes,
    int memoryMib) {
  /** For a rig that packs more ledgers into a process than it could hold if all were full. */
  public static final int NO_MEMORY_LIMIT = 0;

  private static final long DAY_MILLIS = 24 * 3_600_000L;

  /** Postings are kept so long that a year's statement can be drawn a month after its end. */
  public static final Limits DEFAULT =
      new Limits(
          2_000_000,
          200_000,
          500_000_000,
          DAY_MILLIS,
          2_000_000,
          200_000,
          200_000,
          1_000_000,
          400 * DAY_MILLIS,
          16 << 10,
          NO_MEMORY_LIMIT);

  public Limits {
    requirePositive("accounts", accounts);
    requirePositive("openInstructions", openInstructions);
    requirePositive("keptInstructions", keptInstructions);
    requirePositive("keepMillis", keepMillis);
    requirePositive("expectsPerChild", expectsPerChild);
    requirePositive("locksPerChild", locksPerChild);
    requirePositive("unacknowledged", unacknowledged);
    requirePositive("openAttempts", openAttempts);
    requirePositive("postingsMillis", postingsMillis);
    if (memoryMib < 0) {
      throw new IllegalArgumentException("memoryMib must be 1 or more, or 0 for no limit");
    }
    if (pageBytes < 256 || pageBytes > 32 << 10 || Integer.bitCount(pageBytes) != 1) {
      throw new IllegalArgumentException("pageBytes must be a power of two from 256 to 32768");
    }
  }

  private static void requirePositive(String name, long limit) {
    if (limit <= 0) {
      throw new IllegalArgumentException(name + " must be 1 or more, or left out for its default");
    }
  }

  public int of(Limit limit) {
    return switch (limit) {
      case ACCOUNTS -> accounts;
      case OPEN_INSTRUCTIONS -> openInstructions;
      case KEPT_INSTRUCTIONS -> keptInstructions;
      case EXPECTS_PER_CHILD -> expectsPerChild;
      case LOCKS_PER_CHILD -> locksPerChild;
      case UNACKNOWLEDGED -> unacknowledged;
      case MEMORY_MIB -> memoryMib;
      case POSTINGS_DAYS -> Math.clamp(postingsMillis / DAY_MILLIS, 0, Integer.MAX_VALUE);
    };
  }

  /** These limits, but with each at least as high as {@code floors} says. */
  public Limits atLeast(Map<Limit, Integer> floors) {
    ToIntFunction<Limit> raised = limit -> Math.max(of(limit), floors.getOrDefault(limit, 0));
    return new Limits(
        raised.applyAsInt(Limit.ACCOUNTS),
        raised.applyAsInt(Limit.OPEN_INSTRUCTIONS),
        raised.applyAsInt(Limit.KEPT_INSTRUCTIONS),
        keepMillis,
        raised.applyAsInt(Limit.EXPECTS_PER_CHILD),
        raised.applyAsInt(Limit.LOCKS_PER_CHILD),
        raised.applyAsInt(Limit.UNACKNOWLEDGED),
        openAttempts,
        Math.max(postingsMillis, raised.applyAsInt(Limit.POSTINGS_DAYS) * DAY_MILLIS),
        pageBytes,
        raised.applyAsInt(Limit.MEMORY_MIB));
  }

  public Limits withHistory(long otherPostingsMillis, int otherPageBytes) {
    return new Limits(
        accounts,
        openInstructions,
        keptInstructions,
        keepMillis,
        expectsPerChild,
        locksPerChild,
        unacknowledged,
        openAttempts,
        otherPostingsMillis,
        otherPageBytes,
        memoryMib);
  }

  public Limits withMemoryAtLeast(int mib) {
    return atLeast(Map.of(Limit.MEMORY_MIB, mib));
  }

  public long memoryBytes() {
    return memoryMib == NO_MEMORY_LIMIT ? Long.MAX_VALUE : (long) memoryMib << 20;
  }
}
