package org.tidewater.ledger;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.value.LedgerName;

/** Runs a network whose hops take time, so that even a refused transfer stays locked a while. */
record SlowLinks(TestNetwork net, long hopMillis) {
  /** Each message moves one hop. If there is none, time passes until a timer, or until then. */
  void step(long untilMillis) {
    List<Runnable> deliveries = new ArrayList<>();
    net.ledgers.forEach((from, ledger) -> {
      for (Link link : ledger.links().all()) {
        String to = link.neighbour().value();
        long received = net.ledgers.get(to).links().get(new LedgerName(from)).received();
        for (long left = link.sent() - received; left > 0; left--) {
          deliveries.add(() -> net.step(from, to));
        }
      }
    });
    long dueMillis =
        net.ledgers.values().stream().mapToLong(Ledger::nextTimerMillis).min().orElseThrow();
    net.tickAt(
        deliveries.isEmpty()
            ? Math.max(net.nowMillis + 1, Math.min(dueMillis, untilMillis))
            : net.nowMillis + hopMillis);
    deliveries.forEach(Runnable::run);
  }

  void pass(long millis) {
    long untilMillis = net.nowMillis + millis;
    while (net.nowMillis < untilMillis) {
      step(untilMillis);
    }
  }
}
