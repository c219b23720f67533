package org.tidewater.replica.port;

import java.util.random.RandomGenerator;

/** The source of nonces and jitter. */
public interface Randomness {
  /**
   * A stream that is independent of every other, and of this host's streams before a restart. Each
   * link has its own, so that a nonce cannot show how many were drawn elsewhere.
   */
  RandomGenerator stream(String purpose);
}
