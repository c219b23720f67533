package org.tidewater.cli.leave;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tidewater.api.json.Json;
import org.tidewater.cli.layout.LedgerSize;
import org.tidewater.cli.leave.LedgerAccess.Holdings;
import org.tidewater.cli.leave.LedgerAccess.Position;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.context.Memory;

/**
 * A ledger's limits, and how much of each is used. A new ledger that filled up after the transfers
 * would leave positions in transit, where nobody can trade them.
 */
record Room(String ledger, Map<String, Integer> limits, Map<String, Long> used) {
  /** Throws unless these accounts and positions fit beside those that it has. */
  void require(Holdings has, List<String> accounts, List<Position> positions) throws IOException {
    Set<String> open = Set.copyOf(has.accounts());
    Set<List<String>> held = has.positions().stream().map(Room::placeOf).collect(toSet());
    List<String> toOpen = accounts.stream().filter(one -> !open.contains(one)).toList();
    Map<String, Long> toHold =
        positions.stream()
            .filter(one -> !held.contains(placeOf(one)))
            .collect(groupingBy(Position::account, counting()));
    boolean hasTransit = open.stream().anyMatch(one -> one.startsWith(Transit.IN));
    require(Limit.ACCOUNTS, used(Limit.ACCOUNTS) + toOpen.size() + (hasTransit ? 0 : 1));

    if (limit(Limit.MEMORY_MIB) != Limits.NO_MEMORY_LIMIT) {
      long bytes =
          (long) toOpen.size() * LedgerSize.ACCOUNT_BYTES
              + toHold.values().stream()
                  .filter(count -> count > 1)
                  .mapToLong(
                      count -> LedgerSize.TABLE_BYTES + (count - 1) * LedgerSize.HOLDING_BYTES)
                  .sum();
      // Use is rounded down. Moves are taken beyond the accounts' share, which covers an error
      // here.
      long mib = used(Limit.MEMORY_MIB) + 1 + (bytes >> 20);
      require(Limit.MEMORY_MIB, Math.ceilDiv(100 * mib, Memory.ACCOUNTS_PERCENT));
    }
  }

  private void require(Limit limit, long needed) throws IOException {
    if (needed > limit(limit)) {
      throw new IOException(
          "%s has no room for the move; first run 'tidewater limits --raise %s=%d' there"
              .formatted(ledger, Json.name(limit), needed));
    }
  }

  private long limit(Limit limit) {
    return requireNonNull(limits.get(Json.name(limit)));
  }

  private long used(Limit limit) {
    return requireNonNull(used.get(Json.name(limit)));
  }

  private static List<String> placeOf(Position position) {
    return List.of(position.account(), position.asset());
  }
}
