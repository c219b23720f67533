package org.tidewater.server.translate;

import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.Remedies;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Health;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.ClockAlarm;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.StoreStatus;

/** All the alarms of a replica, by the names that its status, its metrics and its log give them. */
public final class Alarms {
  private static final int NEAR_PERCENT = 75;

  private Alarms() {}

  /** How often each has been raised, which for most is 0. */
  public static SortedMap<String, Long> all(Replica replica, Health health) {
    SortedMap<String, Long> alarms = new TreeMap<>();
    for (Alarm alarm : Alarm.values()) {
      alarms.put(Json.name(alarm), health.alarms().getOrDefault(alarm, 0L));
    }
    if (replica.fitness() == Fitness.DISKS_OLD) {
      alarms.put(Json.name(Alarm.HALTED), 1L);
    }
    Set<ClockAlarm> ofClocks = replica.clockAlarms();
    for (ClockAlarm alarm : ClockAlarm.values()) {
      alarms.put(Json.name(alarm), ofClocks.contains(alarm) ? 1L : 0L);
    }
    alarms.put(Remedies.HISTORY_INCOMPLETE, replica.lacksHistory() ? 1L : 0L);
    Set<StoreStatus.Trouble> ofStore = replica.objectStore().troubles();
    for (StoreStatus.Trouble alarm : StoreStatus.Trouble.values()) {
      alarms.put(Json.name(alarm), ofStore.contains(alarm) ? 1L : 0L);
    }
    LedgerReader books = replica.inspect();
    alarms.put(Remedies.POSTINGS_EXPIRING, books.oldPostings().expiring() ? 1L : 0L);
    useOfLimits(books, health)
        .forEach((limit, used) -> {
          long most = books.limits().of(limit);
          boolean near = most > 0 && 100 * used >= NEAR_PERCENT * most;
          alarms.put(Json.name(limit) + Remedies.NEAR_LIMIT, near ? 1L : 0L);
        });
    return alarms;
  }

  public static SortedMap<String, Long> raised(Replica replica, Health health) {
    SortedMap<String, Long> alarms = all(replica, health);
    alarms.values().removeIf(count -> count == 0);
    return alarms;
  }

  /** Whether it has started, and does not yet have the answers that would let it take part. */
  public static boolean awaitsOthers(Replica replica) {
    return (replica.fitness() == Fitness.PROBING || replica.fitness() == Fitness.WITH_KEEPER)
        && replica.keeper().state() != KeeperStatus.State.LOADING;
  }

  /** Of the limits at which a ledger refuses its own clients. */
  public static Map<Limit, Long> useOfLimits(LedgerReader books, Health health) {
    return Map.of(
        Limit.ACCOUNTS,
        (long) health.accounts(),
        Limit.OPEN_INSTRUCTIONS,
        books.openWeight(),
        Limit.KEPT_INSTRUCTIONS,
        books.keptWeight() + books.openWeight(),
        Limit.MEMORY_MIB,
        books.usedBytes() >> 20);
  }
}
