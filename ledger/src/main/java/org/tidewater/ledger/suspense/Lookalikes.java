package org.tidewater.ledger.suspense;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.seal.PartKey;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;

/** Counts trades by what they moved, which is all that shows when a hash and a mark do not. */
final class Lookalikes {
  private record Look(Direction direction, Leg leg) {}

  private static final Comparator<Look> ORDER =
      Comparator.comparing(Look::direction)
          .thenComparing(look -> look.leg().asset())
          .thenComparingLong(look -> look.leg().amount().units());

  private final Map<Look, Integer> counts = new TreeMap<>(ORDER);

  /** Those among them that may be parts of a larger trade. */
  private final NavigableMap<Look, Integer> parts = new TreeMap<>(ORDER);

  void count(Settlement settled, int change) {
    if (settled.kind() == Kind.TRADE && settled.leg().tree() == Tree.SECURITIES) {
      Look look = new Look(settled.direction(), settled.leg());
      count(counts, look, change);
      if (PartKey.mayBeOfAPart(settled.secret())) {
        count(parts, look, change);
      }
    }
  }

  private static void count(Map<Look, Integer> among, Look look, int change) {
    among.merge(look, change, (count, more) -> count + more == 0 ? null : count + more);
  }

  boolean has(Direction direction, Leg securities) {
    Look whole = new Look(direction, securities);
    Leg least =
        new Leg(securities.asset(), new Amount(PartRule.leastOf(securities.amount().units())));
    return counts.containsKey(whole) || !parts.subMap(new Look(direction, least), whole).isEmpty();
  }
}
