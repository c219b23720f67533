package org.tidewater.server.memory;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.context.Memory;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Heap;

/**
 * All of one process's memory. Each ledger has its own limit, or else a share of what the limits
 * leave. Files and frozen ledgers lease the heap's margin, and requests have a fixed part. Any
 * thread may use it.
 */
public final class MemoryBudget {
  public static final MemoryBudget OWN = new MemoryBudget(Heap.ownMib(), Heap.ownDirectMib());

  /** A raise that was allowed here is in its ledger's log by then, or has been given up. */
  static final long RESERVED_MILLIS = 30_000;

  /**
   * How much of what the others take comes off a ledger's share. It is less than all, so the one
   * that takes most is refused first, and the others go on in the heap's margin.
   */
  private static final int OTHERS_PERCENT = 80;

  /** Whatever the others take, a ledger keeps this part of an even share. */
  private static final int FLOOR_PARTS = 8;

  // A dated sale costs its ancestors nothing until its date. So where a process may hold a long
  // route, no one ledger takes the last quarter.
  private static final int LONG_ROUTE = 4;
  private static final int ANCESTORS_PARTS = 4;

  /** A body takes several times its size once it is read, and the room may fill twice over. */
  private static final int REQUEST_PARTS = 24;

  /** With less, a busy process has to close connections, and a quiet one runs well. */
  private static final int SAFE_DIRECT_MIB = 48;

  /** What a lease is for. */
  public enum Use {
    FILE,
    /** A download's ledger, by its counted bytes. */
    FROZEN
  }

  /** Part of the heap's margin. Closing it again changes nothing. */
  public final class Lease implements AutoCloseable {
    private final Use use;
    private long bytes;

    private Lease(Use use, long bytes) {
      this.use = use;
      this.bytes = bytes;
    }

    public long bytes() {
      synchronized (MemoryBudget.this) {
        return bytes;
      }
    }

    @Override
    public void close() {
      synchronized (MemoryBudget.this) {
        leased.merge(use, -bytes, Long::sum);
        bytes = 0;
      }
    }
  }

  /** One ledger. */
  private static final class Tenant {
    int limitMib;
    long usedBytes;

    /** Of a peer's copy, which its replica holds beside it. */
    long copyBytes;

    /** What it counts for against the others' shares. */
    long chargedBytes;

    int reservedMib;
    long reservedUntilMillis = Long.MIN_VALUE;
    Supplier<CompletableFuture<Integer>> freshLimitMib = () -> CompletableFuture.completedFuture(0);

    int claimedMib(long nowMillis) {
      return Math.max(limitMib, nowMillis < reservedUntilMillis ? reservedMib : 0);
    }
  }

  private final long heapMib;
  private final long directMib;
  private final Map<LedgerName, Tenant> tenants = new HashMap<>();
  private final Map<Use, Long> leased = new EnumMap<>(Use.class);

  // Sums over the tenants.
  private long limitsMib;
  private long usedBytes;
  private long copyBytes;
  private long chargedBytes;

  public MemoryBudget(long heapMib, long directMib) {
    this.heapMib = heapMib;
    this.directMib = directMib;
  }

  /** {@code freshLimitMib} reflects every raise that was acknowledged before it is asked. */
  public synchronized void add(
      LedgerName ledger, Supplier<CompletableFuture<Integer>> freshLimitMib) {
    tenant(ledger).freshLimitMib = freshLimitMib;
  }

  public synchronized void remove(LedgerName ledger) {
    var _ = noteUse(ledger, 0, false);
    limitsMib -= tenant(ledger).limitMib;
    tenants.remove(ledger);
  }

  private Tenant tenant(LedgerName ledger) {
    return tenants.computeIfAbsent(ledger, _ -> new Tenant());
  }

  /** A limit can rise at any time, by a raise that was asked of another replica. */
  public synchronized void noteLimit(LedgerName ledger, int limitMib) {
    Tenant tenant = tenant(ledger);
    int riseMib = Math.max(0, limitMib - tenant.limitMib);
    tenant.limitMib += riseMib;
    limitsMib += riseMib;
  }

