package org.tidewater.replica;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Which replicas a turn must visit, so that idle ones cost it next to nothing. Replicas go by
 * number. A host has a few hundred at most, and scanning their alarms is cheaper than sorting them.
 */
final class DueReplicas {
  private final long[] alarmMillis;
  private final boolean[] isWoken;

  /** A ring, in the order of waking. Each replica is in it at most once. */
  private final int[] woken;

  private int first;
  private int count;

  DueReplicas(int replicas) {
    alarmMillis = new long[replicas];
    isWoken = new boolean[replicas];
    woken = new int[replicas];
    Arrays.fill(alarmMillis, Long.MAX_VALUE);
    IntStream.range(0, replicas).forEach(this::wake);
  }

  void wake(int replica) {
    if (!isWoken[replica]) {
      isWoken[replica] = true;
      woken[(first + count++) % woken.length] = replica;
    }
  }

  void wakeBy(int replica, long millis) {
    alarmMillis[replica] = Math.min(alarmMillis[replica], millis);
  }

  /** Visits each replica that is woken or due. A visit returns when the next one is due. */
  void visit(long nowMillis, IntToLongFunction visitor) {
    for (int replica = 0; replica < alarmMillis.length; replica++) {
      if (alarmMillis[replica] <= nowMillis) {
        wake(replica);
      }
    }
    for (int left = count; left > 0; left--) {
      int replica = woken[first];
      first = (first + 1) % woken.length;
      count--;
      isWoken[replica] = false;
      alarmMillis[replica] = visitor.applyAsLong(replica);
    }
  }

  long nextDueMillis(long nowMillis) {
    if (count > 0) {
      return nowMillis;
    }
    long due = Long.MAX_VALUE;
    for (long alarm : alarmMillis) {
      due = Math.min(due, alarm);
    }
    return due;
  }
}
