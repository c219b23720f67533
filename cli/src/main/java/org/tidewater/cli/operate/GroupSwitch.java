package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;
import static org.tidewater.cli.operate.ReplicaGroup.answerOf;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.UpgradeState;
import org.tidewater.api.json.UpgradeState.Stage;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.GroupStatus;
import org.tidewater.cli.local.Polling;
import org.tidewater.cli.local.Survey;
import org.tidewater.protocol.value.LedgerName;

/**
 * Takes one operator's processes over to a staged release, through their API. It remembers nothing:
 * each step asks how things stand, so it can be cut short and begun again.
 */
final class GroupSwitch implements AutoCloseable {
  /** A replica that is silent for longer than a restart takes is not waited for. */
  private static final Duration SILENCE = Duration.ofSeconds(20);

  private static final Duration KEENLY = Duration.ofMillis(25);

  private final List<ProcessPlan> processes;
  private final List<LedgerName> ledgers;
  private final String rules;
  private final Polling polling;
  private final Survey survey;
  private final Map<ProcessPlan, Instant> heard = new HashMap<>();

  GroupSwitch(NetworkFolder folder, List<ProcessPlan> processes, String rules, Polling polling)
      throws IOException {
    this.processes = processes;
    this.ledgers = processes.getFirst().ledgers();
    this.rules = rules;
    this.polling = polling;
    this.survey = new Survey(folder.readProfiles(ledgers));
    processes.forEach(process -> heard.put(process, Instant.now()));
  }

  /** Of the processes that answer. */
  Map<ProcessPlan, UpgradeState> states() {
    return askAll(OperatorClient::upgradeState);
  }

  Map<ProcessPlan, UpgradeState> cancel() {
    return askAll(OperatorClient::cancelUpgrade);
  }

  /** The same, once a majority answer. */
  Map<ProcessPlan, UpgradeState> reach() throws IOException {
    Polling brief = new Polling(Collections.min(List.of(SILENCE, polling.limit())));
    Map<ProcessPlan, UpgradeState> states =
        brief.poll(this::states, found -> isMajority(found.size()));
    if (!isMajority(states.size())) {
      throw new IOException(
          "most replicas of %s do not answer, and nothing was changed. Start them under the release that they have; or, if that is 0.3.0 or earlier, name it with --from"
              .formatted(ledgers.getFirst()));
    }
    return states;
  }

  /** Waits until each has warmed the release, and throws if one refuses it. */
  void awaitReady() throws IOException {
    Predicate<UpgradeState> tried =
        state ->
            isUnderWayAt(state)
                || (rules.equals(state.next()) && state.stage() != Stage.WARMING)
                || state.stage() == Stage.REFUSED;
    // One that restarts warms again, but has shown that it can.
    Set<ProcessPlan> passed = new HashSet<>();
    polling.await(
        () -> lacking(tried, passed, "has not warmed this release; was it staged there?"));
    Map<ProcessPlan, UpgradeState> states = states();
    for (var state : states.entrySet()) {
      if (state.getValue().stage() == Stage.REFUSED && !hasBegun(states)) {
        throw new IOException(
            "%s refuses this release, and goes on serving under its own: %s"
                .formatted(state.getKey().name(), state.getValue().problem()));
      }
    }
  }

  /**
   * A replica with an empty disk may have been started under these rules, so one proves nothing.
   */
  boolean hasBegun(Map<ProcessPlan, UpgradeState> states) {
    return isMajority(namesUnderTheseRules(states).size())
        || states.values().stream().anyMatch(state -> state.stage() == Stage.SWITCHING);
  }

  private List<String> namesUnderTheseRules(Map<ProcessPlan, UpgradeState> states) {
    return states.entrySet().stream()
        .filter(state -> state.getValue().rules().equals(rules))
        .map(state -> state.getKey().name())
        .toList();
  }

  /** Names the replicas that may be in the way, to end a message. */
  private String thoseAhead() {
    Map<ProcessPlan, UpgradeState> states = states();
    List<String> ahead = namesUnderTheseRules(states);
    return ahead.isEmpty() || states.values().stream().allMatch(this::isUnderWayAt)
        ? ""
        : ". Only %s run this release. If it started them on empty disks, empty those again, and start them from the earlier release"
            .formatted(ahead);
  }

  boolean isUnderWayAt(UpgradeState state) {
    return state.rules().equals(rules) || state.stage() == Stage.SWITCHING;
  }

  /** Returns the time from the request until every ledger had answered a fresh read again. */
  Duration carryOut() throws IOException {
    try {
      return switchAndAwaitService();
    } catch (IOException e) {
      throw new IOException(e.getMessage() + thoseAhead(), e);
    }
  }

