package org.tidewater.harness.replay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Receipt;
import org.tidewater.harness.workload.Trade;
import org.tidewater.network.client.Clients;
import org.tidewater.protocol.value.LedgerName;

/** What one ledger's client does in a replay once that ledger has been rebuilt. */
public final class Resending {
  private static final int BATCH = 500;
  private static final long PAUSE_MILLIS = 100;

  /** Hears of an outcome that no event will bring. */
  interface Listener {
    void ended(String reference, InstructionStatus status);
  }

  private final LedgerName ledger;
  private final Clients clients;
  private final Listener listener;
  private final BlockingQueue<InstructionRequest> taken = new LinkedBlockingQueue<>();

  /** Batches that were sent before the ledger's alarms were cleared, and have no answer. */
  private final AtomicInteger early = new AtomicInteger();

  private final Set<String> rebooked = ConcurrentHashMap.newKeySet();
  private final AtomicInteger moves = new AtomicInteger();
  private volatile boolean isCleared;

  Resending(LedgerName ledger, Clients clients, Listener listener) {
    this.ledger = ledger;
    this.clients = clients;
    this.listener = listener;
    clients.expectToLose(ledger);
  }

  LedgerName ledger() {
    return ledger;
  }

  /** Sends a batch of the replay's, and remembers what the ledger takes. */
  CompletableFuture<List<ItemResult<Receipt>>> offer(List<InstructionRequest> batch) {
    early.incrementAndGet();
    boolean mayBeHeld = !isCleared;
    early.addAndGet(mayBeHeld ? 0 : -1);
    return clients
        .of(ledger)
        .offer(batch)
        .whenComplete((results, _) -> {
          for (int i = 0; results != null && i < batch.size(); i++) {
            if (results.get(i).error() == null) {
              if (mayBeHeld) {
                taken.add(batch.get(i));
              }
              var _ = hasEnded(results.get(i).orThrow());
            }
          }
          early.addAndGet(mayBeHeld ? -1 : 0);
        });
  }

  private boolean hasEnded(Receipt receipt) {
    if (receipt.event() != null) {
      listener.ended(receipt.reference(), receipt.status());
    }
    return receipt.event() != null;
  }

  /** Once its alarms are cleared: sends everything again, releases it, and returns how much. */
  public int sendAllAgain() throws InterruptedException {
    clients.followAgain(ledger);
    isCleared = true;
    int sent = 0;
    while (early.get() > 0 || !taken.isEmpty()) {
      List<InstructionRequest> batch = new ArrayList<>();
      taken.drainTo(batch, BATCH);
      int done = batch.isEmpty() ? 0 : send(batch);
      sent += done;
      if (done < BATCH) {
        Thread.sleep(PAUSE_MILLIS);
      }
    }
    return sent;
  }

  /**
   * No neighbour sees a trade between two of the ledger's own accounts. One that was lost, and is
   * past its deadline, can only be entered afresh. Returns whether it is such a trade.
   */
  boolean bookAgain(Trade trade) {
    if (!trade.seller().ledger().equals(ledger) || !trade.buyer().ledger().equals(ledger)) {
      return false;
    }
    String seller = trade.seller().path();
    String buyer = trade.buyer().path();
    if (rebooked.add(trade.id())) {
      move(reference -> MoveRequest.of(reference, seller, buyer, trade.isin(), trade.quantity()));
      move(reference -> MoveRequest.of(reference, buyer, seller, trade.currency(), trade.amount()));
    }
    return true;
  }

  public int bookedAgain() {
    return rebooked.size();
  }

  /**
   * The credit that pays for it may still be in suspense. One that waits for approval is left to
   * lapse. If it never goes through, the audit shows that.
   */
  private void move(Function<String, MoveRequest> request) {
    var _ =
        clients
            .of(ledger)
            .move(request.apply("again." + moves.incrementAndGet()))
            .exceptionally(failure -> {
              ApiError error = ApiException.errorOf(failure);
              if (error != null
                  && (error.code() == ErrorCode.INSUFFICIENT_BALANCE
                      || error.code() == ErrorCode.AWAITING_APPROVAL)) {
                CompletableFuture.delayedExecutor(5 * PAUSE_MILLIS, TimeUnit.MILLISECONDS)
                    .execute(() -> move(request));
              }
              return null;
            });
  }

  private int send(List<InstructionRequest> batch) {
    List<ItemResult<Receipt>> results = clients.call(ledger, client -> client.offer(batch));
    List<CompletableFuture<?>> releases = new ArrayList<>();
    int putOff = 0;
    for (int i = 0; i < batch.size(); i++) {
      ApiError error = results.get(i).error();
      String reference = requireNonNull(batch.get(i).reference());
      if (error == null && !hasEnded(results.get(i).orThrow())) {
        releases.add(clients.of(ledger).desk().release(reference));
      } else if (error != null && error.retry()) {
        taken.add(batch.get(i));
        putOff++;
      } else if (error != null && error.code() == ErrorCode.DEADLINE_TOO_NEAR) {
        listener.ended(reference, InstructionStatus.EXPIRED);
      } else if (error != null) {
        throw new IllegalStateException(ledger + " refuses what it once took: " + error);
      }
    }
    clients.call(
        ledger, _ -> CompletableFuture.allOf(releases.toArray(CompletableFuture<?>[]::new)));
    return batch.size() - putOff;
  }
}
