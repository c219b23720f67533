package org.tidewater.replica;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Which replicas a turn must visit, so that idle ones cost it nothing. Replicas go by number. */
final class Agenda {
  private record Alarm(long dueMillis, int replica) {}

  private final NavigableSet<Alarm> alarms =
      new TreeSet<>(Comparator.comparingLong(Alarm::dueMillis).thenComparingInt(Alarm::replica));
  private final long[] alarmMillis;
  private final boolean[] isWoken;
  private final ArrayDeque<Integer> woken = new ArrayDeque<>();

  Agenda(int replicas) {
    alarmMillis = new long[replicas];
    isWoken = new boolean[replicas];
    Arrays.fill(alarmMillis, Long.MAX_VALUE);
    IntStream.range(0, replicas).forEach(this::wake);
  }

  void wake(int replica) {
    if (!isWoken[replica]) {
      isWoken[replica] = true;
      woken.add(replica);
    }
  }

  /** Visits each replica that is woken or due. A visit returns when the next one is due. */
  void visit(long nowMillis, IntToLongFunction visitor) {
    while (!alarms.isEmpty() && alarms.first().dueMillis() <= nowMillis) {
      int replica = alarms.removeFirst().replica();
      alarmMillis[replica] = Long.MAX_VALUE;
      wake(replica);
    }
    for (int left = woken.size(); left > 0; left--) {
      int replica = woken.remove();
      isWoken[replica] = false;
      long due = visitor.applyAsLong(replica);
      if (due != alarmMillis[replica]) {
        alarms.remove(new Alarm(alarmMillis[replica], replica));
        alarmMillis[replica] = due;
        alarms.add(new Alarm(due, replica));
      }
    }
  }

  long nextDueMillis(long nowMillis) {
    if (!woken.isEmpty()) {
      return nowMillis;
    }
    return alarms.isEmpty() ? Long.MAX_VALUE : alarms.first().dueMillis();
  }
}
