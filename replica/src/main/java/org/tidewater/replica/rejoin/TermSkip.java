package org.tidewater.replica.rejoin;

import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import org.tidewater.replica.port.Clock;

/**
 * Picks the term in which a group goes on when it may have lost a part of its history. A lost term
 * that was used again would let one position name two entries, and the two logs would be spliced.
 *
 * <p>The same disks may be gone back to twice, so nothing on them can tell the two times apart. The
 * term is therefore the clock's count of seconds, which elections do not keep up with.
 */
public final class TermSkip implements IntUnaryOperator {
  /** The start of 2025. */
  private static final long EPOCH_SECONDS = 1_735_689_600;

  /** A clock that is past this, in 2053, must not use up the nine digits that a mark allows. */
  private static final int MOST_SECONDS = 900_000_000;

  /** More elections than a history that is given up can have had unseen. */
  private static final int LEAST_SKIPPED = 1_000;

  private static final int MOST_SKIPPED = 100_000;

  private final Clock clock;
  private final RandomGenerator random;

  public TermSkip(Clock clock, RandomGenerator random) {
    this.clock = clock;
    this.random = random;
  }

  /** If the clock is no use, chance keeps the histories apart, though in no certain order. */
  @Override
  public int applyAsInt(int usedTerm) {
    long seconds = clock.wallMillis() / 1_000 - EPOCH_SECONDS;
    return seconds > usedTerm && seconds < MOST_SECONDS
        ? (int) seconds
        : usedTerm + random.nextInt(LEAST_SKIPPED, MOST_SKIPPED);
  }
}
