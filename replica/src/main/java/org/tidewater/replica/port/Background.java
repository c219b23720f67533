package org.tidewater.replica.port;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Behind;

/** Runs slow work away from the loop. */
public interface Background {
  int NO_SPARE_CORE = Integer.MAX_VALUE;

  /**
   * Runs {@code work} on any thread and then {@code completion} on the loop, followed by a turn.
   * Neither runs before this call returns. The work throws no exception, and its effects must be
   * visible to the completion.
   */
  void execute(Runnable work, Runnable completion);

  /**
   * Like {@link #execute}, but behind no other work, and followed only by a turn. One such job runs
   * at a time. A driver with no thread to spare does it on the loop.
   */
  default Job beginAtOnce(Runnable work) {
    work.run();
    return Job.DONE;
  }

  /** The size from which an entry is worth preparing {@linkplain #beginAhead ahead}. */
  default int leastBytesAhead() {
    return NO_SPARE_CORE;
  }

  /**
   * Begins work whose result the loop will soon want. Nothing follows it, and if no thread has come
   * to it by then, {@link Job#await} does it.
   */
  default Job beginAhead(Runnable work) {
    work.run();
    return Job.DONE;
  }

  /** Like {@link #execute}, for work that waits on a far service and must hold up no other. */
  default void executeApart(Runnable work, Runnable completion) {
    execute(work, completion);
  }

  /**
   * For one ledger's postings, on a thread that other work never holds up. Null if there is no core
   * to spare.
   */
  default @Nullable Behind newBehind() {
    return null;
  }

  /** Work that has been begun. */
  interface Job {
    Job DONE =
        new Job() {
          @Override
          public boolean isDone() {
            return true;
          }

          @Override
          public void await() {}
        };

    boolean isDone();

    /** Blocks until the work is done, and makes its effects visible. */
    void await();
  }
}
