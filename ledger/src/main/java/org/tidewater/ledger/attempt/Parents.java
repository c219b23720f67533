package org.tidewater.ledger.attempt;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Tree;

/** What a party needs to know of its ledger's way up each tree. */
public record Parents(Function<Tree, Relay> relays) {
  /**
   * So one ledger retries at most 250 lapsed attempts a second, until they fill the longest rest.
   */
  private static final long STAGGER_MILLIS = 4;

  public Relay relay(Tree tree) {
    return relays.apply(tree);
  }

  public boolean hasRoomToExpect(Order.Settle order) {
    Split gets = order.gets();
    return gets == null
        || order.scope().stepsUp() == 0
        || relay(gets.asset().tree()).hasRoomToExpect();
  }

  /**
   * When this ledger is due to have booked a party's locks with these cut-offs; 0 if it has none.
   */
  public long rungMillis(Party row, @Nullable Cutoff paying, @Nullable Cutoff receiving) {
    return Math.max(
        rungMillis(row, Direction.OUT, paying), rungMillis(row, Direction.IN, receiving));
  }

  private long rungMillis(Party row, Direction direction, @Nullable Cutoff cutoff) {
    return cutoff == null || !row.has(direction)
        ? 0
        : relay(row.tree(direction)).rungMillis(cutoff);
  }

  /**
   * How long a party waits to ask again after its lock has lapsed. A stall ends with all its locks
   * refunded together, and their retries would otherwise crowd out every other trade.
   */
  long staggerMillis(Tree paidIn) {
    return STAGGER_MILLIS * relay(paidIn).lockCount() % Backoff.LONGEST_MILLIS;
  }
}
