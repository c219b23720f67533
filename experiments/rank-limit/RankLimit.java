package org.tidewater.ledger.admission;

import org.tidewater.ledger.section.Section;

/**
 * The highest {@link Ranks rank} that a ledger takes while it cannot take all. It moves slowly, and
 * the line takes up the swings. By the line alone, each ledger would take all ranks whenever it had
 * room, and its counterparties would have room at other moments.
 */
final class RankLimit {
  private static final long SAMPLE_MILLIS = Long.getLong("sample", 500);
  private static final long LEAST_SAMPLE = Long.getLong("least", 16);

  /** In thousandths of their time that new sides would wait: the limit falls from there. */
  private static final long FULL_SHARE = Long.getLong("full", 250);

  /** It then holds the line at this. */
  private static final long AIM_SHARE = Long.getLong("aim", 100);

  /** A line that is off its aim is put right in about this long. */
  private static final long STEERING_MILLIS = Long.getLong("steer", 4_000);

  private static final long UP = Long.getLong("up", 1_250);

  private static final long LOWEST = Ranks.LIMIT / 256;

  /** How far the limit is below the highest rank, so that a ledger with no queue stores nothing. */
  long cut;

  private long sinceMillis;
  private long waitedBefore;
  private long taken;
  private long rankSum;
  private long leftSumMillis;

  boolean takes(long rank) {
    return rank < Ranks.LIMIT - cut;
  }

  boolean cutsAny() {
    return cut > 0;
  }

  /** A side by name has been taken during a queue, with so much time left. */
  void note(long rank, long leftMillis) {
    taken++;
    rankSum += rank;
    leftSumMillis += leftMillis;
  }

  /** {@code waitMillis} is how long the last of those that are {@code waiting} would take. */
  void advance(long nowMillis, long waiting, long waitMillis) {
    long millis = nowMillis - sinceMillis;
    if (millis < SAMPLE_MILLIS || (taken < LEAST_SAMPLE && millis < 4 * SAMPLE_MILLIS)) {
      return;
    }
    long limit = Ranks.LIMIT - cut;
    long leftMillis = taken == 0 ? 0 : leftSumMillis / taken;
    if (taken == 0) {
      limit = waiting == 0 ? 4 * limit : limit;
    } else if (cut > 0 || (waiting > 0 && waitMillis * 1_000 > leftMillis * FULL_SHARE)) {
      long served = Math.max(0, taken + waitedBefore - waiting);
      long steering = STEERING_MILLIS + leftMillis * AIM_SHARE / 1_000 - (waiting == 0 ? 0 : waitMillis);
      long change = Math.clamp(1_000 * served * steering / (taken * STEERING_MILLIS), 500, UP);
      // The line has been refusing the highest, if those that were taken are plainly lower.
      limit = Math.min(limit, 3 * rankSum / taken) * change / 1_000;
    }
    cut = Ranks.LIMIT - Math.clamp(limit, LOWEST, Ranks.LIMIT);
    sinceMillis = nowMillis;
    waitedBefore = waiting;
    taken = 0;
    rankSum = 0;
    leftSumMillis = 0;
  }

  Section section() {
    return Section.flat(
        "rank-limit",
        out -> {
          out.writeVarint(cut).writeVarint(sinceMillis).writeVarint(waitedBefore);
          out.writeVarint(taken).writeVarint(rankSum).writeVarint(leftSumMillis);
        },
        in -> {
          cut = in.readVarint();
          sinceMillis = in.readVarint();
          waitedBefore = in.readVarint();
          taken = in.readVarint();
          rankSum = in.readVarint();
          leftSumMillis = in.readVarint();
        });
  }
}
