package org.tidewater.harness.exercise;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.harness.history.HistoryEntry.Change;
import org.tidewater.harness.history.SentOrder;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/** The mix of work: each call to {@link #next} draws one piece and sees it through. */
final class WorkMix {
  private static final long PATIENCE_MILLIS = 20_000;

  private final RecordingClients allClients;
  private final Map<LedgerName, Queue<HashLock>> internalHashes = new ConcurrentHashMap<>();

  WorkMix(RecordingClients allClients) {
    this.allClients = allClients;
  }

  /** The hashes of internal deals, by the ledger that decides them. */
  Map<LedgerName, List<HashLock>> internalHashes() {
    Map<LedgerName, List<HashLock>> hashes = new TreeMap<>();
    internalHashes.forEach((ledger, own) -> hashes.put(ledger, List.copyOf(own)));
    return hashes;
  }

  void next(SplittableRandom random) throws IOException, InterruptedException {
    int kind = random.nextInt(100);
    Asset asset = RecordingClients.pick(RecordingClients.ASSETS, random);
    if (kind < 72) {
      List<Asset> legs =
          List.of(
              RecordingClients.pick(RecordingClients.SECURITIES, random), RecordingClients.CASH);
      play(draw(allClients.institutions(), legs, random), random);
    } else if (kind < 90) {
      play(draw(allClients.holders(asset), List.of(asset), random), random);
    } else if (kind < 97) {
      move(asset, random);
    } else {
      changeSupply(asset, random);
    }
  }

  private PlannedDeal draw(
      List<RecordingClient> callers, List<Asset> assets, SplittableRandom random) {
    RecordingClient seller = RecordingClients.pick(callers, random);
    // Only an institution can deal with itself.
    boolean alone = allClients.institutions().contains(seller) && random.nextInt(3) == 0;
    RecordingClient buyer =
        RecordingClients.pick(
            callers.stream().filter(caller -> alone || !caller.equals(seller)).toList(), random);
    Map<Asset, Long> sizes = new TreeMap<>();
    assets.forEach(asset -> sizes.put(asset, random.nextLong(10, RecordingClients.LARGEST)));
    // A few deadlines are too near, or only just far enough.
    long millis =
        random.nextInt(20) == 0 ? random.nextLong(5_000, 9_000) : random.nextLong(10_500, 19_000);
    PlannedDeal deal =
        allClients.deal(
            seller,
            buyer,
            caller -> split(caller, sizes, random),
            RecordingClients.inMillis(millis));
    return switch (millis < 10_500 ? -1 : random.nextInt(12)) {
      case 0 ->
          deal.deferred(
              random.nextBoolean(), RecordingClients.inMillis(random.nextLong(3_000)), false);
      case 1 -> deal.deferred(random.nextBoolean(), null, true);
      default -> deal;
    };
  }

  private static Map<Asset, Map<String, Long>> split(
      RecordingClient caller, Map<Asset, Long> sizes, SplittableRandom random) {
    Map<Asset, Map<String, Long>> legs = new TreeMap<>();
    int parts = random.nextInt(8) == 0 ? 4 : 1;
    sizes.forEach((asset, units) -> {
      Map<String, Long> shares = new TreeMap<>();
      for (int part = 0; part < parts; part++) {
        shares.merge(account(caller, random), (units + part) / parts, Long::sum);
      }
      legs.put(asset, shares);
    });
    return legs;
  }

  private static String account(RecordingClient caller, SplittableRandom random) {
    OwnAccounts accounts = caller.accounts();
    return random.nextInt(8) == 0
        ? accounts.thin()
        : RecordingClients.pick(accounts.ample(), random);
  }

