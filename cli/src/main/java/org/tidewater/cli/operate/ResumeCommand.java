package org.tidewater.cli.operate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Condition;
import org.tidewater.cli.client.ProcedureCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "resume",
    description = {"Ends a drain, or a child's suspension.", "Needs an operator's credential."})
public final class ResumeCommand extends ProcedureCommand {
  @Option(names = "--child", paramLabel = "NAME", description = "The child that was suspended.")
  private @Nullable String child;

  @Override
  protected boolean run(LedgerClient client) {
    client.operator().resume(child).join();
    Condition now = client.operator().freshCondition().join();
    List<String> suspended =
        now.links().stream()
            .filter(link -> Boolean.TRUE.equals(link.suspended()))
            .map(Condition.LinkCondition::neighbour)
            .toList();
    print(
        now,
        (child == null ? now.ledger() : child)
            + " is resumed"
            + (now.draining() ? ", but " + now.ledger() + " is still draining" : "")
            + (suspended.isEmpty() ? "" : "; still suspended: " + String.join(", ", suspended)));
    return true;
  }
}
