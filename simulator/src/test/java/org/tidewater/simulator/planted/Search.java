package org.tidewater.simulator.planted;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.tidewater.simulator.seed.Aim;
import org.tidewater.simulator.seed.Campaign;
import org.tidewater.simulator.world.Violation;
import org.tidewater.simulator.world.Violation.Promise;

/** Runs aimed seeds. It takes and gives only the JDK's types, so any class loader may have it. */
public final class Search implements Campaign.Progress {
  private final String wanted;
  private final Map<Long, String> failures = new TreeMap<>();

  private Search(String wanted) {
    this.wanted = wanted;
  }

  /**
   * Stops early once the promise of this name is broken.
   *
   * @return how each failing seed failed, which starts with a promise's name if it broke one
   */
  public static Map<Long, String> run(
      String aim, long first, long last, int threads, String promise) throws InterruptedException {
    Search search = new Search(promise);
    new Campaign(first, last, Aim.parse(aim), Integer.MAX_VALUE, _ -> {}, search).run(threads);
    return search.failures;
  }

  /** Neither an endless run nor a crash of the simulator breaks a promise. */
  static boolean breaks(String failure, String promise) {
    return kindOf(failure).equals(promise) && isPromise(promise);
  }

  static boolean isPromise(String name) {
    return Arrays.stream(Promise.values()).anyMatch(one -> one.name().equals(name));
  }

  static String kindOf(String failure) {
    return failure.substring(0, failure.indexOf(' '));
  }

  static String describe(Throwable cause) {
    return cause instanceof Violation violation
        ? violation.promise().name() + " " + violation.getMessage().split(": ", 2)[1]
        : cause.getClass().getSimpleName() + " " + cause.getMessage();
  }

  @Override
  public void failed(Campaign.Failure failure) {
    failures.put(failure.seed(), describe(failure.cause()));
  }

  @Override
  public boolean hasSeenEnough() {
    return failures.values().stream().anyMatch(failure -> breaks(failure, wanted));
  }
}
