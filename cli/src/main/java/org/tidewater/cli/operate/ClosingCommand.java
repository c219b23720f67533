package org.tidewater.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.Condition;
import org.tidewater.cli.client.AnyEpochCommand;
import org.tidewater.cli.local.Polling;
import picocli.CommandLine.Option;

/** What suspending and draining share: waiting until the work that was open has ended. */
abstract class ClosingCommand extends AnyEpochCommand {
  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      arity = "0..1",
      fallbackValue = "300",
      description =
          "Waits until nothing is open, for at most so long (default: ${FALLBACK-VALUE}).")
  private @Nullable Integer waitSeconds;

  /** Stops new work, and says so. */
  abstract String close(OperatorClient operator);

  /** What is still open, if anything is. */
  abstract Optional<String> openWork(Condition condition);

  abstract boolean covers(Condition.LinkCondition link);

  @Override
  protected final boolean run(LedgerClient client) throws IOException {
    OperatorClient operator = client.operator();
    String done = close(operator);
    if (waitSeconds != null) {
      Polling polling = new Polling(Duration.ofSeconds(waitSeconds));
      polling.await(() -> openWork(operator.freshCondition().join()));
      awaitDelivery(operator, polling);
      done += ", and nothing is open";
    }
    print(operator.freshCondition().join(), done);
    return true;
  }

  /** An outcome that is still in an outbox would be stuck there if the ledger were now stopped. */
  private void awaitDelivery(OperatorClient operator, Polling polling) throws IOException {
    Map<String, Long> sent = new HashMap<>();
    polling.await(() ->
        operator.freshCondition().join().links().stream()
            .filter(link -> covers(link) && link.closed() == null)
            .filter(link ->
                link.acknowledged() < sent.computeIfAbsent(link.neighbour(), _ -> link.sent()))
            .toList() // So that every link's mark is taken at the first look.
            .stream()
            .findFirst()
            .map(link -> link.neighbour() + " has not acknowledged its last messages"));
  }
}
