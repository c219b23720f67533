package org.tidewater.cli.operate;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.Condition;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.local.Polling;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "excuse",
    description = {
      "Lets a restored ledger go on without the answer of a child that is gone, and suspends that child.",
      "Needs an operator's token from credentials.json."
    })
public final class ExcuseCommand extends LedgerCommand {
  @Option(names = "--child", paramLabel = "NAME", required = true, description = "The child.")
  private String child = "";

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    OperatorClient operator = client.operator();
    new Polling(timeout())
        .await(() -> {
          if (isDone(operator)) {
            return Optional.empty();
          }
          try {
            operator.excuse(child).join();
          } catch (CompletionException e) {
            // An earlier try may just have ended the wait.
            if (!isDone(operator)) {
              throw e;
            }
          }
          return Optional.of(client.ledger() + " still waits for " + child);
        });
    print(operator.condition().join(), client.ledger() + " does not wait for " + child);
    return true;
  }

  private boolean isDone(OperatorClient operator) {
    Condition now = operator.condition().join();
    return now.lagging() == null
        && now.links().stream()
            .filter(link -> link.neighbour().equals(child) && link.suspended() != null)
            .anyMatch(link ->
                now.stage() == Condition.Stage.SERVING
                    || (now.stage() != Condition.Stage.BEHIND && link.excused() != null));
  }
}
