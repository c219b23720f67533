package org.tidewater.rigs.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * When each fault is due. Single replicas fail throughout. Outages come only in the middle of each
 * two minutes or so, which leaves a stretch before and after in which every deadline must be met.
 */
final class FaultPlan {
  private static final long CYCLE_MILLIS = 120_000;
  private static final double CALM_UNTIL = 0.04;
  private static final double SHORT_OUTAGES_FROM = 0.32;
  private static final double LONG_OUTAGES_FROM = 0.62;
  private static final long SHORTEST_GAP_MILLIS = 2_500;

  /** Longer than any deadline that the exercise sets. */
  private static final long LONG_OUTAGE_MILLIS = 21_000;

  /** The seed picks the victim and the details once the fault is due. */
  record Step(Duration due, ProcessFault kind, Duration length, long seed) {}

  private final SplittableRandom random;
  private final List<Step> steps = new ArrayList<>();
  private final Map<Boolean, List<ProcessFault>> decks = new HashMap<>();

  private FaultPlan(long seed) {
    random = new SplittableRandom(~seed);
  }

  static List<Step> draw(long seed, Duration length) {
    FaultPlan plan = new FaultPlan(seed);
    long total = length.toMillis();
    long cycle = total / Math.max(1, total / CYCLE_MILLIS);
    plan.minorities((long) (CALM_UNTIL * cycle), total);
    for (long start = 0; start + cycle <= total; start += cycle) {
      plan.outages(start, cycle);
    }
    plan.steps.sort(Comparator.comparing(Step::due));
    return plan.steps;
  }

  private void minorities(long from, long until) {
    for (long at = from; at < until; at += random.nextLong(1_500, 3_500)) {
      add(at, false, random.nextLong(300, random.nextInt(5) == 0 ? 9_000 : 3_500));
    }
  }

  private void outages(long start, long cycle) {
    long from = start + (long) (SHORT_OUTAGES_FROM * cycle);
    long until = start + (long) (LONG_OUTAGES_FROM * cycle);
    long kinds = Stream.of(ProcessFault.values()).filter(ProcessFault::isOutage).count();
    long gap = Math.max(SHORTEST_GAP_MILLIS, Math.ceilDiv(until - from, kinds));
    for (long at = from; at < until; at += gap) {
      add(at, true, random.nextLong(1_000, 4_000));
    }
    add(until, true, LONG_OUTAGE_MILLIS);
    if (cycle >= CYCLE_MILLIS) {
      add(until + random.nextLong(500), true, LONG_OUTAGE_MILLIS);
    }
  }

  /** Kinds are dealt from a shuffled deck, so none comes twice before all have come once. */
  private void add(long atMillis, boolean outage, long lengthMillis) {
    List<ProcessFault> deck = decks.computeIfAbsent(outage, _ -> new ArrayList<>());
    if (deck.isEmpty()) {
      Stream.of(ProcessFault.values()).filter(kind -> kind.isOutage() == outage).forEach(deck::add);
      Collections.shuffle(deck, random);
      // A short run deals only part of a deck, and must not miss the hardest test of rejoining.
      if (outage && steps.stream().noneMatch(step -> step.kind().isOutage())) {
        Collections.swap(deck, deck.indexOf(ProcessFault.POWER_CUT_OLD_DISK), deck.size() - 1);
      }
    }
    ProcessFault kind = deck.removeLast();
    Duration length = Duration.ofMillis(kind == ProcessFault.RESTART ? 0 : lengthMillis);
    steps.add(new Step(Duration.ofMillis(atMillis), kind, length, random.nextLong()));
  }
}
