package org.tidewater.simulator.seed;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.world.Violation.Promise;

/** The requests of a stage that judges them itself. Each is sent until it has a final answer. */
final class Requests {
  private static final int RETRY_MILLIS = 300;

  private final Simulation simulation;
  private int pending;

  Requests(Simulation simulation) {
    this.simulation = simulation;
  }

  void send(LedgerName ledger, Command.Request request) {
    send(ledger, request, Set.of(), _ -> {});
  }

  /** Any other final refusal than those {@code expected} fails the run. */
  void send(
      LedgerName ledger, Command.Request request, Set<Refusal> expected, Consumer<Result> then) {
    AtomicBoolean answered = new AtomicBoolean();
    pending++;
    simulation
        .clients()
        .submit(
            ledger,
            List.of(request),
            results -> {
              if (answered.getAndSet(true)) {
                return;
              }
              pending--;
              if (!(results.getFirst() instanceof Result.Refused refused)
                  || expected.contains(refused.reason())) {
                then.accept(results.getFirst());
              } else if (refused.reason().putsOff()
                  || refused.reason() == Refusal.RELEASE_UNAPPROVED) {
                later(RETRY_MILLIS, () -> send(ledger, request, expected, then));
              } else {
                throw Promise.PROGRESS.broken(request + " got " + refused);
              }
            });
  }

  void later(long millis, Runnable action) {
    pending++;
    simulation.after(
        millis,
        () -> {
          pending--;
          action.run();
        });
  }

  void awaitAnswers() {
    simulation.runUntil(
        "every request has its answer", () -> pending == 0 && simulation.cluster().isWhole());
  }
}
