package org.tidewater.simulator.world;

/** Ends a run: the system under test did something that it must not. */
public final class Violation extends RuntimeException {
  /** The six promises, and what every run demands besides. */
  public enum Promise {
    NEVER_ONE_LEG("promise 1, never one leg"),
    BY_THE_DEADLINE("promise 2, by the deadline"),
    SAVED_ON_A_MAJORITY("promise 3, saved means a majority's disks"),
    CONSERVATION("promise 4, conservation"),
    FRESH_READS("promise 5, fresh reads"),
    PRIVACY("promise 6, privacy"),
    CONTROL("holds, settlement dates, named parties and credentials are obeyed"),
    MATCHING("a trade by name settles once, with the party and terms that it names"),
    AT_MOST_ONCE("a write acts at most once, in its turn, and never after its refusal"),
    PROCEEDS("each holder at a record time is paid its share, once"),
    NO_HALT("no replica halts on an invariant"),
    BOUNDED_WORK("no input holds a ledger's loop"),
    PROGRESS("a working network finishes its work");

    private final String words;

    Promise(String words) {
      this.words = words;
    }

    public Violation broken(String detail) {
      return new Violation(this, words + ": " + detail);
    }
  }

  private final Promise promise;

  private Violation(Promise promise, String message) {
    super(message);
    this.promise = promise;
  }

  public Promise promise() {
    return promise;
  }

  public Violation causedBy(Throwable cause) {
    initCause(cause);
    return this;
  }
}
