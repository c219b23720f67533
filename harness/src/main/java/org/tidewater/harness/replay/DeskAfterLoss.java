package org.tidewater.harness.replay;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Receipt;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.network.client.Clients;
import org.tidewater.protocol.value.LedgerName;

/**
 * The client of a ledger that loses work during a replay. It keeps its own record of what it sent
 * and was told, and follows the runbook from that. Any thread may call it.
 */
public final class DeskAfterLoss {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long PAUSE_MILLIS = 100;

  private static final ItemResult<Receipt> NOT_YET =
      ItemResult.failed(
          ApiError.of(ErrorCode.UNAVAILABLE, null, "the desk has yet to make its claims"));

  /** Hears each party's answer, by the number of its instruction. */
  interface Listener {
    void told(int instruction, FinalAnswer answer);
  }

  private final LedgerName ledger;
  private final Trades trades;
  private final Clients clients;
  private final Clients.Job job;
  private final Listener listener;

  /** All that was sent with the old profile. */
  private final Map<Integer, InstructionRequest> sent = new ConcurrentHashMap<>();

  private final Set<Integer> accepted = ConcurrentHashMap.newKeySet();
  private final Map<Integer, FinalAnswer> told = new ConcurrentHashMap<>();
  private final Set<Integer> rebooked = ConcurrentHashMap.newKeySet();
  private final AtomicInteger moves = new AtomicInteger();
  private final AtomicInteger unbookedMoves = new AtomicInteger();

  /** With the new profile. */
  private final CompletableFuture<LedgerClient> renewed = new CompletableFuture<>();

  private volatile boolean hasClaimed;

  DeskAfterLoss(
      LedgerName ledger, Trades trades, Clients clients, Clients.Job job, Listener listener) {
    this.ledger = ledger;
    this.trades = trades;
    this.clients = clients;
    this.job = job;
    this.listener = listener;
    clients.expectToLose(ledger);
  }

  LedgerName ledger() {
    return ledger;
  }

  boolean sends(int instruction) {
    Trade trade = trades.get(TradeSide.tradeOf(instruction));
    return TradeSide.of(instruction).account(trade).ledger().equals(ledger);
  }

  /** Sends a batch of the replay's. What the new books refuse is put off until the claims end. */
  CompletableFuture<List<ItemResult<Receipt>>> offer(List<InstructionRequest> batch) {
    boolean isOld = !hasClaimed;
    if (isOld) {
      batch.forEach(request -> sent.put(job.number(request.reference()), request));
    }
    return (isOld ? clients.of(ledger) : renewed.join())
        .offer(batch)
        .thenApply(results -> {
          List<ItemResult<Receipt>> passed = new ArrayList<>();
          for (int i = 0; i < batch.size(); i++) {
            ItemResult<Receipt> result = results.get(i);
            ApiError error = result.error();
            int instruction = job.number(batch.get(i).reference());
            boolean isPutOff = isOld && error != null && error.code() == ErrorCode.BOOKS_LOST;
            if (error == null) {
              accepted.add(instruction);
              hear(result.orThrow());
            } else if (!error.retry() && !isPutOff) {
              told.putIfAbsent(instruction, FinalAnswer.REFUSED);
            }
            passed.add(isPutOff ? NOT_YET : result);
          }
          return passed;
        });
  }

  private void hear(Receipt receipt) {
    if (receipt.status().isFinal()) {
      hear(job.number(receipt.reference()), receipt.status());
    }
  }

  /** Only one that had no other answer ends as lost. Otherwise the audit judges the change. */
  void hear(int instruction, InstructionStatus status) {
    FinalAnswer answer = FinalAnswer.of(status);
    if (answer == FinalAnswer.LOST && hadSettledInside(instruction)) {
      bookAgain(TradeSide.tradeOf(instruction));
      return;
    }
    FinalAnswer first = told.putIfAbsent(instruction, answer);
    if (answer != FinalAnswer.LOST || first == null || first == FinalAnswer.SETTLED) {
      listener.told(instruction, answer);
    }
  }

  /** Sends every old request again with the old profile, and throws unless none is judged. */
  public int sendAllAgain() throws InterruptedException {
    List<InstructionRequest> old = select(_ -> true);
    call(
        old,
        clients.of(ledger)::offer,
        (request, result) -> require(is(result, ErrorCode.BOOKS_LOST), "judged", request, result));
    return old.size();
  }

