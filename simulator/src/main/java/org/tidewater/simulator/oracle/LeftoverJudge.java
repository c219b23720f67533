package org.tidewater.simulator.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/** Runs a healed network until it is at rest, and demands that nothing is left over. */
final class LeftoverJudge {
  /** How long a healed network has, after the last deadline, to finish everything. */
  private static final long GRACE_MILLIS = 60_000;

  /** More than any error that a majority of one ledger's clocks is given. */
  private static final long DRAGGED_CLOCK_MILLIS = 60_000;

  /** A group whose newest entries are on one disk waits 3 s for a second opinion, then copies. */
  private static final long REGROUPING_MILLIS = 4_500;

  /** A new leader waits a second for its own parents, and its children ask every 300 ms. */
  private static final long HEARING_MILLIS = 1_500;

  private final Cluster cluster;
  private final ClientHistory history;
  private final Trust trust;

  LeftoverJudge(Cluster cluster, ClientHistory history, Trust trust) {
    this.cluster = cluster;
    this.history = history;
    this.trust = trust;
  }

  /** A ledger whose parent was away, or had no leader, until just now has a right to its alarm. */
  void awaitRecovery(long limitMillis) {
    long endMillis = cluster.world().timeline().wallMillis() + limitMillis;
    var _ = cluster.pollUntil(cluster::isWhole, REGROUPING_MILLIS);
    long leftMillis = endMillis - cluster.world().timeline().wallMillis();
    var _ =
        cluster.pollUntil(
            () -> cluster.isWhole() && hearParents() && leftOver().isEmpty(),
            Math.max(leftMillis, HEARING_MILLIS));
  }

  private boolean hearParents() {
    return cluster.topology().names().stream()
        .noneMatch(ledger -> cluster.books(ledger).recovery().awaitsParent());
  }

  void awaitRest() {
    long nowMillis = cluster.world().timeline().wallMillis();
    long lastMillis = nowMillis;
    for (SimulatedParty party : history.parties()) {
      if (party.order() instanceof Order.Settle settle) {
        lastMillis = Math.max(lastMillis, settle.deadline().epochMillis());
      }
    }
    if (!cluster.pollUntil(() -> leftOver().isEmpty(), lastMillis - nowMillis + GRACE_MILLIS)) {
      throw Promise.PROGRESS.broken("long after healing, " + leftOver().orElseThrow());
    }
  }

  /** A root's log never stops, so its replicas may pass one index at different moments. */
  void compareReplicas() {
    for (LedgerName ledger : cluster.topology().names()) {
      Map<Long, Map<Integer, String>> hashes = new HashMap<>();
      if (!cluster.runUntil(() -> haveMet(ledger, hashes), GRACE_MILLIS)) {
        throw Promise.PROGRESS.broken(ledger + "'s replicas never reach one index");
      }
    }
  }

  private boolean haveMet(LedgerName ledger, Map<Long, Map<Integer, String>> hashesByIndex) {
    boolean met = false;
    for (Replica replica : cluster.replicas(ledger)) {
      replica.keepUp();
      ReplicaStatus status = replica.status();
      Map<Integer, String> hashes =
          hashesByIndex.computeIfAbsent(status.appliedIndex(), _ -> new TreeMap<>());
      hashes.computeIfAbsent(
          status.replica(),
          _ ->
              replica.inspect().freeze().hash()
                  + " in "
                  + replica.inspect().usedBytes()
                  + " bytes");
      if (Set.copyOf(hashes.values()).size() > 1) {
        throw Promise.SAVED_ON_A_MAJORITY.broken(
            ledger + "'s replicas differ at index " + status.appliedIndex() + ": " + hashes);
      }
      met |= hashes.size() == cluster.group(ledger).size();
    }
    return met;
  }

  private Optional<String> leftOver() {
    if (!cluster.isWhole()) {
      return Optional.of("not every group is whole: " + brokenGroups());
    }
    if (history.openCalls() > 0) {
      return Optional.of(history.openCalls() + " requests have no answer");
    }
    return history.parties().stream()
        .filter(party -> !party.isOver() && trust.protects(party.ledger()))
        .findFirst()
        .map(party -> party + " has not ended")
        .or(() ->
            cluster.topology().names().stream()
                .filter(trust::protects)
                .flatMap(ledger -> leftOver(ledger).stream())
                .findFirst());
  }

  private Optional<String> leftOver(LedgerName ledger) {
    LedgerReader books = cluster.books(ledger);
    long nowMillis = cluster.world().timeline().wallMillis();
    Health health = books.health(nowMillis);
    boolean alarmed =
        !health.alarms().keySet().stream().allMatch(alarm -> trust.explains(ledger, alarm));
    if (health.isFrozen() || (trust.cheaters().isEmpty() && alarmed)) {
      throw Promise.CONSERVATION.broken(ledger + " raised " + health.alarms());
    }
    long aheadMillis = books.nowMillis() - nowMillis;
    if (aheadMillis > DRAGGED_CLOCK_MILLIS) {
      throw Promise.BY_THE_DEADLINE.broken(
          "a minority's clocks dragged " + ledger + "'s log " + aheadMillis + " ms ahead");
    }
    int records = health.openInstructions() + health.expects() + health.locks() + health.matching();
    if (records > 0 || aheadMillis > 0 || !health.stalledLinks().isEmpty()) {
      return Optional.of(ledger + " has " + health);
    }
    for (LedgerName other : cluster.topology().names()) {
      if (trust.protects(other) && MatchJudge.hasNotesFor(books, other)) {
        return Optional.of(ledger + " has notes for " + other);
      }
    }
    Optional<KeeperStatus> cover =
        cluster
            .leader(ledger)
            .flatMap(leader -> leader.replica(ledger))
            .map(Replica::keeper)
            .filter(status ->
                status.state() != KeeperStatus.State.NONE
                    && status.state() != KeeperStatus.State.COVERED);
    if (cover.isPresent()) {
      return Optional.of(ledger + " is " + cover.get());
    }
    return books.links().all().stream()
        .filter(link -> trust.protects(link.neighbour()) && !isDrained(link))
        .findFirst()
        .map(link -> ledger + " has " + link.backlog() + " messages for " + link.neighbour());
  }

  /** The cash root's watermarks never stop, so a few of them are always on their way. */
  private boolean isDrained(Link link) {
    Ladder ladder = cluster.layout().ladder();
    return link.backlog() * ladder.watermarkMillis() <= ladder.staleWatermarkMillis()
        && link.after(link.acknowledged(), link.backlog()).stream()
            .allMatch(Message.Watermark.class::isInstance);
  }

  private List<List<ReplicaStatus>> brokenGroups() {
    return cluster.topology().names().stream()
        .filter(ledger ->
            cluster.leader(ledger).isEmpty()
                || !cluster.group(ledger).stream().allMatch(SimulatedMachine::isCaughtUp))
        .map(ledger -> cluster.replicas(ledger).stream().map(Replica::status).toList())
        .toList();
  }
}
