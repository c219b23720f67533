package org.tidewater.cli.membership;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Condition.LinkCondition;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.cli.layout.FormerKeepers;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.GroupStatus;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.operate.FundCounts;
import org.tidewater.cli.operate.RebuildWatch;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.cover.Turns;

/** Follows a ledger's new replicas as they load from its keeper, until it serves. */
final class RecoveryWatch {
  static final String RUNBOOK = "docs/operate/disaster.md";

  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(5);

  /** Replicas show their last failure until they have tried again, perhaps at a mended keeper. */
  private static final Duration RETRIES = Duration.ofSeconds(10);

  /** What no waiting cures, and what to do about it. */
  private static final Map<String, String> CURES =
      Map.of(
          "wrong_key",
          "Put the ledger's own key in the operator's folder, or start its own keeper, and run this again",
          "other_rules",
          "Start the new replicas with the release that the old ones ran, and run this again",
          "later_run",
          "Stop the replicas, move their data/ aside and start them again, so that they load those",
          "damaged_run",
          "Start the keeper on a sound copy of its disk and run this again, or restore a backup");

  private final LocalNetwork network;
  private final List<ProcessPlan> processes;
  private final FormerKeepers former;
  private final boolean lossAccepted;
  private final FundCounts funds;
  private final boolean rebuilds;
  private final boolean hasMoved;
  private final Map<LedgerName, RebuildWatch> watches = new HashMap<>();
  private final Map<LedgerName, String> rebuilt = new HashMap<>();
  private final Map<LedgerName, String> notes = new HashMap<>();
  private final Consumer<String> say;
  private final Set<LedgerName> unproved = new HashSet<>();
  private Instant lastUnstuck = Instant.now();

  RecoveryWatch(
      LocalNetwork network,
      List<ProcessPlan> processes,
      FormerKeepers former,
      boolean lossAccepted,
      FundCounts funds,
      boolean rebuilds,
      boolean hasMoved,
      Consumer<String> say) {
    this.funds = funds;
    this.rebuilds = rebuilds;
    this.hasMoved = hasMoved;
    this.network = network;
    this.processes = processes;
    this.former = former;
    this.lossAccepted = lossAccepted;
    this.say = say;
  }

  void await(Duration limit) throws IOException {
    Instant end = Instant.now().plus(limit);
    for (LedgerName ledger : processes.getFirst().ledgers()) {
      Instant nextReport = Instant.now().plus(REPORT_EVERY);
      for (Optional<String> wait = step(ledger); wait.isPresent(); wait = step(ledger)) {
        if (Instant.now().isAfter(end) || Thread.currentThread().isInterrupted()) {
          throw new IOException(
              "after %d s, %s. It goes on by itself: run this again to keep waiting, or see %s"
                  .formatted(limit.toSeconds(), wait.get(), RUNBOOK));
        } else if (Instant.now().isAfter(nextReport)) {
          say.accept(wait.get());
          nextReport = Instant.now().plus(REPORT_EVERY);
        }
        LockSupport.parkNanos(POLL.toNanos());
        stepThoseAfter(ledger);
      }
      if (unproved.contains(ledger)) {
        // Old machines that were uncovered may answer clients for so long after they are shut out.
        LockSupport.parkNanos(Duration.ofMillis(Turns.LEASE_MILLIS).toNanos());
      }
      say.accept(
          rebuilt.getOrDefault(
                  ledger,
                  unproved.contains(ledger)
                      ? ledger
                          + " is serving, and no neighbour has a message that it lacks. Run 'tidewater next-step' for what is left to do"
                      : ledger + " is serving, with nothing lost.")
              + notes.get(ledger));
    }
  }

  /** An institution waits for its funds, which may share its process. */
  private void stepThoseAfter(LedgerName awaited) throws IOException {
    List<LedgerName> ledgers = processes.getFirst().ledgers();
    for (LedgerName later : ledgers.subList(ledgers.indexOf(awaited) + 1, ledgers.size())) {
      var _ = step(later);
    }
  }

  /** Does what can be done now, and says what is still awaited. */
  private Optional<String> step(LedgerName ledger) throws IOException {
    checkRunning(ledger);
    GroupStatus group = requireNonNull(network.survey().ask(List.of(ledger)).get(ledger));
    checkCanLoad(ledger, group);
    LedgerStatus best = group.leader().or(() -> group.answers().stream().findFirst()).orElse(null);
    if (best == null || group.answers().size() < group.replicas()) {
      return Optional.of(
          "%d of the %d new replicas of %s answer"
              .formatted(group.answers().size(), group.replicas(), ledger));
    }
    Cover cover = requireNonNull(best.keeper());
    OperatorClient leader = network.survey().client(ledger, best.replica()).operator();
    try {
      checkFormerKeeper(leader);
      if (!best.isLeader()) {
        giveUpMarkedWork(ledger, group);
      } else if (cover.state() == Cover.State.HALTED) {
        if (!"keeper_silent".equals(cover.obstacle()) && !CURES.containsKey(cover.obstacle())) {
          acceptLoss(ledger, cover, leader);
        }
      } else {
        return awaitNeighbours(ledger, cover, leader);
      }
    } catch (CompletionException e) {
      return Optional.of(ledger + " answers: " + requireNonNullElse(e.getCause(), e).getMessage());
    }
    return Optional.of(
        ledger + (cover.letsServe() ? " has no leader yet" : " is " + cover.describe()));
  }

