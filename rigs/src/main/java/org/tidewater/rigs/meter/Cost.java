package org.tidewater.rigs.meter;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What one replica spends on some entries.
 *
 * @param nanos of the thread's CPU time, which leaves out the collector and waits for a core
 * @param inputs clients' requests and neighbours' messages
 */
record Cost(
    long nanos, long inputs, long entries, long allocatedBytes, long loggedBytes, long sentBytes) {
  static final Cost NONE = new Cost(0, 0, 0, 0, 0, 0);

  static Map<String, Double> micros(Map<Tier, Cost> costs, long trades) {
    Map<String, Double> micros = new LinkedHashMap<>();
    costs.forEach((tier, cost) -> micros.put(tier.toString(), cost.nanos / 1e3 / trades));
    return micros;
  }

  Cost plus(Cost other) {
    return new Cost(
        nanos + other.nanos,
        inputs + other.inputs,
        entries + other.entries,
        allocatedBytes + other.allocatedBytes,
        loggedBytes + other.loggedBytes,
        sentBytes + other.sentBytes);
  }
}
