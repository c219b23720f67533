package org.tidewater.cli.local;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Receipt;
import org.tidewater.network.client.Clients;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/**
 * Made-up trades between two ledgers. They are varied, since the compiler throws its work away when
 * real ones take a branch that it has never seen.
 */
final class PracticeTrades implements AutoCloseable {
  /** It shares its machine with a ledger at work. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final List<String> ACCOUNTS = List.of("a", "b/a", "b/b/a", "b/b/b/a", "c/a");
  private static final List<Asset> SHARES = Instruments.first(4);
  private static final long FUNDS = 1_000_000_000_000L;
  private static final int ONE_FAILS_IN = 32;

  /** Long enough for a guess to give way to a note, before it expires. */
  private static final Duration DOOMED = Duration.ofSeconds(10);

  private record Trade(InstructionRequest sale, InstructionRequest purchase) {}

  private final Clients clients;
  private final List<LedgerName> traders;
  private final Clients.Job job;
  private final RandomGenerator random = new SplittableRandom(0);
  private final AtomicInteger unsettledSides = new AtomicInteger();
  private int drawn;

  PracticeTrades(Clients clients, List<LedgerName> traders) {
    this.clients = clients;
    this.traders = traders;
    clients.follow(traders);
    job =
        clients.startJob(outcome ->
            unsettledSides.addAndGet(outcome.status() == InstructionStatus.SETTLED ? -1 : 0));
  }

  static List<Holding> holdingsOf(List<LedgerName> traders) {
    List<Holding> holdings = new ArrayList<>();
    for (LedgerName trader : traders) {
      for (String path : ACCOUNTS) {
        LedgerAccount account = new LedgerAccount(trader, path);
        holdings.add(new Holding(account, Instruments.CURRENCY, FUNDS));
        SHARES.forEach(share -> holdings.add(new Holding(account, share, FUNDS)));
      }
    }
    return holdings;
  }

  /** Up to so many by name, one by ticket, and a read. It returns once all have been taken. */
  void round(int most) {
    List<LedgerName> pair = random.nextBoolean() ? traders : traders.reversed();
    List<Trade> funded =
        Stream.generate(() -> byName(pair, draw(1 + random.nextInt(1_000), PATIENCE)))
            .limit(1 + random.nextInt(most))
            .toList();
    // Half of these are short, and none has a buyer.
    List<InstructionRequest> doomed =
        random
            .longs(funded.size() / ONE_FAILS_IN, 1, 2 * FUNDS)
            .mapToObj(units -> byName(pair, draw(units, DOOMED)).sale())
            .toList();
    unsettledSides.addAndGet(2 * funded.size() + 2);
    CompletableFuture.allOf(
            instruct(pair.getFirst(), funded.stream().map(Trade::sale)),
            instruct(pair.getLast(), funded.stream().map(Trade::purchase)),
            clients.of(pair.getFirst()).offer(doomed),
            byTicket(pair, draw(1, PATIENCE)),
            clients.of(pair.getLast()).operator().freshCondition())
        .join();
  }

  int unsettledSides() {
    return unsettledSides.get();
  }

  void awaitSettled() throws IOException {
    new Polling(PATIENCE)
        .await(() ->
            Optional.of("its practice trades had not all settled")
                .filter(_ -> unsettledSides() > 0));
  }

  private CompletableFuture<?> instruct(LedgerName ledger, Stream<InstructionRequest> sides) {
    return clients
        .of(ledger)
        .instruct(sides.toList())
        .thenAccept(results -> results.forEach(ItemResult::orThrow));
  }

  private CompletableFuture<Receipt> byTicket(List<LedgerName> pair, Trade trade) {
    return clients
        .of(pair.getFirst())
        .instruct(trade.sale())
        .thenApply(
            sold -> trade.purchase().with(InstructionField.TICKET, requireNonNull(sold.ticket())))
        .thenCompose(clients.of(pair.getLast())::instruct);
  }

  private Trade draw(long units, Duration term) {
    String reference = job.reference(drawn++);
    Instant deadline = Instant.ofEpochMilli(System.currentTimeMillis()).plus(term);
    Asset share = any(SHARES);
    long amount = random.nextLong(1, 1_000_000);
    return new Trade(
        InstructionRequest.deliver(reference, deadline)
            .leg(share, units, any(ACCOUNTS))
            .against(Instruments.CURRENCY, amount)
            .build(),
        InstructionRequest.receive(reference, deadline)
            .leg(share, units, any(ACCOUNTS))
            .against(Instruments.CURRENCY, amount)
            .build());
  }

  private static Trade byName(List<LedgerName> pair, Trade trade) {
    return new Trade(
        naming(pair.getLast(), trade.sale()), naming(pair.getFirst(), trade.purchase()));
  }

  private static InstructionRequest naming(LedgerName other, InstructionRequest side) {
    return side.with(InstructionField.COUNTERPARTY, other.value())
        .with(InstructionField.BY_NAME, true)
        .with(InstructionField.COMMON_ID, side.reference());
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Override
  public void close() {
    job.close();
  }
}
