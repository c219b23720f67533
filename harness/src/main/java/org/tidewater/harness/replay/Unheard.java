package org.tidewater.harness.replay;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.network.client.Clients;
import org.tidewater.network.client.Parallel;

/**
 * Asks the ledgers how the parties ended that a replay never heard of. One that has settled would
 * otherwise look like half of a trade, and like a wrong balance.
 */
record Unheard(Trades trades, InstructionTargets targets, Clients clients, Clients.Job job) {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(250);
  private static final int LOOKUPS_AT_ONCE = 256;

  /** With no state, it is unknown to its ledger unless {@code mayEnd}. */
  private record Reply(int instruction, Optional<InstructionState> ended, boolean mayEnd) {}

  void lookUp(FinalAnswers answers, Share share) throws InterruptedException {
    long untilNanos = System.nanoTime() + PATIENCE.toNanos();
    List<Integer> open =
        IntStream.range(0, 2 * trades.size())
            .filter(one -> isUntold(one, answers))
            .boxed()
            .toList();
    while (!open.isEmpty() && System.nanoTime() < untilNanos) {
      List<Integer> again = new ArrayList<>();
      for (Reply reply : Parallel.map(open, LOOKUPS_AT_ONCE, one -> ask(one, untilNanos))) {
        reply.ended().ifPresent(state -> note(reply.instruction(), state, answers, share));
        if (reply.mayEnd()) {
          again.add(reply.instruction());
        }
      }
      open = again;
      Thread.sleep(BETWEEN_ROUNDS);
    }
  }

  private boolean isUntold(int instruction, FinalAnswers answers) {
    int trade = TradeSide.tradeOf(instruction);
    TradeSide party = TradeSide.of(instruction);
    return targets.of(instruction).driven()
        && party.atMillis(trades, trade) != Trade.ABSENT
        && answers.answer(trade, party) == FinalAnswer.NONE;
  }

  private Reply ask(int instruction, long untilNanos) {
    long leftNanos = untilNanos - System.nanoTime();
    if (leftNanos <= 0) {
      return new Reply(instruction, Optional.empty(), true);
    }
    return clients
        .of(targets.of(instruction).sendQueue().ledger)
        .lookUp(job.reference(instruction))
        .thenApply(state ->
            state.status().isFinal()
                ? new Reply(instruction, Optional.of(state), false)
                : new Reply(instruction, Optional.empty(), true))
        .orTimeout(leftNanos, TimeUnit.NANOSECONDS)
        .exceptionally(failure -> new Reply(instruction, Optional.empty(), !isUnknown(failure)))
        .join();
  }

  private static boolean isUnknown(Throwable failure) {
    ApiError error = ApiException.errorOf(failure);
    return error != null && error.code() == ErrorCode.UNKNOWN_REFERENCE;
  }

  private static void note(
      int instruction, InstructionState state, FinalAnswers answers, Share share) {
    int trade = TradeSide.tradeOf(instruction);
    TradeSide party = TradeSide.of(instruction);
    if (state.status() == InstructionStatus.PARTLY_SETTLED) {
      answers.tellQuantity(
          trade, party, Long.parseLong(requireNonNull(state.parts()).settledQuantity()));
    }
    answers.find(trade, party, FinalAnswer.of(state.status()));
    share.found(trade, party, FinalAnswer.of(state.status()));
  }
}
