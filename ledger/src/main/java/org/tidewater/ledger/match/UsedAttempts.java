package org.tidewater.ledger.match;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Rule 10: the attempts whose cut-off has not passed. A root holds ten seconds of trades here, in a
 * set for each cut-off, so only the newest few sets are ever searched and old ones go whole.
 */
final class UsedAttempts {
  private final NavigableMap<Long, Hashes> byCutoff = new TreeMap<>();
  private final Salt salt;
  private long earliestMillis = Long.MAX_VALUE;

  /** Bids' cut-offs are whole seconds, so nearly every look-up is for the same set as the last. */
  private @Nullable Hashes latest;

  private long latestMillis;

  UsedAttempts(Salt salt) {
    this.salt = salt;
  }

  /** True the first time only. */
  boolean add(Attempt attempt) {
    return at(attempt.cutoff().epochMillis()).add(attempt.hash());
  }

  @Nullable Hashes find(long cutoffMillis) {
    if (latest == null || latestMillis != cutoffMillis) {
      latest = byCutoff.get(cutoffMillis);
      latestMillis = cutoffMillis;
    }
    return latest;
  }

  private Hashes at(long cutoffMillis) {
    Hashes set = find(cutoffMillis);
    if (set == null) {
      set = new Hashes(salt);
      byCutoff.put(cutoffMillis, set);
      earliestMillis = Math.min(earliestMillis, cutoffMillis);
    }
    return set;
  }

  void forgetUpTo(long decidingMillis) {
    while (earliestMillis <= decidingMillis) {
      byCutoff.pollFirstEntry();
      latest = null;
      earliestMillis = byCutoff.isEmpty() ? Long.MAX_VALUE : byCutoff.firstKey();
    }
  }

  Frozen freeze() {
    List<Frozen> sets = new ArrayList<>();
    byCutoff.forEach((millis, hashes) ->
        sets.add(Frozen.inOrder(out -> out.writeLong(millis), hashes.freezeOldestFirst())));
    return out -> out.writeList(sets, Frozen::writeTo);
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      at(in.readLong()).restore(in);
    }
  }
}
