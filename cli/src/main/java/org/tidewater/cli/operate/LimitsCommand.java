package org.tidewater.cli.operate;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.cli.client.LedgerCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "limits",
    description = {
      "Shows a ledger's limits, or raises them while it runs.",
      "A limit is never lowered, so see that every replica's heap has room first. Needs an operator's credential."
    })
public final class LimitsCommand extends LedgerCommand {
  @Option(
      names = "--raise",
      paramLabel = "NAME=N",
      description = "Such as open_instructions=400000. Several are raised in order.")
  private Map<String, Integer> raises = new LinkedHashMap<>();

  @Override
  protected boolean run(LedgerClient client) {
    raises.forEach((limit, value) -> client.operator().raiseLimit(limit, value).join());
    Map<String, Integer> limits = client.operator().freshCondition().join().limits();
    print(
        limits,
        limits.entrySet().stream()
            .map(limit -> "%-18s %d".formatted(limit.getKey(), limit.getValue()))
            .collect(Collectors.joining("\n")));
    return true;
  }
}