  private void play(PlannedDeal deal, SplittableRandom random)
      throws IOException, InterruptedException {
    PlannedDeal.Side first = deal.first();
    String ticket =
        OrderSender.instruct(deal, first, null, random).map(Receipt::ticket).orElse(null);
    if (ticket == null) {
      return;
    }
    noteIfInternal(first, ticket);
    int punctuality = random.nextInt(20);
    boolean secondAnswered = false;
    if (punctuality > 0) {
      Thread.sleep(punctuality == 1 ? random.nextLong(8_000) : 0);
      secondAnswered = OrderSender.instruct(deal, deal.second(), ticket, random).isPresent();
    }
    boolean ofSecond = secondAnswered && random.nextBoolean();
    if (first.held() || (secondAnswered && deal.second().held())) {
      releaseLater(deal, first.held() ? first : deal.second(), random);
    } else {
      followUp(deal, ofSecond ? deal.second() : first, ofSecond ? ticket : null, random);
    }
  }

  /** One hold in five is never released. */
  private static void releaseLater(PlannedDeal deal, PlannedDeal.Side side, SplittableRandom random)
      throws InterruptedException {
    Thread.sleep(random.nextLong(3_000));
    if (random.nextInt(5) > 0) {
      control(deal, side, Change.RELEASE, random);
    }
  }

  /** Always at a named replica, so that the history shows every copy that was sent. */
  private static void control(
      PlannedDeal deal, PlannedDeal.Side side, Change change, SplittableRandom random)
      throws InterruptedException {
    RecordingClient caller = side.caller();
    OrderSender.insist(
        deal.deadline(),
        () ->
            caller.control(
                RecordingClients.pick(caller.replicas(), random), side.reference(), change));
  }

  /** Cancels, holds, resends or contradicts an acknowledged order: mid-flight, or seconds later. */
  private static void followUp(
      PlannedDeal deal, PlannedDeal.Side side, @Nullable String ticket, SplittableRandom random)
      throws InterruptedException {
    int kind = random.nextInt(20);
    if (kind == 6 || kind == 7) {
      control(deal, side, Change.HOLD, random);
      releaseLater(deal, side, random);
    } else if (kind == 8) {
      control(deal, side, Change.PRIORITISE, random);
    }
    if (kind >= 6) {
      return;
    }
    Thread.sleep(random.nextLong(random.nextInt(3) == 0 ? 10_000 : 30));
    RecordingClient caller = side.caller();
    OrderSender.insist(
        deal.deadline(),
        () ->
            switch (kind) {
              case 0, 1 -> caller.query(caller.anywhere(random), side.reference(), true);
              case 2 -> caller.submit(caller.anywhere(random), deal.order(side, ticket, 1));
              default -> caller.submit(caller.anywhere(random), deal.order(side, ticket, 0));
            });
  }

  private void noteIfInternal(PlannedDeal.Side side, String ticket) {
    Integer stepsUp = side.internal();
    if (stepsUp != null) {
      LedgerName decider =
          allClients.topology().route(side.caller().name(), Tree.CASH).get(stepsUp);
      internalHashes
          .computeIfAbsent(decider, _ -> new ConcurrentLinkedQueue<>())
          .add(Ticket.parse(ticket).hash());
    }
  }

  private void move(Asset asset, SplittableRandom random) throws IOException, InterruptedException {
    RecordingClient caller = RecordingClients.pick(allClients.holders(asset), random);
    String from = account(caller, random);
    String to =
        RecordingClients.pick(
            caller.accounts().ample().stream().filter(a -> !a.equals(from)).toList(), random);
    MoveRequest move =
        MoveRequest.of(
            caller.newReference(), from, to, asset, random.nextLong(1, RecordingClients.LARGEST));
    OrderSender.submit(
        caller, new SentOrder.Move(move), RecordingClients.inMillis(PATIENCE_MILLIS), random);
  }

  private void changeSupply(Asset asset, SplittableRandom random)
      throws IOException, InterruptedException {
    RecordingClient root = allClients.root(asset);
    SupplyRequest request =
        SupplyRequest.of(
            root.newReference(),
            account(root, random),
            asset,
            random.nextLong(1, RecordingClients.LARGEST));
    SentOrder order =
        random.nextBoolean() ? new SentOrder.Issue(request) : new SentOrder.Redeem(request);
    OrderSender.submit(root, order, RecordingClients.inMillis(PATIENCE_MILLIS), random);
  }
}