  private Duration switchAndAwaitService() throws IOException {
    Polling keenly = new Polling(polling.limit(), KEENLY);
    AtomicReference<Instant> asked = new AtomicReference<>(Instant.now());
    keenly.await(() -> {
      if (hasBegun(states())) {
        return Optional.empty();
      }
      Instant now = Instant.now();
      if (anyAnswers(ledgers.getFirst(), operator -> operator.switchTo(rules).thenApply(_ -> true))
          .join()) {
        asked.set(now);
        if (new Polling(Duration.ofSeconds(2), KEENLY)
            .poll(() -> anyAnswers(ledgers.getFirst(), this::serves).join(), served -> served)) {
          return Optional.empty();
        }
      }
      return Optional.of("no leader of " + ledgers.getFirst() + " has logged the switch");
    });
    List<LedgerName> paused = new ArrayList<>(ledgers);
    keenly.await(() -> {
      Map<LedgerName, CompletableFuture<Boolean>> answers = new HashMap<>();
      paused.forEach(ledger -> answers.put(ledger, anyAnswers(ledger, this::serves)));
      paused.removeIf(ledger -> requireNonNull(answers.get(ledger)).join());
      return paused.stream()
          .findFirst()
          .map(
              ledger -> ledger + " does not serve yet; see its replicas' logs, and run this again");
    });
    return Duration.between(requireNonNull(asked.get()), Instant.now());
  }

  /** Frozen books are upgraded too, and refuse the read. */
  private CompletableFuture<Boolean> serves(OperatorClient replica) {
    return replica
        .upgradeState()
        .thenCompose(state ->
            state.rules().equals(rules)
                ? replica
                    .freshCondition()
                    .handle((_, failure) -> failure == null || isFrozen(failure))
                : CompletableFuture.completedFuture(false));
  }

  private static boolean isFrozen(Throwable failure) {
    ApiError error = ApiException.errorOf(failure);
    return error != null && error.code() == ErrorCode.FROZEN;
  }

  /** Waits for the other replicas, and returns those that are silent. */
  List<ProcessPlan> awaitRest() throws IOException {
    polling.await(() ->
        lacking(
            state -> state.rules().equals(rules),
            new HashSet<>(),
            "has not switched; see its log"));
    Set<ProcessPlan> answering = states().keySet();
    return processes.stream().filter(process -> !answering.contains(process)).toList();
  }

  /** Waits while a covered ledger's keeper lacks a base of this release. Returns the uncovered. */
  List<LedgerName> awaitKeeper() throws IOException {
    List<LedgerName> waiting = new ArrayList<>(ledgers);
    List<LedgerName> uncovered = new ArrayList<>();
    Instant patientUntil =
        Instant.now().plus(Collections.min(List.of(SILENCE, polling.limit().dividedBy(2))));
    polling.await(() -> {
      survey
          .ask(waiting)
          .forEach((ledger, group) -> {
            Cover.State cover = group.cover().map(Cover::state).orElse(Cover.State.TURNING);
            if (cover == Cover.State.NONE
                || (cover == Cover.State.COVERED && hasBase(ledger, group))) {
              waiting.remove(ledger);
            } else if (cover != Cover.State.COVERED
                && group.leader().isPresent()
                && Instant.now().isAfter(patientUntil)) {
              waiting.remove(ledger);
              uncovered.add(ledger);
            }
          });
      return waiting.stream()
          .findFirst()
          .map(ledger ->
              ledger + " serves, but has yet to send its keeper new books; run this again");
    });
    return uncovered;
  }

  private boolean hasBase(LedgerName ledger, GroupStatus group) {
    return group
        .leader()
        .flatMap(
            leader -> answerOf(survey.client(ledger, leader.replica()).operator().upgradeState()))
        .filter(state -> state.rules().equals(rules) && !state.keeperLags())
        .isPresent();
  }

  /** The first process that is not yet so, but for a minority that have long been silent. */
  private Optional<String> lacking(
      Predicate<UpgradeState> wanted, Set<ProcessPlan> passed, String otherwise) {
    Map<ProcessPlan, UpgradeState> states = states();
    states.forEach((process, state) -> {
      if (wanted.test(state)) {
        passed.add(process);
      }
    });
    for (ProcessPlan process : processes) {
      UpgradeState state = states.get(process);
      boolean isGone = Instant.now().isAfter(requireNonNull(heard.get(process)).plus(SILENCE));
      if (state == null ? !isGone || !isMajority(states.size()) : !passed.contains(process)) {
        return Optional.of(process.name() + " " + (state == null ? "does not answer" : otherwise));
      }
    }
    return Optional.empty();
  }

  private boolean isMajority(int count) {
    return count > processes.size() / 2;
  }

  private Map<ProcessPlan, UpgradeState> askAll(
      Function<OperatorClient, CompletableFuture<UpgradeState>> call) {
    Map<ProcessPlan, CompletableFuture<UpgradeState>> calls = new LinkedHashMap<>();
    processes.forEach(process ->
        calls.put(
            process, call.apply(survey.client(ledgers.getFirst(), process.replica()).operator())));
    Map<ProcessPlan, UpgradeState> answers = new LinkedHashMap<>();
    calls.forEach(
        (process, reply) -> answerOf(reply).ifPresent(state -> answers.put(process, state)));
    answers.keySet().forEach(process -> heard.put(process, Instant.now()));
    return answers;
  }

  /** True as soon as one replica says so, whatever keeps the others. */
  private CompletableFuture<Boolean> anyAnswers(
      LedgerName ledger, Function<OperatorClient, CompletableFuture<Boolean>> question) {
    CompletableFuture<Boolean> any = new CompletableFuture<>();
    CompletableFuture<?>[] all =
        processes.stream()
            .map(process ->
                question
                    .apply(survey.client(ledger, process.replica()).operator())
                    .thenApply(yes -> yes && any.complete(true)))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(all).whenComplete((_, _) -> any.complete(false));
    return any;
  }

  @Override
  public void close() {
    survey.close();
  }
}
