package org.tidewater.cli.live;

import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Receipt;
import org.tidewater.harness.audit.Books;
import org.tidewater.harness.exercise.JobGroup;
import org.tidewater.protocol.value.LedgerName;

/** Two institutions trade both ways in the background, through whatever a test does meanwhile. */
public final class Trading implements AutoCloseable {
  /** Every reference starts with it. */
  public static final String REFERENCE = "background-deal-";

  private static final int TRADERS = 8;
  private static final Duration PAUSE = Duration.ofMillis(40);

  /** One trade. A side has no outcome if it was refused, or never instructed. */
  public record Deal(
      String reference,
      LedgerName seller,
      LedgerName buyer,
      long quantity,
      long amount,
      @Nullable String ticket,
      @Nullable InstructionStatus sold,
      @Nullable InstructionStatus bought) {
    public boolean isSettled() {
      return sold == InstructionStatus.SETTLED;
    }
  }

  private final LiveNetwork live;
  private final Duration timeToSettle;
  private final List<Books> opening;
  private final JobGroup traders = new JobGroup();
  private final Queue<Deal> deals = new ConcurrentLinkedQueue<>();
  private final AtomicLong started = new AtomicLong();
  private final AtomicLong newestSettled = new AtomicLong();
  private volatile boolean stopping;

  Trading(LiveNetwork live, LedgerName one, LedgerName other, Duration timeToSettle) {
    this.live = live;
    this.timeToSettle = timeToSettle;
    opening = live.books();
    for (int trader = 0; trader < TRADERS; trader++) {
      LedgerName seller = trader % 2 == 0 ? one : other;
      LedgerName buyer = trader % 2 == 0 ? other : one;
      traders.start(() -> {
        while (!stopping) {
          deal(seller, buyer);
          Thread.sleep(PAUSE);
        }
      });
    }
  }

  /** Waits until a trade that began well after this call has settled. */
  public void awaitMoreSettled() throws InterruptedException {
    long wanted = started.get() + 2 * TRADERS;
    LiveNetwork.await("more trades settle", () -> newestSettled.get() >= wanted);
  }

  /** Stops, and checks that every trade that was begun settled and that the books agree. */
  public List<Deal> finish() throws IOException, InterruptedException {
    List<Deal> all = finishAllowingRefusals();
    Reckoning.checkAllSettled(all);
    return all;
  }

  /** As {@link #finish}, but a trade may also have ended with nothing moved on either side. */
  public List<Deal> finishAllowingRefusals() throws IOException, InterruptedException {
    stopping = true;
    traders.finish();
    List<Deal> all = List.copyOf(deals);
    Reckoning.checkOutcomes(all);
    List<Books> closing = live.books();
    Reckoning.checkBalances(all, opening, closing);
    Reckoning.checkOmnibuses(live.topology(), closing);
    live.network().checkNoneCrashed();
    return all;
  }

  @Override
  public void close() {
    traders.close();
  }

  private void deal(LedgerName seller, LedgerName buyer) throws InterruptedException {
    long number = started.incrementAndGet();
    String reference = REFERENCE + UUID.randomUUID().toString().substring(0, 18);
    long quantity = 1 + number % 97;
    long amount = 100 + number % 1_009;
    Instant deadline = Instant.now().plus(timeToSettle);
    Function<InstructionRequest.Builder, InstructionRequest> terms =
        side -> side.leg(SHARES, quantity, ACCOUNT).leg(CASH, amount, ACCOUNT).build();

    Receipt sale = instruct(seller, terms.apply(InstructionRequest.deliver(reference, deadline)));
    String ticket = sale == null ? null : sale.ticket();
    InstructionStatus sold = null;
    InstructionStatus bought = null;
    if (ticket != null) {
      var purchase = terms.apply(InstructionRequest.receive(reference, deadline).ticket(ticket));
      if (instruct(buyer, purchase) == null) {
        insist(seller, client -> client.cancel(reference));
      } else {
        bought = outcome(buyer, reference);
      }
      sold = outcome(seller, reference);
    }
    Deal deal = new Deal(reference, seller, buyer, quantity, amount, ticket, sold, bought);
    deals.add(deal);
    if (deal.isSettled()) {
      newestSettled.accumulateAndGet(number, Math::max);
    }
  }

  /** Null if the ledger refused it. */
  private @Nullable Receipt instruct(LedgerName ledger, InstructionRequest request)
      throws InterruptedException {
    try {
      return insist(ledger, client -> client.instruct(request));
    } catch (ApiException _) {
      return null;
    }
  }

  private InstructionStatus outcome(LedgerName ledger, String reference)
      throws InterruptedException {
    while (true) {
      InstructionStatus status = insist(ledger, client -> client.lookUp(reference)).status();
      if (status.isFinal()) {
        return status;
      }
      Thread.sleep(PAUSE);
    }
  }

  /**
   * Calls until the ledger itself answers, and throws if that is a refusal. After a loss that left
   * nothing to claim, it goes on once the test has {@linkplain LiveNetwork#renewProfile renewed}
   * its profile.
   */
  private <T> T insist(LedgerName ledger, Function<LedgerClient, CompletableFuture<T>> call)
      throws InterruptedException {
    while (true) {
      try {
        return call.apply(live.client(ledger)).join();
      } catch (CompletionException e) {
        ApiError error = ApiException.errorOf(e);
        if (error == null) {
          throw e;
        }
        boolean followsALoss =
            error.code() == ErrorCode.BOOKS_LOST && !error.message().contains("never lost work");
        if (!error.code().isWorthRetrying() && !followsALoss) {
          throw new ApiException(error);
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
