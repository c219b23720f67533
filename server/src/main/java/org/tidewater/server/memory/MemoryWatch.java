package org.tidewater.server.memory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.context.Memory;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.port.Clock;

/** Tells the budget what one loop's ledgers use, and logs a share for each that nears its own. */
public final class MemoryWatch {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryWatch.class);
  private static final long PERIOD_MILLIS = 20;

  /** Books that have not changed are cold, so a loop with many looks at them less often. */
  private static final long MILLIS_A_REPLICA = 5;

  private static final long LONGEST_PERIOD_MILLIS = 200;
  private static final long RENEWAL_MILLIS = Memory.SHARE_MILLIS / 3;

  /** It is logged before it bites, so that a ledger that fills quickly does not overshoot. */
  private static final int NEAR_PERCENT = 70;

  private final List<Replica> replicas;
  private final Clock clock;
  private final MemoryBudget budget;

  /** When each that is near its share is to be told it again. */
  private final Map<LedgerName, Long> renewalMillis = new HashMap<>();

  private long nextCheckMillis;
  private boolean submitted;

  public MemoryWatch(List<Replica> replicas, Clock clock, MemoryBudget budget) {
    this.replicas = replicas;
    this.clock = clock;
    this.budget = budget;
  }

  /** Call it after each turn. Returns when it needs the next, even if nothing else does. */
  public long checkIfDue() {
    long nowMillis = clock.monotonicMillis();
    if (nowMillis >= nextCheckMillis) {
      nextCheckMillis =
          nowMillis
              + Math.clamp(
                  MILLIS_A_REPLICA * replicas.size(), PERIOD_MILLIS, LONGEST_PERIOD_MILLIS);
      replicas.forEach(replica -> check(replica, nowMillis));
    }
    long dueMillis = submitted ? nowMillis : nextCheckMillis;
    submitted = false;
    return renewalMillis.isEmpty() ? Long.MAX_VALUE : dueMillis;
  }

  private void check(Replica replica, long nowMillis) {
    LedgerName name = replica.name();
    int limitMib = replica.inspect().limits().memoryMib();
    long usedBytes = replica.inspect().usedBytes();
    budget.noteLimit(name, limitMib);
    Command.MemoryShare share = budget.noteUse(name, usedBytes, replica.isCopying());
    if (share == null || share.percentFull(usedBytes) < NEAR_PERCENT) {
      renewalMillis.remove(name);
    } else if (nowMillis >= renewalMillis.getOrDefault(name, nowMillis)) {
      if (renewalMillis.put(name, nowMillis + RENEWAL_MILLIS) == null) {
        LOG.warn(
            "{} is near its share, and may refuse new work while this process is short of memory; raise -Xmx",
            name);
      }
      submitted = true;
      replica.submit(List.of(share), _ -> {});
    }
  }
}
