package org.tidewater.server.loop;

import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/**
 * Secure random bytes for one loop, each given out once. They are drawn a page at a time, since a
 * call to the generator costs far more than its first bytes. Any thread may ask.
 */
public final class Entropy implements RandomGenerator {
  private static final int PAGE_BYTES = 4 << 10;

  private final SecureRandom random = newGenerator();
  private final ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES).position(PAGE_BYTES);

  @Override
  public synchronized long nextLong() {
    if (!page.hasRemaining()) {
      random.nextBytes(page.clear().array());
    }
    return page.getLong();
  }

  /** The default generator has one lock for the whole process, which every loop would wait on. */
  private static SecureRandom newGenerator() {
    try {
      return SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has DRBG", e);
    }
  }
}
