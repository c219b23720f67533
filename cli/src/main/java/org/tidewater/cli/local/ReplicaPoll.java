package org.tidewater.cli.local;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.protocol.value.LedgerName;

/** Puts one question to many replicas, without mistaking its own queue for their silence. */
final class ReplicaPoll {
  static final Duration USUAL = Duration.ofSeconds(3);
  static final Duration PATIENT = Duration.ofSeconds(15);

  /** A question's time runs from when it is put, and a first one needs a TLS handshake here. */
  static final int AT_ONCE = 64;

  /** Gives nothing if that replica does not answer in time. It never fails. */
  interface Question {
    CompletableFuture<Optional<LedgerStatus>> put(LedgerName ledger, int replica, Duration limit);
  }

  private final Question question;

  ReplicaPoll(Question question) {
    this.question = question;
  }

  /** {@code sizes} has each ledger's number of replicas. */
  Map<LedgerName, GroupStatus> once(Map<LedgerName, Integer> sizes, Duration limit) {
    Semaphore room = new Semaphore(AT_ONCE);
    Map<LedgerName, List<CompletableFuture<Optional<LedgerStatus>>>> asked = new LinkedHashMap<>();
    sizes.forEach((ledger, size) -> {
      List<CompletableFuture<Optional<LedgerStatus>>> answers = new ArrayList<>();
      for (int replica = 0; replica < size; replica++) {
        room.acquireUninterruptibly();
        answers.add(question.put(ledger, replica, limit).whenComplete((_, _) -> room.release()));
      }
      asked.put(ledger, answers);
    });
    Map<LedgerName, GroupStatus> groups = new LinkedHashMap<>();
    asked.forEach((ledger, answers) -> {
      List<LedgerStatus> heard = answers.stream().flatMap(a -> a.join().stream()).toList();
      groups.put(ledger, new GroupStatus(answers.size(), heard));
    });
    return groups;
  }

  /** A ledger whose silent replicas leave it in doubt may only be busy, and is given longer. */
  Map<LedgerName, GroupStatus> patiently(Map<LedgerName, Integer> sizes) {
    Map<LedgerName, GroupStatus> groups = once(sizes, USUAL);
    Map<LedgerName, Integer> doubtful = new LinkedHashMap<>(sizes);
    groups.forEach((ledger, group) -> {
      if (group.isServing() || group.answers().size() == group.replicas()) {
        doubtful.remove(ledger);
      }
    });
    groups.putAll(once(doubtful, PATIENT));
    return groups;
  }
}
