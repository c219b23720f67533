package org.tidewater.cli.local;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** How long to keep asking, and how long to pause between questions. An interrupt ends it early. */
public record Polling(Duration limit, Duration pause) {
  /** For a script that must act within moments of what it waits for. */
  public static final Polling KEEN = new Polling(Duration.ofSeconds(60), Duration.ofMillis(10));

  public static final Polling ENDLESS = new Polling(ChronoUnit.FOREVER.getDuration());

  public Polling(Duration limit) {
    this(limit, Duration.ofMillis(100));
  }

  /** Asks until the answer is the awaited one or time runs out, and returns the last answer. */
  public <T> T poll(Supplier<T> question, Predicate<T> awaited) {
    long startNanos = System.nanoTime();
    T answer = question.get();
    while (!awaited.test(answer)
        && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(limit) < 0
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(pause.toNanos());
      answer = question.get();
    }
    return answer;
  }

  /**
   * Asks what is still in the way until nothing is, and throws the last answer if time runs out.
   */
  public void await(Supplier<Optional<String>> obstacle) throws IOException {
    Optional<String> left = poll(obstacle, Optional::isEmpty);
    if (left.isPresent()) {
      throw new IOException("after " + limit.toSeconds() + " s, " + left.get());
    }
  }
}
