package org.tidewater.replica.keeper;

import java.io.IOException;
import java.util.Comparator;

/** Reads a run's files round and round, so that damage is found while the replicas can mend it. */
final class Patrol {
  private static final int SLICE_BYTES = 256 << 10;
  private static final int SLICE_RECORDS = 32;

  private final Locker locker;
  private String file = "";
  private int record;

  Patrol(Locker locker) {
    this.locker = locker;
  }

  /** Reads the next few records, and throws if one is damaged. */
  void step(Chain chain) throws IOException {
    if (chain.files().noneMatch(file::equals) || record >= locker.count(file)) {
      // The next by name, or else the first.
      Comparator<String> passed = Comparator.comparing(name -> name.compareTo(file) <= 0);
      file = chain.files().min(passed.thenComparing(Comparator.naturalOrder())).orElseThrow();
      record = 0;
    }
    int end = Math.min(locker.count(file), record + SLICE_RECORDS);
    for (long bytes = 0; record < end && bytes < SLICE_BYTES; record++) {
      bytes += locker.read(file, record).length;
    }
  }
}
