package org.tidewater.ledger.audit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What an audit found wrong, by check. It keeps the first few faults of each, and counts the rest.
 */
public final class Findings {
  private static final int KEPT = 5;

  public enum Check {
    /** Each page is whole and names the one before, up to the head. */
    CHAIN,
    /** Postings add up to each balance that a posting, a checkpoint or the books state. */
    BALANCES,
    /** What no parent booked, and was not issued or redeemed, nets to nothing at each moment. */
    CONSERVATION,
    /** Each trade and transfer has a secret that opens its hash. */
    SECRETS,
    /** A parent's statement of this ledger's omnibus agrees, settlement by settlement. */
    PARENT
  }

  private final Map<Check, List<String>> faults = new EnumMap<>(Check.class);
  private final Map<Check, Long> counts = new EnumMap<>(Check.class);

  void fault(Check check, String what) {
    if (counts.merge(check, 1L, Long::sum) <= KEPT) {
      faults.computeIfAbsent(check, _ -> new ArrayList<>()).add(what);
    }
  }

  public Set<Check> failed() {
    return Collections.unmodifiableSet(faults.keySet());
  }

  public List<String> firstFaults(Check check) {
    return List.copyOf(faults.getOrDefault(check, List.of()));
  }

  public long count(Check check) {
    return counts.getOrDefault(check, 0L);
  }

  @Override
  public String toString() {
    return faults.toString();
  }
}