  private void checkCanLoad(LedgerName ledger, GroupStatus group) throws IOException {
    Cover stuck =
        group.answers().stream()
            .map(answer -> requireNonNull(answer.keeper()))
            .filter(cover -> cover.obstacle() != null && CURES.containsKey(cover.obstacle()))
            .findAny()
            .orElse(null);
    if (stuck == null) {
      lastUnstuck = Instant.now();
    } else if (Instant.now().isAfter(lastUnstuck.plus(RETRIES))) {
      throw new IOException(
          "%s cannot load: %s. The keeper has lost nothing by this. %s; see %s"
              .formatted(ledger, stuck.reason(), CURES.get(stuck.obstacle()), RUNBOOK));
    }
  }

  /** A new keeper has nothing until the replicas have been restarted, and have sent it a base. */
  private void checkFormerKeeper(OperatorClient replica) throws IOException {
    List<String> names =
        former.read().stream().map(one -> one.keeper() + " at " + one.address()).toList();
    if (names.isEmpty()) {
      return;
    }
    Condition now = replica.condition().join();
    if (now.booksAt().equals(Instant.EPOCH)
        && (now.stage() == Condition.Stage.HALTED || now.stage() == Condition.Stage.BEHIND)) {
      throw new IOException(
          "the keeper of %s holds nothing of it, but a former one may hold everything: %s. Start the one that last covered it, and run this again with --former-keeper NAME --even-if-running. If its disk is lost too, delete %s; see %s"
              .formatted(now.ledger(), String.join(", ", names), former.path(), RUNBOOK));
    }
  }

  private void checkRunning(LedgerName ledger) throws IOException {
    for (NodeProcess process : network.processesOf(ledger)) {
      process.checkNotCrashed();
    }
  }

  /** Replicas that remember more than the keeper holds elect nobody, so each needs the word. */
  private void giveUpMarkedWork(LedgerName ledger, GroupStatus group) throws IOException {
    for (LedgerStatus answer : group.answers()) {
      Cover cover = requireNonNull(answer.keeper());
      if (!"disks_old".equals(cover.obstacle())) {
        continue;
      } else if (!lossAccepted) {
        throw new IOException(
            "%s waits for your word: %s. If a later disk is left, start its replica on that. To give that work up, run this again with --accept-local-loss --rebuild; see %s"
                .formatted(ledger, cover.reason(), RUNBOOK));
      } else if (unproved.add(ledger)) {
        say.accept("%s gives up what it has lost: %s.".formatted(ledger, cover.reason()));
      }
      network.survey().client(ledger, answer.replica()).operator().acceptLoss().join();
    }
  }

  private void acceptLoss(LedgerName ledger, Cover cover, OperatorClient leader)
      throws IOException {
    if (!lossAccepted) {
      throw new IOException(
          "%s waits for your word: %s. Nothing is missing only if it was covered when it was lost, and its keeper has kept its data and not crashed. Otherwise its last moves, cancels and instructions may be. To go on, run this again with --accept-local-loss; see %s"
              .formatted(ledger, cover.reason(), RUNBOOK));
    }
    leader.acceptLoss().join();
    unproved.add(ledger);
  }

  private Optional<String> awaitNeighbours(LedgerName ledger, Cover cover, OperatorClient leader)
      throws IOException {
    Condition now = leader.condition().join();
    if (now.alarms().containsKey("restored")) {
      unproved.add(ledger);
    }
    if (now.alarms().containsKey("unconfirmed")
        || (rebuilds && (FundCounts.hasLostWork(now) || now.alarms().containsKey("child_ahead")))) {
      Optional<String> uncounted = funds.give(leader, now);
      if (uncounted.isPresent()) {
        return uncounted;
      }
    }
    Optional<String> rebuilding =
        rebuilds
            ? watches
                .computeIfAbsent(ledger, _ -> new RebuildWatch(say, "unconfirmed"))
                .step(leader, now)
            : Optional.empty();
    if (rebuilding.isPresent()) {
      return rebuilding;
    } else if (now.stage() == Condition.Stage.BEHIND) {
      throw new IOException(
          "%s is frozen, because its neighbours have messages that its keeper lacks. If no later disk is left, run 'tidewater rebuild'; see %s"
              .formatted(ledger, RUNBOOK));
    } else if (now.stage() == Condition.Stage.UNCONFIRMED) {
      return Optional.of(RebuildWatch.unconfirmed(now));
    } else if (!cover.isCovered()) {
      return Optional.of(ledger + " is " + cover.describe());
    }
    Condition fresh = leader.freshCondition().join();
    // If both ends of a link have moved, each dials the other's old addresses for ever.
    List<LinkCondition> silent =
        now.links().stream().filter(link -> hasMoved && link.silent() != null).toList();
    String unheard =
        "%s has not heard from %s. If one has moved too, run this again with --neighbour-card and its operator's card"
            .formatted(
                ledger, silent.stream().map(LinkCondition::neighbour).collect(joining(", ")));
    if (silent.stream().anyMatch(link -> link.suspended() == null)) {
      return Optional.of(unheard); // A parent. A child may be lost too, and be recovered next.
    }
    notes.put(
        ledger,
        RebuildWatch.drainNote(fresh)
            + (silent.isEmpty() ? "" : " So far, " + unheard + ".")
            + RebuildWatch.releaseNote(leader));
    if (fresh.alarms().containsKey("rebuilt")) {
      rebuilt.put(ledger, RebuildWatch.summary(now.ledger(), leader.suspense(null).join()));
    }
    return Optional.empty();
  }
}
