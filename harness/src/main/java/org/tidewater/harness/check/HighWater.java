package org.tidewater.harness.check;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest value that each ledger had shown by any moment. */
final class HighWater {
  private final Map<String, NavigableMap<Long, Long>> steps = new HashMap<>();

  void add(String ledger, long at, long value) {
    if (value > before(ledger, at + 1)) {
      NavigableMap<Long, Long> known = steps.computeIfAbsent(ledger, _ -> new TreeMap<>());
      known.tailMap(at, true).values().removeIf(later -> later <= value);
      known.put(at, value);
    }
  }

  /** Zero if it had shown nothing. */
  long before(String ledger, long moment) {
    Map.Entry<Long, Long> step =
        steps.getOrDefault(ledger, Collections.emptyNavigableMap()).lowerEntry(moment);
    return step == null ? 0 : step.getValue();
  }

  /** The newest event that each ledger had told of. */
  static HighWater ofEvents(IndexedHistory facts) {
    HighWater events = new HighWater();
    for (Operation operation : facts.operations()) {
      Operation.Sighting outcome = operation.outcome();
      if (outcome != null && outcome.event() != null) {
        events.add(operation.ledger(), outcome.at(), outcome.event());
      }
    }
    return events;
  }
}
