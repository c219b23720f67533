package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.text.Remedies;
import org.tidewater.cli.local.GroupStatus;
import org.tidewater.cli.local.Polling;
import org.tidewater.cli.local.Survey;
import org.tidewater.protocol.value.LedgerName;

/** One ledger's replicas, each called on its own. */
public final class ReplicaGroup implements AutoCloseable {
  private final ClientProfile profile;
  private final LedgerName name;
  private final Polling polling;
  private final Survey survey;

  public ReplicaGroup(ClientProfile profile, Polling polling) {
    this.profile = profile;
    this.name = new LedgerName(profile.ledger());
    this.polling = polling;
    this.survey = new Survey(Map.of(name, profile));
  }

  public int size() {
    return profile.addresses().size();
  }

  public GroupStatus status() {
    return requireNonNull(survey.ask(List.of(name)).get(name));
  }

  public boolean isLedBy(int replica) {
    return status().leader().filter(leader -> leader.replica() == replica).isPresent();
  }

  /** The follower that has applied most, of those with all their history if any has. */
  public Optional<Integer> bestFollower() {
    return status().answers().stream()
        .filter(answer -> answer.role() == LedgerStatus.Phase.FOLLOWER)
        .max(
            Comparator.comparing(
                    (LedgerStatus one) -> !one.alarms().containsKey(Remedies.HISTORY_INCOMPLETE))
                .thenComparingLong(LedgerStatus::appliedIndex))
        .map(LedgerStatus::replica);
  }

  public int bestSuccessor() throws IOException {
    return bestFollower()
        .orElseThrow(() -> new IOException(name + " has no follower that has caught up"));
  }

  /** Returns once that replica leads. */
  public void handOver(int successor) throws IOException {
    polling.await(() -> {
      GroupStatus now = status();
      LedgerStatus leader = now.leader().orElse(null);
      if (leader == null) {
        return Optional.of(name + " has no leader");
      } else if (leader.replica() == successor) {
        return Optional.empty();
      }
      return lateness(now, successor, 0)
          .or(() -> {
            ask(leader.replica(), operator -> operator.handOver(successor));
            return Optional.of("replica " + leader.replica() + " of " + name + " still leads");
          });
    });
  }

  /** Waits until there is a leader, and every replica has applied all that it had. */
  void awaitLevel() throws IOException {
    long reached = status().leader().map(LedgerStatus::appliedIndex).orElse(0L);
    polling.await(() -> {
      GroupStatus now = status();
      return IntStream.range(0, size())
          .boxed()
          .flatMap(replica -> lateness(now, replica, reached).stream())
          .findFirst()
          .or(() ->
              now.leader().isEmpty() ? Optional.of(name + " has no leader") : Optional.empty());
    });
  }

  private Optional<String> lateness(GroupStatus now, int replica, long index) {
    String which = "replica " + replica + " of " + name;
    LedgerStatus answer =
        now.answers().stream().filter(each -> each.replica() == replica).findAny().orElse(null);
    if (answer == null) {
      return Optional.of(which + " does not answer at " + address(replica));
    }
    return answer.isCaughtUp() && answer.appliedIndex() >= index
        ? Optional.empty()
        : Optional.of(which + " has not caught up");
  }

  /** Empty if the replica does not answer. */
  Optional<Instant> startedAt(int replica) {
    return ask(replica, OperatorClient::condition).map(Condition::startedAt);
  }

  String address(int replica) {
    return profile.addresses().get(replica);
  }

  private <T> Optional<T> ask(int replica, Function<OperatorClient, CompletableFuture<T>> call) {
    return answerOf(call.apply(survey.client(name, replica).operator()));
  }

  /** A replica that is away gives nothing, but a refusal is thrown. */
  static <T> Optional<T> answerOf(CompletableFuture<T> call) {
    try {
      return Optional.of(call.join());
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error != null && error.retry()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public String toString() {
    return name.value();
  }

  @Override
  public void close() {
    survey.close();
  }
}
