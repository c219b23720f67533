package org.tidewater.server.config;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.tidewater.protocol.value.LedgerName;

/** The memory limits of this process's ledgers, which share its heap. Any thread may use it. */
public final class HeapClaims {
  private static final Map<LedgerName, Integer> LIMITS_MIB = new ConcurrentHashMap<>();

  private HeapClaims() {}

  /** A limit can rise at any time, by a raise that was asked of another replica. */
  public static void note(LedgerName ledger, int limitMib) {
    LIMITS_MIB.put(ledger, limitMib);
  }

  public static long totalMib() {
    return LIMITS_MIB.values().stream().mapToLong(Integer::longValue).sum();
  }

  /** Returns the total with that limit, which it notes only if the heap holds them all. */
  public static synchronized long propose(LedgerName ledger, int limitMib) {
    int before = LIMITS_MIB.getOrDefault(ledger, 0);
    long totalMib = totalMib() - before + Math.max(before, limitMib);
    if (Heap.holds(totalMib)) {
      LIMITS_MIB.computeIfPresent(ledger, (_, _) -> Math.max(before, limitMib));
    }
    return totalMib;
  }
}
