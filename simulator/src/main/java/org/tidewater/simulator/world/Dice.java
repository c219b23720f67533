package org.tidewater.simulator.world;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded source of chance. */
public final class Dice implements RandomGenerator {
  private final long seed;
  private final Map<Draw, Boolean> fixed;
  private final SplittableRandom random;

  public Dice(long seed) {
    this(seed, Map.of());
  }

  /** The fixed draws come out as given, here and in every fork. */
  public Dice(long seed, Map<Draw, Boolean> fixed) {
    this.seed = seed;
    this.fixed = fixed;
    this.random = new SplittableRandom(seed);
  }

  /** A stream that depends only on this one's seed and the purpose, not on any draw so far. */
  public Dice fork(String purpose) {
    long mixed = seed;
    for (int i = 0; i < purpose.length(); i++) {
      mixed = new SplittableRandom(mixed ^ purpose.charAt(i)).nextLong();
    }
    return new Dice(mixed, fixed);
  }

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  public boolean percent(int percent) {
    return nextInt(100) < percent;
  }

  public boolean percent(Draw draw, int percent) {
    return fixed.getOrDefault(draw, percent(percent));
  }

  /** What was drawn, or {@code aimed} in a seed that is aimed at this draw. */
  public <T> T unless(Draw draw, T aimed, T drawn) {
    return fixed.getOrDefault(draw, false) ? aimed : drawn;
  }

  /** Both ends included. */
  public int between(int least, int most) {
    return nextInt(least, most + 1);
  }

  /** As likely to be near 10 as near 1,000, which suits delays. */
  public long anyScale(long least, long most) {
    return Math.round(least * StrictMath.pow((double) most / least, nextDouble()));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }

  public <T> List<T> shuffled(Collection<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, this);
    return copy;
  }
}
