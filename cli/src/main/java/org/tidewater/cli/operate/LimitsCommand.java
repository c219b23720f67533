package org.tidewater.cli.operate;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.cli.client.AnyEpochCommand;
import org.tidewater.ledger.config.Limit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "limits",
    description = {
      "Shows a ledger's limits, or raises them while it runs.",
      "A limit is never lowered. For memory_mib, every replica's heap must have room first. Needs an operator's credential."
    })
public final class LimitsCommand extends AnyEpochCommand {
  private static final int DIAL_MILLIS = 5_000;

  /** Longer than a proxy tries a replica that is down, and shorter than a handshake may take. */
  private static final Duration SILENCE = Duration.ofSeconds(8);

  @Option(
      names = "--raise",
      paramLabel = "NAME=N",
      description = "Such as open_instructions=400000. Several are raised in order.")
  private Map<String, Integer> raises = new LinkedHashMap<>();

  @Override
  protected void checkOptions() {
    raises.forEach((limit, value) -> requireWithin(limit, value, 1, Integer.MAX_VALUE));
  }

  /** The options' values are checked here, so the ledger refuses one only for its own state. */
  @Override
  protected boolean isMiscall(ApiError error) {
    return super.isMiscall(error) && !"value".equals(error.field());
  }

  @Override
  protected void checkReplicas(ClientProfile profile) {
    Integer memoryMib = raises.get(Json.name(Limit.MEMORY_MIB));
    if (memoryMib != null) {
      requireHeaps(profile, memoryMib);
    }
  }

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

  /**
   * The ledger knows only the heap of the replica that is asked. One that is down checks at its
   * start.
   */
  private void requireHeaps(ClientProfile profile, int memoryMib) {
    List<String> addresses = profile.addresses();
    ClientOptions once = ClientOptions.DEFAULT.withTimeout(timeout()).withoutRetries();
    // All are dialled first, since a check keeps the room only for a while.
    List<Boolean> listening = addresses.stream().map(LimitsCommand::listens).toList();
    try (Connector connector = new Connector(1)) {
      List<LedgerClient> checked = new ArrayList<>();
      List<Integer> missing = new ArrayList<>();
      for (int replica = 0; replica < addresses.size(); replica++) {
        LedgerClient client = connector.client(profile, once.pinnedTo(replica));
        if (listening.get(replica) && prepare(client, replica, memoryMib)) {
          checked.add(client);
        } else {
          missing.add(replica);
        }
      }
      missing.forEach(replica -> passOver(replica, addresses.get(replica), checked));
    }
  }

  /**
   * Returns false if the call was turned away early, as a proxy does for a replica that is down.
   */
  private boolean prepare(LedgerClient client, int replica, int memoryMib) {
    long startNanos = System.nanoTime();
    try {
      client.operator().prepareRaise(Json.name(Limit.MEMORY_MIB), memoryMib).join();
      return true;
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof ApiException refusal && refusal.error().retry())) {
        throw e;
      }
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      if (refusal.wasReplied()
          || waited.compareTo(SILENCE) >= 0
          || waited.compareTo(timeout()) >= 0) {
        throw unsure(
            replica, refusal.wasReplied() ? refusal.error().message() : "it gave no answer");
      }
      return false;
    }
  }

  /** It may be out of only the operator's reach, so its peers are asked. */
  private static void passOver(int replica, String address, List<LedgerClient> peers) {
    if (peers.stream()
        .anyMatch(peer -> peer.membership().peers().join().hosts().get(replica).connected())) {
      throw unsure(replica, "its peers reach it, but it is not at the profile's " + address);
    }
    System.err.printf("Replica %d is not at %s, so its heap is not checked.%n", replica, address);
  }

  /** A paused process answers nothing, but its machine still takes a connection. */
  private static boolean listens(String address) {
    InetSocketAddress named = ClientProfile.socketAddress(address);
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(named.getHostString(), named.getPort()), DIAL_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static ApiException unsure(int replica, String why) {
    return new ApiException(
        ErrorCode.UNAVAILABLE,
        null,
        "nothing was raised, since replica %d runs but cannot check its heap: %s; try again, or stop it first"
            .formatted(replica, why));
  }
}
