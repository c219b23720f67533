package org.tidewater.server.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Shortage;
import org.tidewater.ledger.context.Memory;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.port.Clock;
import org.tidewater.server.config.ProcessMemory;

/** Has one loop's ledgers refuse new work while their process is short of memory. */
final class MemoryWatch {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryWatch.class);
  private static final long PERIOD_MILLIS = 20;

  /** Books that have not changed are cold, so a loop with many looks at them less often. */
  private static final long MILLIS_A_REPLICA = 5;

  private static final long LONGEST_PERIOD_MILLIS = 200;
  private static final long RENEWAL_MILLIS = Memory.SQUEEZE_MILLIS / 3;

  /** What a ledger was last told to refuse, and when it is to be told again. */
  private record Squeezed(Shortage shortage, long renewalMillis) {}

  private final List<Replica> replicas;
  private final Clock clock;
  private final ProcessMemory memory;

  private final Map<LedgerName, Squeezed> squeezed = new HashMap<>();

  private long nextCheckMillis;
  private boolean submitted;

  MemoryWatch(List<Replica> replicas, Clock clock, ProcessMemory memory) {
    this.replicas = replicas;
    this.clock = clock;
    this.memory = memory;
  }

  /** For a replica that has just applied something. */
  void check(int number) {
    check(replicas.get(number), clock.monotonicMillis());
  }

  /** Call it after each turn. Returns when it needs the next, even if nothing else does. */
  long checkIfDue() {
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
    return squeezed.isEmpty() ? Long.MAX_VALUE : dueMillis;
  }

  private void check(Replica replica, long nowMillis) {
    LedgerReader books = replica.inspect();
    ProcessMemory.Use use =
        new ProcessMemory.Use(books.limits().memoryMib(), books.usedBytes(), replica.isCopying());
    Shortage shortage = memory.shortageWith(replica.name(), use);
    Squeezed before = squeezed.get(replica.name());
    if (shortage == null) {
      squeezed.remove(replica.name());
      return;
    }
    boolean worse = before == null || shortage.compareTo(before.shortage()) > 0;
    if (worse) {
      LOG.warn(
          "{} takes no new {} while this process is short of memory; raise -Xmx",
          replica.name(),
          refusedIn(shortage));
    }
    if (before == null || worse || nowMillis >= before.renewalMillis()) {
      squeezed.put(replica.name(), new Squeezed(shortage, nowMillis + RENEWAL_MILLIS));
      submitted = true;
      replica.submit(List.of(new Command.Squeeze(shortage)), _ -> {});
    }
  }

  private static String refusedIn(Shortage shortage) {
    return switch (shortage) {
      case ACCOUNTS -> "accounts";
      case INSTRUCTIONS -> "accounts or instructions";
      case EXPECTS -> "work of its own or its children's";
    };
  }
}
