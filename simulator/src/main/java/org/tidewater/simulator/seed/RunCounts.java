package org.tidewater.simulator.seed;

import java.util.EnumMap;
import java.util.Map;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.oracle.Oracle;

/**
 * What happened in some runs, funding aside.
 *
 * @param byName the settlements that needed no ticket
 * @param refunds deals that were accepted and ended with nothing moved
 * @param refundedAttempts attempts whose locks were released, whether or not a later one settled
 * @param reads those that returned balances, each of which was checked
 * @param digest of every packet and disk write, which is the same on every replay
 */
public record RunCounts(
    long seeds,
    long seedsWithDeadlines,
    long settlements,
    long byName,
    long refunds,
    long refundedAttempts,
    long reads,
    Oracle.Comparisons views,
    long digest,
    Map<FaultKind, Long> faults) {
  static final RunCounts NONE =
      new RunCounts(0, 0, 0, 0, 0, 0, 0, Oracle.Comparisons.NONE, 0, Map.of());

  RunCounts plus(RunCounts other) {
    Map<FaultKind, Long> both = new EnumMap<>(FaultKind.class);
    both.putAll(faults);
    other.faults.forEach((kind, count) -> both.merge(kind, count, Long::sum));
    return new RunCounts(
        seeds + other.seeds,
        seedsWithDeadlines + other.seedsWithDeadlines,
        settlements + other.settlements,
        byName + other.byName,
        refunds + other.refunds,
        refundedAttempts + other.refundedAttempts,
        reads + other.reads,
        views.plus(other.views),
        digest ^ other.digest,
        both);
  }
}
