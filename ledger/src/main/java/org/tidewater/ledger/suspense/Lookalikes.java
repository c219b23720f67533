package org.tidewater.ledger.suspense;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;

/** Counts trades by what they moved, which is all that shows when a hash and a mark do not. */
final class Lookalikes {
  private record Look(Direction direction, Leg leg) {}

  private final Map<Look, Integer> counts =
      new TreeMap<>(
          Comparator.comparing(Look::direction)
              .thenComparing(look -> look.leg().asset())
              .thenComparingLong(look -> look.leg().amount().units()));

  void count(Settlement settled, int change) {
    if (settled.kind() == Kind.TRADE && settled.leg().tree() == Tree.SECURITIES) {
      counts.merge(
          new Look(settled.direction(), settled.leg()),
          change,
          (count, more) -> count + more == 0 ? null : count + more);
    }
  }

  boolean has(Direction direction, Leg securities) {
    return counts.containsKey(new Look(direction, securities));
  }
}
