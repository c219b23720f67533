package org.tidewater.rigs.chaos;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Json;
import org.tidewater.harness.exercise.Exercise;
import org.tidewater.harness.exercise.JobGroup;
import org.tidewater.harness.history.HistoryEntry.Fault;
import org.tidewater.harness.history.Recorder;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * Carries out a plan. Faults overlap, but a ledger suffers one at a time and recovers before the
 * next, so that what the history calls a minority really is one.
 */
final class FaultRunner {
  private static final Duration RECOVERY = Duration.ofSeconds(60);
  private static final Duration POLL = Duration.ofMillis(100);

  private final Topology topology;
  private final FaultInjector injector;
  private final Exercise exercise;
  private final Recorder recorder;
  private final Consumer<String> progress;
  private final Set<LedgerName> busy = ConcurrentHashMap.newKeySet();
  private final Instant start = Instant.now();
  private volatile boolean stuck;

  FaultRunner(
      Topology topology,
      FaultInjector injector,
      Exercise exercise,
      Recorder recorder,
      Consumer<String> progress) {
    this.topology = topology;
    this.injector = injector;
    this.exercise = exercise;
    this.recorder = recorder;
    this.progress = progress;
  }

  /** Returns once every fault has been undone. */
  void follow(List<FaultPlan.Step> plan) throws IOException, InterruptedException {
    JobGroup.forEach(plan, step -> () -> carryOut(step));
  }

  private void carryOut(FaultPlan.Step step) throws IOException, InterruptedException {
    Thread.sleep(Duration.between(Instant.now(), start.plus(step.due())));
    SplittableRandom random = new SplittableRandom(step.seed());
    LedgerName ledger = victim(step.kind(), random);
    for (; !stuck && !busy.add(ledger); ledger = victim(step.kind(), random)) {
      Thread.sleep(POLL);
    }
    if (stuck) {
      return;
    }
    try {
      inflict(step, ledger, random);
    } finally {
      busy.remove(ledger);
    }
  }

  private void inflict(FaultPlan.Step step, LedgerName ledger, SplittableRandom random)
      throws IOException, InterruptedException {
    long began = recorder.now();
    FaultInjector.Harm harm = injector.inflict(step.kind(), ledger, random);
    List<Integer> replicas = harm.victims().stream().map(each -> each.plan().replica()).toList();
    String kind = Json.name(step.kind());
    progress.accept(
        String.format(
            Locale.ROOT,
            "%6.1f s  %-20s %s %s for %.1f s",
            Duration.between(start, Instant.now()).toMillis() / 1e3,
            kind,
            ledger,
            replicas,
            step.length().toMillis() / 1e3));
    Thread.sleep(step.length());
    long undone = recorder.now();
    harm.undo().run();
    Long recovered = awaitRecovery(ledger);
    recorder.add(
        new Fault(kind, ledger.value(), replicas, harm.restarts(), began, undone, recovered));
  }

  private @Nullable Long awaitRecovery(LedgerName ledger) throws InterruptedException {
    for (Instant end = Instant.now().plus(RECOVERY); Instant.now().isBefore(end); ) {
      if (exercise.everyReplicaAnswers(ledger)) {
        return recorder.now();
      }
      Thread.sleep(POLL);
    }
    progress.accept(ledger + " has not recovered, so no more faults will start");
    stuck = true;
    return null;
  }

  /** The roots are on every route, so they get more than their share. */
  private LedgerName victim(ProcessFault kind, SplittableRandom random) {
    List<Member> members = topology.members();
    List<Member> children = members.stream().filter(each -> !each.kind().isRoot()).toList();
    return switch (kind) {
      case CUT_ROOTS_LINK -> topology.root(Tree.SECURITIES);
      case CUT_PARENT_LINK -> children.get(random.nextInt(children.size())).name();
      default ->
          random.nextInt(5) == 0
              ? topology.root(random.nextBoolean() ? Tree.CASH : Tree.SECURITIES)
              : members.get(random.nextInt(members.size())).name();
    };
  }
}
