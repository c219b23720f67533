package org.tidewater.server.metrics;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.text.Remedies;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.port.Clock;
import org.tidewater.server.config.Heap;
import org.tidewater.server.memory.MemoryBudget;
import org.tidewater.server.translate.Alarms;

/**
 * Logs each change in a ledger's alarms, overdue locks and stalled links, a start that lasts, and a
 * limit that has outgrown the heap. Used on the loop.
 */
public final class AlarmLog {
  private static final Logger LOG = LoggerFactory.getLogger(AlarmLog.class);

  private static final int PERIOD_MILLIS = 1_000;
  private static final int LONG_START_CHECKS = 15;

  private final List<Replica> replicas;
  private final Clock clock;
  private final Map<LedgerName, SortedSet<String>> logged = new HashMap<>();
  private final Map<LedgerName, Integer> checksWhileStarting = new HashMap<>();
  private long nextCheckMillis;
  private long loggedMib;

  public AlarmLog(List<Replica> replicas, Clock clock) {
    this.replicas = replicas;
    this.clock = clock;
  }

  /** Call it after each turn. Even a group at rest has some, so an idle host needs no timer. */
  public void checkIfDue() {
    if (clock.monotonicMillis() >= nextCheckMillis) {
      nextCheckMillis = clock.monotonicMillis() + PERIOD_MILLIS;
      check();
    }
  }

  /** What it last logged of that ledger. */
  public SortedSet<String> standing(LedgerName ledger) {
    return logged.getOrDefault(ledger, Collections.emptySortedSet());
  }

  private void check() {
    for (Replica replica : replicas) {
      // While it catches up, its books are old and every lock in them would look overdue.
      // One that has only lost its leader may be all that is left to raise the alarm.
      ReplicaStatus status = replica.status();
      if (status.isCaughtUp()
          || (status.leader().isEmpty() && logged.containsKey(replica.name()))) {
        check(replica.name(), troubles(replica));
      }
      checkStart(replica);
    }
    long totalMib = MemoryBudget.OWN.limitsMib();
    if (totalMib != loggedMib && !MemoryBudget.OWN.holds(totalMib)) {
      LOG.warn("not ready: {}, and restart it", Heap.whyTooSmall(totalMib));
    }
    loggedMib = totalMib;
  }

  /** Says once why a start lasts, when it has lasted longer than peers usually take to answer. */
  private void checkStart(Replica replica) {
    if (!Alarms.awaitsOthers(replica)) {
      checksWhileStarting.remove(replica.name());
    } else if (checksWhileStarting.merge(replica.name(), 1, Integer::sum) == LONG_START_CHECKS) {
      String ledger = replica.name().value();
      LOG.warn(
          "{}: this replica {}", ledger, Remedies.ofRestart(ledger, replica.status().replica()));
    }
  }

  private void check(LedgerName ledger, SortedSet<String> troubles) {
    SortedSet<String> before = logged.put(ledger, troubles);
    if (!troubles.isEmpty() && !troubles.equals(before)) {
      LOG.warn("{} has alarms: {}", ledger, String.join(", ", troubles));
    } else if (troubles.isEmpty() && before != null && !before.isEmpty()) {
      LOG.info("{} has no alarm any more", ledger);
    }
  }

  private static SortedSet<String> troubles(Replica replica) {
    Health health = replica.inspect().health(replica.agreedMillis());
    SortedSet<String> troubles = new TreeSet<>();
    Alarms.raised(replica, health)
        .keySet()
        .forEach(alarm -> troubles.add(Remedies.explain(alarm.toUpperCase(Locale.ROOT))));
    health.stalledLinks().forEach(neighbour -> troubles.add("STALLED link to " + neighbour));
    if (health.overdueLocks() > 0) {
      troubles.add("OVERDUE locks");
    }
    return troubles;
  }
}
