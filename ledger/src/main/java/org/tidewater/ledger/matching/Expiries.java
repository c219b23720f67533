package org.tidewater.ledger.matching;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Scope;

/**
 * For each pair, the latest deadline of a match that has expired here. A denial bears it, since
 * wider margins or a fast clock end one side while the other still has time.
 */
final class Expiries {
  private record Stored(Map<Integer, Long> latest) {}

  private final Context context;
  private final Map<Integer, Long> latest = new TreeMap<>();

  Expiries(Context context) {
    this.context = context;
  }

  void endsUnsettled(int pair, Deadline agreed) {
    if (context.nowMillis() >= context.headroom().expiryMillis(Scope.NETWORK, agreed)) {
      latest.merge(pair, agreed.epochMillis(), Math::max);
    }
  }

  /** 0 if none has. */
  long throughMillis(int pair) {
    return latest.getOrDefault(pair, 0L);
  }

  Section section() {
    return Section.ofRecord(
        "expired-matches",
        Stored.class,
        () -> new Stored(new TreeMap<>(latest)),
        stored -> latest.putAll(stored.latest()));
  }
}
