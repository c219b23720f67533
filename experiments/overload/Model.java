package org.tidewater.ledger;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.tidewater.ledger.LoadModel.Bottleneck;
import org.tidewater.ledger.LoadModel.Trade;

/** Runs the tests' LoadModel at full size. Arguments: CASE INSTITUTIONS BOTTLENECK CAPACITY BEAT_MS. */
public final class Model {
  public static void main(String[] args) {
    int institutions = Integer.parseInt(args[1]);
    int capacity = Integer.parseInt(args[3]);
    LoadModel model =
        new LoadModel(institutions, Bottleneck.valueOf(args[2]), capacity, Long.parseLong(args[4]));
    model.restsTogether = Boolean.getBoolean("restsTogether");
    model.absentBuyers = Integer.getInteger("absentBuyers", 0);
    model.shufflesBuyers = Boolean.getBoolean("shufflesBuyers");
    String result =
        switch (args[0]) {
          case "spikes" -> spikes(model, capacity);
          case "over3" -> overload(model, capacity, 3 * capacity);
          case "over1.3" -> overload(model, capacity, 13 * capacity / 10);
          case "stall" -> stall(model, capacity);
          case "pause67" -> pause(model, capacity, 67, 2_000);
          case "pause85" -> pause(model, capacity, 85, 2_000);
          case "pause50" -> pause(model, capacity, 50, 5_000);
          case "spikes85" -> standingSpikes(model, capacity);
          case "busy-date" -> busyDate(model, capacity);
          case "buyer" -> slowBuyer(model, capacity);
          case "halved" -> halved(model, capacity);
          case "date" -> date(model, capacity, 1);
          case "dates" -> date(model, capacity, institutions / 2);
          default -> throw new IllegalArgumentException("no such case: " + args[0]);
        };
    System.out.printf(
        "%s: %s; C refunded %d locks and M %d%n   %% of capacity each second: %s%n",
        String.join(" ", args),
        result,
        model.net.health("C").refundedLocks(),
        model.net.health("M").refundedLocks(),
        LongStream.range(0, model.now() / 1_000)
            .mapToObj(s -> "" + 100 * model.settledASecond(1_000 * s, 1_000 * s + 1_000) / capacity)
            .collect(Collectors.joining(" ")));
  }

  private static String spikes(LoadModel model, int capacity) {
    model.offer(capacity * 6 / 10, 3_000);
    model.offer(capacity * 12 / 10, 1_000);
    model.offer(capacity * 6 / 10, 3_000);
    model.offer(0, 8_000);
    return "p99 %d ms, %d put off".formatted(model.p99(_ -> true), model.putOffs());
  }

  private static String overload(LoadModel model, int capacity, int rate) {
    model.offer(rate, 25_000);
    List<Trade> light =
        model.trades.stream().filter(t -> t.seller.equals("i5") && t.dueMillis < 15_000).toList();
    return "%d%% of capacity, %d ms of work open, %d accepted and expired, %d lapsed, the sixth seller settled %d%%"
        .formatted(
            100 * model.settledASecond(2_000, 25_000) / capacity,
            500L * model.openInstructions() / capacity,
            model.trades.stream().filter(t -> !t.isSettled() && t.settledSides == 0 && t.toldMillis < Long.MAX_VALUE).count(),
            model.net.health("C").attempts().lapsed(),
            100 * light.stream().filter(Trade::isSettled).count() / light.size());
  }

  private static String stall(LoadModel model, int capacity) {
    model.offer(capacity / 2, 2_000);
    model.stall("cust0", capacity / 2, 3_000);
    long endMillis = model.now();
    model.offer(capacity / 2, 20_000);
    model.offer(0, 5_000);
    return "waits under 1 s from %d ms after it, %d put off, %d lost"
        .formatted(model.lastSlowMillis() - endMillis, model.putOffs(), model.trades.stream().filter(t -> !t.isSettled()).count());
  }

  private static String pause(LoadModel model, int capacity, int percent, long millis) {
    int rate = capacity * percent / 100;
    model.offer(rate, 3_300);
    model.stallAll(rate, millis);
    long endMillis = model.now();
    model.offer(rate, 25_000);
    model.offer(0, 8_000);
    return "waits under 1 s from %d ms after it (the backlog needs %d), %s"
        .formatted(model.lastSlowMillis() - endMillis, millis * percent / (100 - percent), losses(model));
  }

  /** One second in ten has twice the load of the others, and the mean is 85% of capacity. */
  private static String standingSpikes(LoadModel model, int capacity) {
    int rate = capacity * 85 / 110;
    for (int round = 0; round < 3; round++) {
      model.offer(rate, 4_300);
      model.offer(2 * rate, 1_000);
      model.offer(rate, 4_700);
    }
    model.offer(0, 8_000);
    return losses(model);
  }

  private static String losses(LoadModel model) {
    return "p99 %d ms, %d put off, %d lost"
        .formatted(model.p99(_ -> true), model.putOffs(), model.trades.stream().filter(t -> !t.isSettled()).count());
  }

  /** Two seconds' work falls due on a network that is offered twice its capacity. */
  private static String busyDate(LoadModel model, int capacity) {
    model.offer(2 * capacity, 4_000);
    List<Trade> dated = model.addDate(2 * capacity, 1, 4_000);
    model.offer(2 * capacity, 22_000);
    return "%d of %d settled".formatted(dated.stream().filter(Trade::isSettled).count(), dated.size());
  }

  /** For the bottleneck BUYERS_BANK. */
  private static String slowBuyer(LoadModel model, int capacity) {
    model.offerTo("i1", 2 * capacity, 60_000);
    return "%d%% of capacity".formatted(100 * model.settledASecond(2_000, 60_000) / capacity);
  }

  /** At 90% of capacity the machine stalls for 3 s, and comes back at half its speed. */
  private static String halved(LoadModel model, int capacity) {
    int rate = capacity * 9 / 10;
    model.offer(rate, 4_000);
    model.stallAll(rate, 3_000);
    model.halveCapacity();
    model.offer(rate, 30_000);
    return "%d%% of the new capacity, %d lapsed"
        .formatted(200 * model.settledASecond(7_000, 37_000) / capacity, model.net.health("C").attempts().lapsed());
  }

  private static String date(LoadModel model, int capacity, int pairs) {
    int crowd = 8 * capacity;
    List<Trade> dated = model.openDate(crowd, pairs, capacity / 50, 15_000);
    long lastMillis = dated.stream().filter(Trade::isSettled).mapToLong(t -> t.toldMillis).max().orElseThrow();
    long settled = dated.stream().filter(Trade::isSettled).count();
    return "%d%% settled, at %d%% of capacity; bystanders' p99 %d ms"
        .formatted(100 * settled / crowd, 100_000 * settled / (lastMillis - 3_000) / capacity, model.p99(t -> t.sale.notBeforeMillis() == 0));
  }
}
