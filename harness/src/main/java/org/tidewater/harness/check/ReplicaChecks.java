package org.tidewater.harness.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.harness.history.History;
import org.tidewater.harness.history.HistoryEntry.Call;
import org.tidewater.harness.history.HistoryEntry.Crashed;
import org.tidewater.harness.history.HistoryEntry.Fault;
import org.tidewater.harness.history.HistoryEntry.Read;
import org.tidewater.harness.history.HistoryEntry.Surveyed;
import org.tidewater.protocol.value.Tree;

/** Replicas come back, agree, and never answer from the past. */
final class ReplicaChecks {
  private record Point(String ledger, long number) {}

  private final IndexedHistory facts;
  private final Verdict verdict;
  private final List<Fault> faults;
  private final List<Surveyed> surveys;

  ReplicaChecks(IndexedHistory facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
    faults = facts.history().all(Fault.class);
    surveys =
        facts.history().all(Surveyed.class).stream()
            .filter(survey -> survey.status() != null && survey.status().isCaughtUp())
            .toList();
  }

  void run() {
    for (Fault fault : faults) {
      verdict.check(Rule.RECOVERS, fault.recovered() != null, "no recovery from %s", fault);
    }
    for (Crashed crash : facts.history().all(Crashed.class)) {
      verdict.check(Rule.RECOVERS, false, "%s", crash);
    }
    oneLeader();
    sameHash();
    nothingLeft();
    statusesCaughtUp();
    readsCaughtUp();
  }

  private void oneLeader() {
    Map<Point, Integer> leaders = new HashMap<>();
    for (Surveyed survey : surveys) {
      LedgerStatus status = requireNonNull(survey.status());
      if (status.isLeader()) {
        Point term = new Point(status.ledger(), status.term());
        int first = leaders.computeIfAbsent(term, _ -> status.replica());
        verdict.check(
            Rule.ONE_LEADER,
            first == status.replica(),
            "%s led in term %d, as did replica %d",
            survey.call(),
            status.term(),
            first);
      }
    }
  }

  private void sameHash() {
    Map<Point, List<Surveyed>> hashed = new HashMap<>();
    for (Surveyed survey : surveys) {
      LedgerStatus status = requireNonNull(survey.status());
      if (status.stateHash() == null) {
        continue;
      }
      Point index = new Point(status.ledger(), status.appliedIndex());
      List<Surveyed> alike = hashed.computeIfAbsent(index, _ -> new ArrayList<>());
      if (!alike.isEmpty()) {
        verdict.check(
            Rule.SAME_HASH,
            status.stateHash().equals(requireNonNull(alike.getFirst().status()).stateHash()),
            "%s and %s differ at index %d",
            survey.call(),
            alike.getFirst().call(),
            index.number());
      }
      alike.add(survey);
    }
    Stream<Call> compared =
        hashed.values().stream()
            .map(alike -> alike.stream().map(Surveyed::call).filter(facts::isFinal).toList())
            .filter(
                calls -> calls.stream().map(Call::replica).distinct().count() == facts.replicas())
            .flatMap(List::stream);
    facts.requireEveryReplica(verdict, Rule.SAME_HASH, "hash at its peers' index", compared);
  }

  private void nothingLeft() {
    List<Surveyed> closing = surveys.stream().filter(each -> facts.isFinal(each.call())).toList();
    for (Surveyed survey : closing) {
      LedgerStatus status = requireNonNull(survey.status());
      verdict.check(
          Rule.NOTHING_LEFT,
          History.isQuiet(status)
              && !status.frozen()
              && status.alarms().values().stream().allMatch(raised -> raised == 0),
          "%s gave %s",
          survey.call(),
          status);
    }
    facts.requireEveryReplica(
        verdict, Rule.NOTHING_LEFT, "status", closing.stream().map(Surveyed::call));
  }

  private void statusesCaughtUp() {
    HighWater events = HighWater.ofEvents(facts);
    for (Surveyed survey : surveys) {
      notBehind(survey.call(), "event", requireNonNull(survey.status()).lastEvent(), events);
    }
  }

  /** Even the books as they stand are newer than anything shown before the replica restarted. */
  private void readsCaughtUp() {
    List<Read> reads =
        facts.history().all(Read.class).stream().filter(read -> read.page() != null).toList();
    for (Tree tree : Tree.values()) {
      Map<Call, Long> positions = new LinkedHashMap<>();
      for (Read read : reads) {
        BalancePage.Positions stated = requireNonNull(read.page()).parentPositions();
        Long position = tree == Tree.CASH ? stated.cash() : stated.securities();
        if (position != null) {
          positions.put(read.call(), position);
        }
      }
      HighWater shown = new HighWater();
      positions.forEach((call, position) -> shown.add(call.ledger(), call.returned(), position));
      positions.forEach((call, position) -> notBehind(call, "link position", position, shown));
    }
  }

  private void notBehind(Call call, String what, long value, HighWater shown) {
    faults.stream()
        .filter(fault -> fault.restarted() && fault.ledger().equals(call.ledger()))
        .filter(fault -> call.replica() != null && fault.replicas().contains(call.replica()))
        .mapToLong(Fault::undone)
        .filter(restart -> restart < call.sent())
        .map(restart -> shown.before(call.ledger(), restart))
        .max()
        .ifPresent(known ->
            verdict.check(
                Rule.CATCHES_UP_FIRST,
                value >= known,
                "%s answered at %s %d, but %d was shown before it restarted",
                call,
                what,
                value,
                known));
  }
}
