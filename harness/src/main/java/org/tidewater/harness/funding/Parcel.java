package org.tidewater.harness.funding;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.tidewater.harness.workload.Holding;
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

  /** One transfer: one asset, shared among some accounts. */
  record Block(Asset asset, Map<String, Long> amounts) {
    long total() {
      return amounts.values().stream().reduce(0L, Math::addExact);
    }
  }

  private record Destination(LedgerName ledger, Tree tree) {}

  /** As few transfers as will do. Ledgers take turns, so that they all work at once. */
  static List<Parcel> pack(List<Holding> holdings) {
    Map<Destination, Map<Asset, Map<String, Long>>> sorted = new LinkedHashMap<>();
    for (Holding holding : holdings) {
      sorted
          .computeIfAbsent(
              new Destination(holding.account().ledger(), holding.asset().tree()),
              _ -> new TreeMap<>())
          .computeIfAbsent(holding.asset(), _ -> new LinkedHashMap<>())
          .merge(holding.account().path(), holding.amount(), Math::addExact);
    }
    List<Parcel> parcels = new ArrayList<>();
    sorted.forEach((destination, assets) -> parcels.addAll(pack(destination, blocks(assets))));
    parcels.sort(comparingInt(Parcel::turn));
    return parcels;
  }

  private static List<Block> blocks(Map<Asset, Map<String, Long>> assets) {
    List<Block> blocks = new ArrayList<>();
    assets.forEach((asset, amounts) ->
        amounts.keySet().stream()
            .gather(Gatherers.windowFixed(MAX_ALLOCATIONS_A_BLOCK))
            .forEach(accounts -> {
              Map<String, Long> part = new LinkedHashMap<>();
              accounts.forEach(account -> part.put(account, amounts.get(account)));
              blocks.add(new Block(asset, part));
            }));
    return blocks;
  }

  private static List<Parcel> pack(Destination to, List<Block> blocks) {
    List<Parcel> parcels = new ArrayList<>();
    int start = 0;
    int allocations = 0;
    for (int end = 1; end <= blocks.size(); end++) {
      allocations += blocks.get(end - 1).amounts().size();
      if (end == blocks.size() || end - start == MAX_BLOCKS || allocations >= MAX_ALLOCATIONS) {
        parcels.add(new Parcel(to.ledger(), to.tree(), blocks.subList(start, end), parcels.size()));
        start = end;
        allocations = 0;
      }
    }
    return parcels;
  }
}