  /**
   * Claims what had settled, then what has no outcome, and instructs anew what the ledger has
   * forgotten. Returns what it did, in words.
   */
  public String claim(LedgerClient newProfile) throws InterruptedException {
    renewed.complete(newProfile);
    clients.followAgain(ledger);
    List<InstructionRequest> settled = select(one -> told.get(one) == FinalAnswer.SETTLED);
    List<InstructionRequest> open = select(one -> !told.containsKey(one));
    List<InstructionRequest> forgotten = new ArrayList<>();
    AtomicInteger claimed = new AtomicInteger();
    BiConsumer<InstructionRequest, ItemResult<Receipt>> onClaim =
        (request, result) -> {
          int instruction = job.number(request.reference());
          if (result.error() == null) {
            claimed.addAndGet(result.orThrow().created() ? 1 : 0);
            hear(result.orThrow());
            return;
          }
          require(is(result, ErrorCode.NOT_FOUND), "refused the claim of", request, result);
          if (hadSettledInside(instruction)) {
            bookAgain(TradeSide.tradeOf(instruction));
          } else if (accepted.contains(instruction)) {
            require(told.get(instruction) != FinalAnswer.SETTLED, "has lost", request, result);
            forgotten.add(request);
          }
        };
    call(settled, newProfile::claim, onClaim);
    call(open, newProfile::claim, onClaim);
    hasClaimed = true;
    call(
        forgotten,
        newProfile::offer,
        (request, result) -> {
          if (is(result, ErrorCode.DEADLINE_TOO_NEAR)) {
            hear(job.number(request.reference()), InstructionStatus.LOST);
          } else {
            require(result.error() == null, "refused anew", request, result);
            hear(result.orThrow());
          }
        });
    return "claimed the legs of %d instructions, and instructed %d anew"
        .formatted(claimed.get(), forgotten.size());
  }

  /** In the order of the trades. */
  private List<InstructionRequest> select(IntPredicate wanted) {
    return sent.keySet().stream().sorted().filter(wanted::test).map(sent::get).toList();
  }

  /** Sends each until it has a final answer. */
  private void call(
      List<InstructionRequest> requests,
      Function<List<InstructionRequest>, CompletableFuture<List<ItemResult<Receipt>>>> send,
      BiConsumer<InstructionRequest, ItemResult<Receipt>> onAnswer)
      throws InterruptedException {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    List<InstructionRequest> left = requests;
    while (!left.isEmpty()) {
      List<InstructionRequest> round = left;
      List<ItemResult<Receipt>> results = clients.call(ledger, _ -> send.apply(round));
      left = new ArrayList<>();
      for (int i = 0; i < round.size(); i++) {
        ApiError error = results.get(i).error();
        if (error != null && error.retry() && System.nanoTime() - endNanos < 0) {
          left.add(round.get(i));
        } else {
          onAnswer.accept(round.get(i), results.get(i));
        }
      }
      Thread.sleep(left.isEmpty() ? 0 : PAUSE_MILLIS);
    }
  }

  private static boolean is(ItemResult<Receipt> result, ErrorCode code) {
    return result.error() != null && requireNonNull(result.error()).code() == code;
  }

  private void require(
      boolean holds, String wrong, InstructionRequest request, ItemResult<Receipt> result) {
    if (!holds) {
      throw new IllegalStateException(
          "after its loss, %s %s %s: %s".formatted(ledger, wrong, request, result));
    }
  }

  /** No neighbour sees a trade between two of the ledger's own accounts, so none can prove it. */
  private boolean hadSettledInside(int instruction) {
    int other = TradeSide.of(instruction).other().instruction(TradeSide.tradeOf(instruction));
    return sends(other)
        && (told.get(instruction) == FinalAnswer.SETTLED || told.get(other) == FinalAnswer.SETTLED);
  }

  private void bookAgain(int index) {
    if (!rebooked.add(index)) {
      return;
    }
    Trade trade = trades.get(index);
    String seller = trade.seller().path();
    String buyer = trade.buyer().path();
    unbookedMoves.addAndGet(2);
    move(reference -> MoveRequest.of(reference, seller, buyer, trade.isin(), trade.quantity()));
    move(reference -> MoveRequest.of(reference, buyer, seller, trade.currency(), trade.amount()));
    for (TradeSide side : TradeSide.values()) {
      hear(side.instruction(index), InstructionStatus.SETTLED);
    }
  }

  /** The credit that pays for it may still be in suspense. */
  private void move(Function<String, MoveRequest> request) {
    var _ =
        renewed
            .thenCompose(client -> client.move(request.apply("again." + moves.incrementAndGet())))
            .whenComplete((_, failure) -> onMove(request, failure));
  }

  private void onMove(Function<String, MoveRequest> request, @Nullable Throwable failure) {
    ApiError error = failure == null ? null : ApiException.errorOf(failure);
    if (failure == null) {
      unbookedMoves.decrementAndGet();
    } else if (error != null && error.code() == ErrorCode.INSUFFICIENT_BALANCE) {
      CompletableFuture.delayedExecutor(5 * PAUSE_MILLIS, TimeUnit.MILLISECONDS)
          .execute(() -> move(request));
    }
  }

  /** How many trades between its own accounts it has booked again. Throws if one will not book. */
  public int awaitBookedAgain() throws InterruptedException {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    while (unbookedMoves.get() > 0) {
      if (System.nanoTime() - endNanos > 0) {
        throw new IllegalStateException(ledger + " has yet to book " + unbookedMoves + " moves");
      }
      Thread.sleep(PAUSE_MILLIS);
    }
    return rebooked.size();
  }
}