  /** Returns its share, or null if it has a limit of its own. */
  public synchronized Command.@Nullable MemoryShare noteUse(
      LedgerName ledger, long bytes, boolean copying) {
    Tenant tenant = tenant(ledger);
    boolean shares = tenant.limitMib == Limits.NO_MEMORY_LIMIT;
    long roomBytes = Math.max(0, Heap.heldMib(heapMib) - limitsMib) << 20;
    usedBytes += bytes - tenant.usedBytes;
    copyBytes -= tenant.copyBytes;
    long othersBytes = chargedBytes - tenant.chargedBytes;
    tenant.usedBytes = bytes;
    tenant.copyBytes = copying ? bytes : 0;
    // A ledger can grow after it is refused, as when a date opens, and must not stop all the
    // others.
    tenant.chargedBytes = shares ? Math.min(bytes, roomBytes / 100 * Memory.ACCOUNTS_PERCENT) : 0;
    copyBytes += tenant.copyBytes;
    chargedBytes = othersBytes + tenant.chargedBytes;
    if (!shares) {
      return null;
    }
    long keptBytes = tenants.size() >= LONG_ROUTE ? roomBytes / ANCESTORS_PARTS : 0;
    var common =
        new Command.MemoryShare(roomBytes, Math.max(keptBytes, othersBytes * OTHERS_PERCENT / 100));
    var floor = new Command.MemoryShare(roomBytes / FLOOR_PARTS / tenants.size(), 0);
    return floor.percentFull(bytes) < common.percentFull(bytes) ? floor : common;
  }

  public synchronized long limitsMib() {
    return limitsMib;
  }

  /** Whether the heap holds ledgers whose limits come to so much. */
  public boolean holds(long totalMib) {
    return totalMib == Limits.NO_MEMORY_LIMIT || Heap.neededMib(totalMib) <= heapMib;
  }

  /** Notes the limits of all the other ledgers afresh, and fails if one cannot be learned. */
  public synchronized CompletableFuture<Void> learnAllBut(LedgerName raised) {
    return CompletableFuture.allOf(
        List.copyOf(tenants.keySet()).stream()
            .filter(other -> !other.equals(raised))
            .map(
                other -> tenant(other).freshLimitMib.get().thenAccept(mib -> noteLimit(other, mib)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Returns the total with that limit, and with the others' raises that may be on their way. If the
   * heap holds it, the others' raises must leave room for this one for a while.
   */
  public synchronized long reserve(LedgerName ledger, int limitMib, long nowMillis) {
    Tenant raised = tenant(ledger);
    int riseMib = limitMib - raised.claimedMib(nowMillis);
    long totalMib =
        Math.max(0, riseMib)
            + tenants.values().stream().mapToLong(each -> each.claimedMib(nowMillis)).sum();
    if (holds(totalMib) && riseMib >= 0) {
      raised.reservedMib = limitMib;
      raised.reservedUntilMillis = nowMillis + RESERVED_MILLIS;
    }
    return totalMib;
  }

  /**
   * Whether so much fits, in place of leases for the same use that come to {@code freedBytes}. The
   * heap is sized for the ledgers and either files or one frozen ledger, so those always do.
   */
  public synchronized boolean hasRoom(Use use, long bytes, long freedBytes) {
    long others = leased(use) - freedBytes;
    return switch (use) {
      case FILE ->
          others + bytes <= fileBytes()
              && (leased(Use.FROZEN) + copyBytes == 0 || fits(leased(Use.FROZEN), others + bytes));
      case FROZEN ->
          others + copyBytes + leased(Use.FILE) == 0 || fits(others + bytes, leased(Use.FILE));
    };
  }

  /** Whether or not there is room. */
  public synchronized Lease lease(Use use, long bytes) {
    leased.merge(use, bytes, Long::sum);
    return new Lease(use, bytes);
  }

  public synchronized Optional<Lease> tryLease(Use use, long bytes) {
    return hasRoom(use, bytes, 0) ? Optional.of(lease(use, bytes)) : Optional.empty();
  }

  /** A copy cannot be refused, so downloads and files that leave it no room must be broken off. */
  public synchronized boolean lacksRoomForCopies() {
    return copyBytes > 0 && !fits(leased(Use.FROZEN), leased(Use.FILE));
  }

  private long leased(Use use) {
    return leased.getOrDefault(use, 0L);
  }

  private boolean fits(long frozen, long files) {
    return Heap.busyBytes(usedBytes + copyBytes + frozen) + files <= heapMib << 20;
  }

  /** The most that files may take together. */
  public long fileBytes() {
    return (heapMib << 20) / 2;
  }

  /** What all credentials' requests may hold. Their replies wait in direct memory. */
  public long requestBytes() {
    return ((directMib >= SAFE_DIRECT_MIB ? Math.min(heapMib, directMib) : heapMib) << 20)
        / REQUEST_PARTS;
  }

  public Optional<String> warning() {
    return directMib >= SAFE_DIRECT_MIB
        ? Optional.empty()
        : Optional.of(
            "this process has %d MiB of direct memory, and may close connections under load; put -XX:MaxDirectMemorySize=%dm or more in %s"
                .formatted(directMib, SAFE_DIRECT_MIB, Heap.JVM_OPTIONS));
  }
}
