package org.tidewater.server.loop;

import java.security.SecureRandom;
import java.util.random.RandomGenerator;
import org.tidewater.replica.port.Randomness;

/** The system's generator. No draw tells anything about another, so all streams can share it. */
public final class SystemRandomness implements Randomness {
  private final SecureRandom random = new SecureRandom();

  @Override
  public RandomGenerator stream(String purpose) {
    return random;
  }
}
