package org.tidewater.ledger.rebuild;

import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.posting.JournalLine;

/**
 * Finds the position up to which a witness has given every settlement on a link. A journal is in
 * the order of its links, unless the ledger has lost work and booked some legs late. Such a journal
 * is read twice, and the first reading finds how low the positions still to come may be.
 */
final class Coverage {
  /** How many settlements share one figure of the first reading. */
  private static final int RUN = 16;

  private final ToLongFunction<JournalLine.Posting> position;
  private final @Nullable JournalSearch firstReading;

  /** The lowest position in each run, and once all is read, in that run or a later one. */
  private long[] lowest = {};

  private long read;
  private long given;
  private long highest;

  /** {@code firstReading} is null if the journal is in order. */
  Coverage(ToLongFunction<JournalLine.Posting> position, @Nullable JournalSearch firstReading) {
    this.position = position;
    this.firstReading = firstReading;
  }

  boolean isReady() {
    return firstReading == null || firstReading.isDone();
  }

  /** Reads one line. */
  void step() {
    if (firstReading != null) {
      firstReading.step(this::noteRead);
    }
    for (int run = isReady() ? runOf(read - 1) : 0; run > 0; run--) {
      lowest[run - 1] = Math.min(lowest[run - 1], lowest[run]);
    }
  }

  private void noteRead(JournalLine.Posting posting) {
    int run = runOf(read);
    if (run == lowest.length) {
      lowest = Arrays.copyOf(lowest, 2 * run + 1);
    }
    long at = position.applyAsLong(posting);
    lowest[run] = read++ % RUN == 0 ? at : Math.min(lowest[run], at);
  }

  private static int runOf(long index) {
    return (int) (index / RUN);
  }

  void noteGiven(JournalLine.Posting posting) {
    long at = position.applyAsLong(posting);
    highest = at == Deposer.UNNUMBERED ? highest : Math.max(highest, at);
    given++;
  }

  /** {@code next} is the first that has not been given, if there is one. */
  long through(JournalLine.@Nullable Posting next) {
    if (next == null) {
      return highest;
    }
    long toCome = firstReading == null ? position.applyAsLong(next) : lowest[runOf(given)];
    return Math.min(highest, toCome - 1);
  }
}
