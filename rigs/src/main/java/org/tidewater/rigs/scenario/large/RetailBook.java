package org.tidewater.rigs.scenario.large;

import static org.tidewater.rigs.scenario.large.LargeInstitution.BATCH;
import static org.tidewater.rigs.scenario.large.LargeInstitution.MAIN;
import static org.tidewater.rigs.scenario.large.LargeInstitution.UNITS;
import static org.tidewater.rigs.scenario.large.LargeInstitution.account;
import static org.tidewater.rigs.scenario.large.LargeInstitution.batchFrom;
import static org.tidewater.rigs.scenario.large.LargeInstitution.inBatches;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Receipt;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.Asset;

/** Accounts that each hold one of many instruments, and trade it among themselves. */
final class RetailBook {
  private static final int MOST_INSTRUMENTS = 12_000;

  /** Each takes two commits in a row. */
  private static final int BLOCKS_IN_FLIGHT = 12;

  /** A prime, so that trades visit every account, and far from the last. */
  private static final long STRIDE = 1_000_003;

  private final LargeInstitution large;
  private final int accounts;
  private final List<Asset> instruments;
  private int trades;
  private int topUps;

  RetailBook(LargeInstitution large, int accounts) {
    this.large = large;
    this.accounts = accounts;
    instruments =
        IntStream.rangeClosed(1, Math.min(MOST_INSTRUMENTS, accounts / 2))
            .mapToObj(Instruments::isin)
            .toList();
  }

  void stockUp() throws IOException {
    LedgerAccount main = new LedgerAccount(LargeInstitution.NAME, MAIN);
    large.network.fund(
        Stream.concat(Stream.of(Instruments.CURRENCY), instruments.stream())
            .map(asset -> new Holding(main, asset, accounts * UNITS))
            .toList(),
        _ -> {});
  }

  void open() {
    large.open(accounts, LargeInstitution::account);
  }

  void fund() {
    inBatches(
        accounts,
        first ->
            large
                .client
                .move(batchFrom(first, this::funding))
                .thenAccept(LargeInstitution::requireAccepted));
  }

  /** The same by transfers, each of one instrument to up to a thousand accounts. */
  void fundByBlocks() {
    int kinds = instruments.size();
    inBatches(
        Math.ceilDiv(accounts, kinds * BATCH) * kinds * BATCH,
        BLOCKS_IN_FLIGHT,
        item -> {
          int block = item / BATCH;
          int first = block / kinds * kinds * BATCH + block % kinds;
          List<String> holders =
              IntStream.iterate(first, number -> number < accounts, number -> number + kinds)
                  .limit(BATCH)
                  .mapToObj(LargeInstitution::account)
                  .toList();
          return holders.isEmpty()
              ? CompletableFuture.completedFuture(null)
              : large.spread(instrumentOf(first), first, holders);
        });
  }

  private MoveRequest funding(int number) {
    return MoveRequest.of("fund-" + number, MAIN, account(number), instrumentOf(number), UNITS);
  }

  /** One more unit for some account. */
  MoveRequest topUp() {
    int number = sellerIn(++topUps);
    return MoveRequest.of("top-up-" + topUps, MAIN, account(number), instrumentOf(number), 1);
  }

  private Asset instrumentOf(int account) {
    return instruments.get(account % instruments.size());
  }

  long sides() {
    return 2L * trades;
  }

  /** Settles at least so many more sides, and returns how long each batch of purchases took. */
  long[] trade(long sides) {
    int from = trades;
    int batches = (int) Math.ceilDiv(sides, 2 * BATCH);
    long[] millis = new long[batches];
    trades += batches * BATCH;
    inBatches(
        batches * BATCH,
        first ->
            large
                .client
                .instruct(batchFrom(from + first, this::sale))
                .thenCompose(sales -> buy(from + first, sales))
                .thenAccept(took -> millis[first / BATCH] = took.toMillis()));
    return millis;
  }

  private CompletableFuture<Duration> buy(int first, List<ItemResult<Receipt>> sales) {
    Instant start = Instant.now();
    return large
        .client
        .instruct(batchFrom(first, trade -> purchase(trade, sales.get(trade - first).orThrow())))
        .thenAccept(LargeInstitution::requireAccepted)
        .thenApply(_ -> Duration.between(start, Instant.now()));
  }

  private int sellerIn(int trade) {
    return (int) (trade * STRIDE % accounts);
  }

  private InstructionRequest sale(int trade) {
    return terms(InstructionRequest.deliver("sale-" + trade, large.deadline), sellerIn(trade))
        .build();
  }

  private InstructionRequest purchase(int trade, Receipt sale) {
    int next = sellerIn(trade) + instruments.size();
    int buyer = next < accounts ? next : next % instruments.size();
    return terms(InstructionRequest.receive("purchase-" + trade, large.deadline), buyer)
        .ticket(sale.ticket())
        .build();
  }

  private InstructionRequest.Builder terms(InstructionRequest.Builder side, int number) {
    return side.leg(instrumentOf(number), 1, account(number))
        .leg(Instruments.CURRENCY, 1, MAIN)
        .internal(0);
  }
}
