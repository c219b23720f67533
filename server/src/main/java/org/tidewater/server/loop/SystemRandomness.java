package org.tidewater.server.loop;

import java.util.random.RandomGenerator;
import org.tidewater.replica.port.Randomness;

/** One host's generator. No draw tells anything about another, so all streams can share it. */
public final class SystemRandomness implements Randomness {
  private final Entropy random = new Entropy();

  @Override
  public RandomGenerator stream(String purpose) {
    return random;
  }
}
