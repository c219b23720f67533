package org.tidewater.harness.exercise;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** Every ledger's caller, and the assets that they deal in. */
record RecordingClients(Topology topology, Map<LedgerName, RecordingClient> callers) {
  static final List<Asset> SECURITIES =
      IntStream.rangeClosed(1, 3).mapToObj(Instruments::isin).toList();
  static final Asset CASH = Instruments.CURRENCY;
  static final List<Asset> ASSETS = Stream.concat(SECURITIES.stream(), Stream.of(CASH)).toList();

  /** The most that one deal moves of an asset. */
  static final int LARGEST = 1_000;

  static <T> T pick(List<T> items, RandomGenerator random) {
    return items.get(random.nextInt(items.size()));
  }

  static Instant inMillis(long millis) {
    return Instant.ofEpochMilli(System.currentTimeMillis() + millis);
  }

  RecordingClient caller(LedgerName ledger) {
    return requireNonNull(callers.get(ledger));
  }

  List<RecordingClient> institutions() {
    return topology.names(LedgerKind.INSTITUTION).stream().map(this::caller).toList();
  }

  /** The ledgers that can hold an asset, its root among them. */
  List<RecordingClient> holders(Asset asset) {
    return topology.members().stream()
        .filter(member -> member.kind().isIn(asset.tree()))
        .map(member -> caller(member.name()))
        .toList();
  }

  RecordingClient root(Asset asset) {
    return caller(topology.root(asset.tree()));
  }

  /** A deal in which {@code legs} says how each of the two callers splits each asset. */
  PlannedDeal deal(
      RecordingClient seller,
      RecordingClient buyer,
      Function<RecordingClient, Map<Asset, Map<String, Long>>> legs,
      Instant deadline) {
    return new PlannedDeal(
        PlannedDeal.Side.of(seller, buyer, topology, legs.apply(seller)),
        PlannedDeal.Side.of(buyer, seller, topology, legs.apply(buyer)),
        deadline);
  }
}
