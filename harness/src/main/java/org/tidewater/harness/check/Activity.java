package org.tidewater.harness.check;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Json;
import org.tidewater.harness.history.HistoryEntry.Fault;
import org.tidewater.harness.history.HistoryEntry.Request;
import org.tidewater.harness.history.SentOrder;

/** What happened in a run, counted by kind. A trade counts once, not once for each party. */
final class Activity {
  private final Map<String, Long> settlements = new TreeMap<>();
  private final Map<String, Long> refunds = new TreeMap<>();
  private final Map<String, Long> faults = new TreeMap<>();
  private final Map<String, Long> answers = new TreeMap<>();
  private final boolean settledUnderFaults;
  private final long late;

  Activity(IndexedHistory facts) {
    List<Fault> injected = facts.history().all(Fault.class);
    injected.forEach(fault -> faults.merge(fault.kind(), 1L, Long::sum));
    for (Request request : facts.history().all(Request.class)) {
      ApiError error = request.call().error();
      answers.merge(error == null ? "ok" : Json.name(error.code()), 1L, Long::sum);
    }
    List<Operation> ended =
        facts.operations().stream().filter(each -> each.outcome() != null).toList();
    for (Operation operation : ended) {
      if (operation.presentedTicket() == null) {
        (operation.isSettled() ? settlements : refunds).merge(kind(operation), 1L, Long::sum);
      }
    }
    List<Operation> parties = ended.stream().filter(each -> each.instruction() != null).toList();
    long firstFault = injected.stream().mapToLong(Fault::began).min().orElse(IndexedHistory.NEVER);
    settledUnderFaults =
        parties.stream().anyMatch(party -> party.isSettled() && party.told() > firstFault);
    late = parties.stream().filter(party -> party.told() > party.deadline()).count();
  }

  List<String> objections() {
    if (faults.isEmpty()) {
      return List.of("no fault");
    }
    return settledUnderFaults ? List.of() : List.of("no settlement after the first fault");
  }

  List<String> lines() {
    return List.of(
        line("requests", answers),
        line("settlements", settlements),
        line("refunds", refunds),
        "parties told after their deadline: " + late,
        line("faults", faults));
  }

  private static String kind(Operation operation) {
    return switch (operation.order()) {
      case SentOrder.Instruct(InstructionRequest request) ->
          (request.internal() == null ? "" : "internal ")
              + (request.securitiesAllocations() == null && request.cashAllocations() == null
                  ? ""
                  : "block ")
              + (request.isin() != null && request.currency() != null ? "trade" : "transfer");
      case SentOrder.Move _ -> "move";
      case SentOrder.Issue _ -> "issue";
      case SentOrder.Redeem _ -> "redemption";
    };
  }

  private static String line(String title, Map<String, Long> counts) {
    return counts.entrySet().stream()
        .map(count -> count.getKey() + " " + count.getValue())
        .collect(
            Collectors.joining(
                ", ", title + ": " + counts.values().stream().reduce(0L, Long::sum) + " (", ")"));
  }
}
