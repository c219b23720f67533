package org.tidewater.network.funding;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Holdings;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * Transfers between one ledger and one root that are sent as one batch.
 *
 * @param turn its place among that ledger's parcels in that tree
 */
record Parcel(LedgerName ledger, Tree tree, List<Block> blocks, int turn) {
  private static final int MAX_ALLOCATIONS_A_BLOCK = 1_000;
  private static final int MAX_ALLOCATIONS = 4_000;
  private static final int MAX_BLOCKS = 250;

  /** One transfer: some rows of the holdings, all of one asset. */
  static final class Block {
    private final Holdings holdings;
    private final int[] rows;

    private Block(Holdings holdings, int[] rows) {
      this.holdings = holdings;
      this.rows = rows;
    }

    Asset asset() {
      return holdings.get(rows[0]).asset();
    }

    long total() {
      return Arrays.stream(rows).mapToLong(holdings::amount).reduce(0, Math::addExact);
    }

    /** By account. Made for each use, since those of every block would take gigabytes. */
    Map<String, Long> amounts() {
      Map<String, Long> amounts = LinkedHashMap.newLinkedHashMap(rows.length);
      for (int row : rows) {
        amounts.merge(holdings.get(row).account().path(), holdings.amount(row), Math::addExact);
      }
      return amounts;
    }
  }

  private record Destination(LedgerName ledger, Tree tree) {}

  /**
   * As few transfers as will do for these rows. Ledgers take turns, so that they all work at once.
   */
  static List<Parcel> pack(Holdings holdings, IntStream rows) {
    Map<Destination, Map<Asset, IntStream.Builder>> sorted = new LinkedHashMap<>();
    rows.forEachOrdered(row -> {
      Holding holding = holdings.get(row);
      sorted
          .computeIfAbsent(
              new Destination(holding.account().ledger(), holding.asset().tree()),
              _ -> new LinkedHashMap<>())
          .computeIfAbsent(holding.asset(), _ -> IntStream.builder())
          .add(row);
    });
    List<Parcel> parcels = new ArrayList<>();
    sorted.forEach((destination, assets) ->
        parcels.addAll(pack(destination, blocks(holdings, assets.values()))));
    parcels.sort(comparingInt(Parcel::turn));
    return parcels;
  }

  private static List<Block> blocks(Holdings holdings, Collection<IntStream.Builder> assets) {
    List<Block> blocks = new ArrayList<>();
    for (IntStream.Builder asset : assets) {
      int[] rows = asset.build().toArray();
      for (int from = 0; from < rows.length; from += MAX_ALLOCATIONS_A_BLOCK) {
        int to = Math.min(rows.length, from + MAX_ALLOCATIONS_A_BLOCK);
        blocks.add(new Block(holdings, Arrays.copyOfRange(rows, from, to)));
      }
    }
    return blocks;
  }

  private static List<Parcel> pack(Destination to, List<Block> blocks) {
    List<Parcel> parcels = new ArrayList<>();
    int start = 0;
    int allocations = 0;
    for (int end = 1; end <= blocks.size(); end++) {
      allocations += blocks.get(end - 1).rows.length;
      if (end == blocks.size() || end - start == MAX_BLOCKS || allocations >= MAX_ALLOCATIONS) {
        parcels.add(new Parcel(to.ledger(), to.tree(), blocks.subList(start, end), parcels.size()));
        start = end;
        allocations = 0;
      }
    }
    return parcels;
  }
}
