package org.tidewater.server.config;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.LedgerName;

/** The memory limits of a process's ledgers, which share its heap. Any thread may use it. */
public final class HeapClaims {
  public static final HeapClaims OWN = new HeapClaims(Heap.ownMib());

  /** A raise that was allowed here is in its ledger's log by then, or has been given up. */
  static final long RESERVED_MILLIS = 30_000;

  private record Reservation(int limitMib, long untilMillis) {}

  private final long heapMib;
  private final Map<LedgerName, Integer> limitsMib = new ConcurrentHashMap<>();
  private final Map<LedgerName, Reservation> reserved = new HashMap<>();
  private final Map<LedgerName, Supplier<CompletableFuture<Integer>>> freshLimits =
      new ConcurrentHashMap<>();

  HeapClaims(long heapMib) {
    this.heapMib = heapMib;
  }

  /** {@code freshLimitMib} reflects every raise that was acknowledged before it is asked. */
  public void add(LedgerName ledger, Supplier<CompletableFuture<Integer>> freshLimitMib) {
    freshLimits.put(ledger, freshLimitMib);
  }

  public void remove(LedgerName ledger) {
    freshLimits.remove(ledger);
    limitsMib.remove(ledger);
  }

  /** A limit can rise at any time, by a raise that was asked of another replica. */
  public void note(LedgerName ledger, int limitMib) {
    limitsMib.merge(ledger, limitMib, Math::max);
  }

  public long totalMib() {
    return limitsMib.values().stream().mapToLong(Integer::longValue).sum();
  }

  /** Notes the limits of all the other ledgers afresh, and fails if one cannot be learned. */
  public CompletableFuture<Void> learnAllBut(LedgerName raised) {
    return CompletableFuture.allOf(
        freshLimits.entrySet().stream()
            .filter(other -> !other.getKey().equals(raised))
            .map(other -> other.getValue().get().thenAccept(mib -> note(other.getKey(), mib)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Returns the total with that limit, and with the others' raises that may be on their way. If the
   * heap holds it, the others' raises must leave room for this one for a while.
   */
  public synchronized long reserve(LedgerName ledger, int limitMib, long nowMillis) {
    reserved.values().removeIf(reservation -> reservation.untilMillis() <= nowMillis);
    Map<LedgerName, Integer> claims = new HashMap<>(limitsMib);
    reserved.forEach((other, its) -> claims.merge(other, its.limitMib(), Math::max));
    claims.merge(ledger, limitMib, Math::max);
    long totalMib = claims.values().stream().mapToLong(Integer::longValue).sum();
    int before = reserved.getOrDefault(ledger, new Reservation(0, 0)).limitMib();
    if (holds(totalMib) && limitMib >= before) {
      reserved.put(ledger, new Reservation(limitMib, nowMillis + RESERVED_MILLIS));
    }
    return totalMib;
  }

  public boolean holds(long totalMib) {
    return totalMib == Limits.NO_MEMORY_LIMIT || Heap.neededMib(totalMib) <= heapMib;
  }
}
