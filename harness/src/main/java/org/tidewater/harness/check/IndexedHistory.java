package org.tidewater.harness.check;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Receipt;
import org.tidewater.harness.history.History;
import org.tidewater.harness.history.HistoryEntry.Call;
import org.tidewater.harness.history.HistoryEntry.Controlled;
import org.tidewater.harness.history.HistoryEntry.Drained;
import org.tidewater.harness.history.HistoryEntry.Listed;
import org.tidewater.harness.history.HistoryEntry.Queried;
import org.tidewater.harness.history.HistoryEntry.Streamed;
import org.tidewater.harness.history.HistoryEntry.Submitted;

/** A history, arranged by operation. */
final class IndexedHistory {
  static final long NEVER = Long.MAX_VALUE;
  static final long SECOND = 1_000_000;

  private record Key(String ledger, String reference) {}

  private final History history;
  private final Parentage shape;
  private final Map<Key, Operation> operations = new LinkedHashMap<>();
  private final long drained;

  IndexedHistory(History history) {
    this.history = history;
    shape = new Parentage(history.start().ledgers());
    drained = history.all(Drained.class).stream().mapToLong(Drained::at).min().orElse(NEVER);
    history.all(Submitted.class).stream()
        .sorted(Comparator.comparingLong(submitted -> submitted.call().sent()))
        .forEach(this::add);
    history.all(Queried.class).forEach(this::add);
    history.all(Controlled.class).forEach(this::add);
    for (Streamed event : history.all(Streamed.class)) {
      add(event.ledger(), event.at(), event.outcome());
      if (event.replica() == null) {
        find(event.ledger(), event.outcome().reference())
            .ifPresent(operation -> operation.seeOnOrdinaryStream(event.at()));
      }
    }
    for (Listed list : history.all(Listed.class)) {
      if (list.page() != null) {
        list.page()
            .events()
            .forEach(each -> add(list.call().ledger(), list.call().returned(), each));
      }
    }
    pairByTicket();
  }

  History history() {
    return history;
  }

  Parentage shape() {
    return shape;
  }

  int replicas() {
    return history.start().replicas();
  }

  Collection<Operation> operations() {
    return operations.values();
  }

  Optional<Operation> find(String ledger, String reference) {
    return Optional.ofNullable(operations.get(new Key(ledger, reference)));
  }

  /** Whether the call was made once the network had healed and gone quiet. */
  boolean isFinal(Call call) {
    return call.sent() >= drained;
  }

  /** Checks that each replica of each ledger is among those that answered these calls. */
  void requireEveryReplica(Verdict verdict, Rule rule, String what, Stream<Call> calls) {
    Set<String> answered =
        calls.map(call -> call.ledger() + "#" + call.replica()).collect(Collectors.toSet());
    for (String ledger : shape.ledgers()) {
      for (int replica = 0; replica < replicas(); replica++) {
        String name = ledger + "#" + replica;
        verdict.check(rule, answered.contains(name), "%s gave no %s after healing", name, what);
      }
    }
  }

  private void add(Submitted submitted) {
    Call call = submitted.call();
    Operation operation =
        operations.computeIfAbsent(
            new Key(call.ledger(), submitted.order().reference()), _ -> new Operation(submitted));
    operation.submissions.add(submitted);
    Receipt receipt = submitted.receipt();
    if (receipt != null) {
      operation.see(
          new Operation.Sighting(call.sent(), call.returned(), receipt.status(), receipt.event()));
    }
  }

  private void add(Queried query) {
    find(query.call().ledger(), query.reference())
        .ifPresent(operation -> {
          operation.queries.add(query);
          operation.see(query.call(), query.state());
        });
  }

  private void add(Controlled control) {
    find(control.call().ledger(), control.reference())
        .ifPresent(operation -> {
          operation.controls.add(control);
          operation.see(control.call(), control.state());
        });
  }

  private void add(String ledger, long at, Outcome outcome) {
    find(ledger, outcome.reference())
        .ifPresent(operation ->
            operation.see(new Operation.Sighting(null, at, outcome.status(), outcome.event())));
  }

  private void pairByTicket() {
    Map<String, Operation> issuers = new HashMap<>();
    for (Operation operation : operations()) {
      if (operation.presentedTicket() == null) {
        operation.issuedTickets().forEach(ticket -> issuers.put(ticket, operation));
      }
    }
    for (Operation operation : operations()) {
      Operation issuer = issuers.get(operation.presentedTicket());
      if (issuer != null) {
        operation.pairWith(issuer);
      }
    }
  }
}
