package org.tidewater.cli.operate;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.ledger.config.Limit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "limits",
    description = {
      "Shows a ledger's limits, or raises them while it runs.",
      "A limit is never lowered. For memory_mib, every replica's heap must have room first. Needs an operator's credential."
    })
public final class LimitsCommand extends LedgerCommand {
  @Option(
      names = "--raise",
      paramLabel = "NAME=N",
      description = "Such as open_instructions=400000. Several are raised in order.")
  private Map<String, Integer> raises = new LinkedHashMap<>();

  @Override
  protected void checkOptions() {
    raises.forEach((limit, value) -> requireWithin(limit, value, 1, Integer.MAX_VALUE));
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    Integer memoryMib = raises.get(Json.name(Limit.MEMORY_MIB));
    if (memoryMib != null) {
      requireHeaps(memoryMib);
    }
    raises.forEach((limit, value) -> client.operator().raiseLimit(limit, value).join());
    Map<String, Integer> limits = client.operator().freshCondition().join().limits();
    print(
        limits,
        limits.entrySet().stream()
            .map(limit -> "%-18s %d".formatted(limit.getKey(), limit.getValue()))
            .collect(Collectors.joining("\n")));
    return true;
  }

  /**
   * The ledger knows only the heap of the replica that is asked. One that is down checks at its
   * start.
   */
  private void requireHeaps(int memoryMib) throws IOException {
    ClientProfile profile = readProfile();
    ClientOptions once = ClientOptions.DEFAULT.withTimeout(timeout()).withoutRetries();
    try (Connector connector = new Connector(1)) {
      for (int replica = 0; replica < profile.addresses().size(); replica++) {
        LedgerClient client = connector.client(profile, once.pinnedTo(replica));
        try {
          client.operator().prepareRaise(Json.name(Limit.MEMORY_MIB), memoryMib).join();
        } catch (CompletionException e) {
          // One that was sent the request is running, though it has not answered in time.
          if (e.getCause() instanceof ApiException refusal
              && (refusal.wasReplied() || refusal.error().isInDoubt())) {
            throw refusal.error().retry() ? unsure(replica, refusal) : e;
          }
        }
      }
    }
  }

  private static ApiException unsure(int replica, ApiException refusal) {
    return new ApiException(
        ErrorCode.UNAVAILABLE,
        null,
        "nothing was raised, since replica %d runs but cannot check its heap: %s; try again, or stop it first"
            .formatted(replica, refusal.error().message()));
  }
}
