package org.tidewater.cli.operate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Suspense;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.local.Polling;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rebuild",
    description = {
      "Brings books that have gone back in time level with their neighbours.",
      "If it is cut short, run it again. Needs an operator's token from credentials.json."
    })
public final class RebuildCommand extends LedgerCommand {
  private static final int LONGEST_WAIT_SECONDS = 86_400;
  private static final Duration REPORT_EVERY = Duration.ofSeconds(5);

  @Option(
      names = "--accept-local-loss",
      description = "Your word that later changes which no neighbour saw may be lost.")
  private boolean accepted;

  @Option(names = "--funds", paramLabel = "N", description = FundCounts.HELP)
  private @Nullable Integer funds;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for the ledger to serve (default: ${DEFAULT-VALUE}).")
  private int waitSeconds = 600;

  private final RebuildWatch watch = new RebuildWatch(this::note, "unconfirmed", "parent_unheard");
  private Instant nextReport = Instant.now().plus(REPORT_EVERY);

  @Override
  protected void checkOptions() {
    requireWithin("--wait", waitSeconds, 1, LONGEST_WAIT_SECONDS);
    require(accepted || funds == null, "--funds needs --accept-local-loss");
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    OperatorClient operator = client.operator();
    try {
      new Polling(Duration.ofSeconds(waitSeconds)).await(() -> report(operator));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    Condition now = operator.freshCondition().join();
    Suspense left = operator.suspense(null).join();
    print(
        left,
        (now.alarms().containsKey("rebuilt")
                ? RebuildWatch.summary(now.ledger(), left)
                : now.ledger()
                    + " is serving, and no neighbour has a message that it lacks. Nothing was rebuilt.")
            + RebuildWatch.drainNote(now)
            + RebuildWatch.releaseNote(operator));
    return true;
  }

  private Optional<String> step(OperatorClient operator) throws IOException {
    Condition now = operator.condition().join();
    if (now.lagging() != null) {
      return Optional.of("the replica that answered has not caught up");
    }
    if (!accepted
        && (now.stage() != Condition.Stage.SERVING || now.alarms().containsKey("child_ahead"))) {
      throw misuse(
          "the books of %s are from %s. Its neighbours have every settlement since, but later moves, internal trades, cancels and accounts will be lost. If no later disk is left, add --accept-local-loss"
              .formatted(now.ledger(), now.booksAt()));
    }
    require(
        funds == null || now.funds() != null,
        "--funds: " + now.ledger() + " is not an institution");
    if (now.stage() == Condition.Stage.UNCONFIRMED
        || FundCounts.hasLostWork(now)
        || now.alarms().containsKey("child_ahead")) {
      Optional<String> uncounted = new FundCounts(funds).give(operator, now);
      if (uncounted.isPresent()) {
        return uncounted;
      }
    }
    if (now.stage() == Condition.Stage.HALTED) {
      operator.acceptLoss().join();
      return Optional.of(now.ledger() + " is halted");
    }
    return watch.step(operator, now);
  }

  private Optional<String> report(OperatorClient operator) {
    Optional<String> awaited;
    try {
      awaited = step(operator);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (Instant.now().isAfter(nextReport)) {
      awaited.ifPresent(this::note);
      nextReport = Instant.now().plus(REPORT_EVERY);
    }
    return awaited;
  }
}
