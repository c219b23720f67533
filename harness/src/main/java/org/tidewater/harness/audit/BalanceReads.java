package org.tidewater.harness.audit;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.harness.workload.Trade;
import org.tidewater.network.client.Clients;
import org.tidewater.network.client.Parallel;
import org.tidewater.network.holding.AssetPosition;

/**
 * An open loop of fresh reads. Each asks for a balance that a trade is changing or has just
 * changed, which is where a stale answer would show. One in ten asks for the group above it.
 */
public final class BalanceReads {
  private static final int AFTER_BUYER_MILLIS = 1_000;
  private static final int ROLL_UP_ONE_IN = 10;
  private static final int CONNECTIONS_AT_ONCE = 32;

  private record Due(AssetPosition subject, long atMillis) {}

  private final Clients clients;
  private final List<Due> plan = new ArrayList<>();

  /** Plans this many reads a second on average, and opens the connections that they will use. */
  public BalanceReads(List<Trade> trades, int perSecond, Clients clients) {
    this.clients = clients;
    RandomGenerator random = new SplittableRandom(trades.size());
    long spanMillis = trades.stream().mapToLong(Trade::buyerAtMillis).max().orElse(0);
    for (long left = Math.ceilDiv(spanMillis * perSecond, 1_000); left > 0; left--) {
      Trade trade = trades.get(random.nextInt(trades.size()));
      AssetPosition debited = random.nextBoolean() ? trade.sellerShares() : trade.buyerCash();
      AssetPosition credited = random.nextBoolean() ? trade.buyerShares() : trade.sellerCash();
      AssetPosition leaf = random.nextBoolean() ? debited : credited;
      long fromMillis = Math.max(trade.sellerAtMillis(), trade.buyerAtMillis());
      plan.add(
          new Due(
              random.nextInt(ROLL_UP_ONE_IN) == 0 ? leaf.topGroup() : leaf,
              fromMillis + random.nextInt(AFTER_BUYER_MILLIS)));
    }
    plan.sort(comparingLong(Due::atMillis));
    Parallel.forEach(
        plan.stream().map(due -> due.subject().account().ledger()).distinct().toList(),
        CONNECTIONS_AT_ONCE,
        ledger -> clients.call(ledger, client -> client.balances(BalanceRequest.TOTALS)));
  }

  /** Returns once each read has its answer or has failed. The clock is the replay's. */
  public List<TimedRead> run(LongSupplier clock) throws InterruptedException {
    List<CompletableFuture<TimedRead>> readings = new ArrayList<>();
    for (Due due : plan) {
      Thread.sleep(Math.max(0, due.atMillis() - clock.getAsLong()));
      readings.add(read(due, clock));
    }
    return readings.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<TimedRead> read(Due due, LongSupplier clock) {
    AssetPosition subject = due.subject();
    BalanceRequest request =
        BalanceRequest.TOTALS
            .withAccount(subject.account().path())
            .withAsset(subject.asset().code());
    long sentMillis = clock.getAsLong();
    return clients
        .of(subject.account().ledger())
        .balances(request)
        .thenApply(
            page -> page.totals().stream().mapToLong(BalancePage.Holding::balanceUnits).sum())
        .exceptionally(failure -> isUnopened(failure) ? 0 : TimedRead.UNANSWERED)
        .thenApply(balance ->
            new TimedRead(subject, due.atMillis(), sentMillis, clock.getAsLong(), balance));
  }

  /** A workload may trade from an account that it never opens, which then holds nothing. */
  private static boolean isUnopened(Throwable failure) {
    ApiError error = ApiException.errorOf(failure);
    return error != null && error.code() == ErrorCode.UNKNOWN_ACCOUNT;
  }
}
