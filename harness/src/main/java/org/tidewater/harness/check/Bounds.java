package org.tidewater.harness.check;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.tidewater.harness.history.HistoryEntry.Call;

/**
 * What one figure may be at any time. A settlement may be in it once both parties have instructed,
 * and must be once either has been told.
 */
final class Bounds {
  record Change(BigDecimal amount, long possibleFrom, long certainFrom) {}

  private final NavigableMap<Long, BigDecimal> certainCredits;
  private final NavigableMap<Long, BigDecimal> possibleCredits;
  private final NavigableMap<Long, BigDecimal> certainDebits;
  private final NavigableMap<Long, BigDecimal> possibleDebits;

  Bounds(List<Change> changes) {
    certainCredits = runningSum(changes, 1, Change::certainFrom);
    possibleCredits = runningSum(changes, 1, Change::possibleFrom);
    certainDebits = runningSum(changes, -1, Change::certainFrom);
    possibleDebits = runningSum(changes, -1, Change::possibleFrom);
  }

  BigDecimal least(Call read) {
    return before(certainCredits, read.sent()).add(before(possibleDebits, read.returned() + 1));
  }

  BigDecimal most(Call read) {
    return before(certainDebits, read.sent()).add(before(possibleCredits, read.returned() + 1));
  }

  /** Whether a party was first told of a change between these times. */
  boolean changedBetween(long from, long until) {
    return !certainCredits.subMap(from, until).isEmpty()
        || !certainDebits.subMap(from, until).isEmpty();
  }

  private static BigDecimal before(NavigableMap<Long, BigDecimal> sums, long moment) {
    Map.Entry<Long, BigDecimal> sum = sums.lowerEntry(moment);
    return sum == null ? BigDecimal.ZERO : sum.getValue();
  }

  private static NavigableMap<Long, BigDecimal> runningSum(
      List<Change> changes, int sign, Function<Change, Long> time) {
    NavigableMap<Long, BigDecimal> sums = new TreeMap<>();
    changes.stream()
        .filter(change -> change.amount().signum() == sign)
        .forEach(change -> sums.merge(time.apply(change), change.amount(), BigDecimal::add));
    BigDecimal sum = BigDecimal.ZERO;
    for (Map.Entry<Long, BigDecimal> step : sums.entrySet()) {
      sum = sum.add(step.getValue());
      step.setValue(sum);
    }
    return sums;
  }
}
