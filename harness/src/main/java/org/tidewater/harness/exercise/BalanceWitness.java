package org.tidewater.harness.exercise;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Outcome;
import org.tidewater.harness.history.History;
import org.tidewater.network.holding.Instruments;
import org.tidewater.protocol.value.Asset;

/**
 * Makes one deal at a time in two assets of its own, so each balance has exactly one right value.
 * The moment either party is told, it reads at both parties and at all their ancestors.
 */
record BalanceWitness(RecordingClients allClients, Asset security, Asset currency) {
  private static final List<String> CURRENCIES = List.of("EUR", "JPY", "KWD", "GBP", "CHF", "CAD");
  private static final long DEADLINE_MILLIS = 12_000;
  private static final Duration PAUSE = Duration.ofMillis(400);

  static List<BalanceWitness> upTo(int count, RecordingClients allClients) {
    return IntStream.range(0, Math.min(count, CURRENCIES.size()))
        .mapToObj(i ->
            new BalanceWitness(allClients, Instruments.isin(100 + i), Asset.of(CURRENCIES.get(i))))
        .toList();
  }

  List<Asset> assets() {
    return List.of(security, currency);
  }

  void next(SplittableRandom random) throws IOException, InterruptedException {
    PlannedDeal deal = draw(random);
    if (OrderSender.instruct(deal, random).isPresent()) {
      CompletableFuture<Outcome> seller = deal.seller().outcome();
      CompletableFuture<Outcome> buyer = deal.buyer().outcome();
      long leftMillis = Duration.between(Instant.now(), deal.deadline()).toMillis();
      Object told =
          CompletableFuture.anyOf(seller, buyer)
              .completeOnTimeout(null, leftMillis, TimeUnit.MILLISECONDS)
              .join();
      boolean settled =
          told instanceof Outcome first && first.status() == InstructionStatus.SETTLED;
      // A party that is cut off must keep refusing to answer until it has booked the settlement.
      while (settled) {
        readAlongRoutes(deal, random);
        if ((seller.isDone() && buyer.isDone()) || Instant.now().isAfter(deal.deadline())) {
          break;
        }
        Thread.sleep(PAUSE);
      }
    }
    Thread.sleep(PAUSE);
  }

  private PlannedDeal draw(SplittableRandom random) {
    List<RecordingClient> callers = new ArrayList<>(allClients.institutions());
    Collections.shuffle(callers, random);
    List<Asset> assets =
        random.nextInt(4) == 0 ? List.of(RecordingClients.pick(assets(), random)) : assets();
    long units = random.nextLong(1, RecordingClients.LARGEST);
    return allClients.deal(
        callers.get(0),
        callers.get(1),
        caller ->
            assets.stream()
                .collect(
                    Collectors.toMap(
                        asset -> asset, _ -> Map.of(caller.accounts().witness(), units))),
        RecordingClients.inMillis(DEADLINE_MILLIS));
  }

  private void readAlongRoutes(PlannedDeal deal, SplittableRandom random)
      throws IOException, InterruptedException {
    try (JobGroup readers = new JobGroup()) {
      for (Asset asset : deal.seller().legs().keySet()) {
        BalanceRequest request = History.WHOLE_LEDGER.withAsset(asset.code());
        Stream.of(deal.seller(), deal.buyer())
            .flatMap(
                side -> allClients.topology().route(side.caller().name(), asset.tree()).stream())
            .distinct()
            .map(allClients::caller)
            .forEach(caller -> {
              int replica = RecordingClients.pick(caller.replicas(), random);
              readers.start(() -> caller.read(replica, request));
            });
      }
      readers.finish();
    }
  }
}
