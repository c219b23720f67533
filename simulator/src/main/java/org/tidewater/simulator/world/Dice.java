package org.tidewater.simulator.world;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded source of chance. */
public final class Dice implements RandomGenerator {
  private final long seed;
  private final SplittableRandom random;

  public Dice(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  /** A stream that depends only on this one's seed and the purpose, not on any draw so far. */
  public Dice fork(String purpose) {
    long mixed = seed;
    for (int i = 0; i < purpose.length(); i++) {
      mixed = new SplittableRandom(mixed ^ purpose.charAt(i)).nextLong();
    }
    return new Dice(mixed);
  }

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  public boolean percent(int percent) {
    return nextInt(100) < percent;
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
