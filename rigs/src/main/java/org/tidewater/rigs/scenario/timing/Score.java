package org.tidewater.rigs.scenario.timing;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.tidewater.rigs.scenario.timing.Sighting.Lag;

/**
 * How well each test tells short desks from funded ones, as its advantage: hits less false alarms.
 * Every threshold is chosen with hindsight, which flatters the attacker.
 *
 * @param lastCredit by the time since the last credit
 * @param everyLag by whether a credit lies in the best of all spans of lag
 * @param rule by the likelihood of the lags under the ledger's own rule
 * @param delayed by the time since the last credit that was kept back
 * @param lastNote by the time since the last note
 * @param named the share of short trades whose funder is named by the best guess of the form "the
 *     nth last credit"
 * @param medianLagMillis from the funding credit to the lock
 */
record Score(
    double lastCredit,
    double everyLag,
    double rule,
    double delayed,
    double lastNote,
    double named,
    long medianLagMillis) {
  /** What an attempt's own messages may add to a pause. */
  private static final long TRIP_MILLIS = 150;

  private static final long LONGEST_LAG_MILLIS = 300_000;

  static Score of(List<Sighting> all) {
    List<Sighting> shorts = all.stream().filter(Sighting::wasShort).toList();
    long[] lags =
        shorts.stream().mapToLong(one -> one.lags().get(one.funder()).millis()).sorted().toArray();
    long mostNamed =
        Collections.max(shorts.stream().collect(groupingBy(Sighting::funder, counting())).values());
    return new Score(
        advantage(all, one -> since(one, _ -> true)),
        everyLag(all),
        advantage(all, Score::likelihood),
        advantage(all, one -> since(one, Lag::delayed)),
        advantage(all, Sighting::sinceNoteMillis),
        (double) mostNamed / shorts.size(),
        lags[lags.length / 2]);
  }

  /** Where the last note only says that a trade was late, it is a known limit and is left out. */
  double best(Attack attack) {
    return Math.max(bestByCredits(), attack.showsLateness() ? 0 : lastNote);
  }

  double bestByCredits() {
    return DoubleStream.of(lastCredit, everyLag, rule, delayed).max().orElseThrow();
  }

  /** Each start of a span is tried, and the threshold on the next credit's lag is its end. */
  private static double everyLag(List<Sighting> all) {
    double best = 0;
    for (long start = 0; start < LONGEST_LAG_MILLIS; start += 10 + start / 10) {
      long fromMillis = start;
      best = Math.max(best, advantage(all, one -> since(one, lag -> lag.millis() >= fromMillis)));
    }
    return best;
  }

  private static double since(Sighting sighting, Predicate<Lag> counts) {
    return sighting.lags().stream()
        .filter(counts)
        .findFirst()
        .map(Lag::millis)
        .orElse(Long.MAX_VALUE);
  }

  private static double likelihood(Sighting sighting) {
    return sighting.lags().stream()
        .filter(lag -> lag.millis() <= lag.windowMillis() + TRIP_MILLIS)
        .mapToDouble(lag -> 1.0 / (lag.windowMillis() + TRIP_MILLIS))
        .sum();
  }

  /** The advantage of the best threshold on a figure, in either direction. */
  private static double advantage(List<Sighting> all, ToDoubleFunction<Sighting> figure) {
    long shorts = all.stream().filter(Sighting::wasShort).count();
    TreeMap<Double, Double> steps = new TreeMap<>();
    for (Sighting one : all) {
      double step = one.wasShort() ? 1.0 / shorts : -1.0 / (all.size() - shorts);
      steps.merge(figure.applyAsDouble(one), step, Double::sum);
    }
    double sum = 0;
    double best = 0;
    for (double step : steps.values()) {
      sum += step;
      best = Math.max(best, Math.abs(sum));
    }
    return best;
  }
}
