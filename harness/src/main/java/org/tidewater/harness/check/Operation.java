package org.tidewater.harness.check;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.harness.history.HistoryEntry.Call;
import org.tidewater.harness.history.HistoryEntry.Change;
import org.tidewater.harness.history.HistoryEntry.Controlled;
import org.tidewater.harness.history.HistoryEntry.Queried;
import org.tidewater.harness.history.HistoryEntry.Submitted;
import org.tidewater.harness.history.SentOrder;

/** All that a history shows of one reference at one ledger. */
final class Operation {
  /**
   * One answer that gave the operation's status.
   *
   * @param asked when the request was sent; null for an event, which may be of any age
   */
  record Sighting(@Nullable Long asked, long at, InstructionStatus status, @Nullable Long event) {}

  final List<Submitted> submissions = new ArrayList<>();
  final List<Queried> queries = new ArrayList<>();
  final List<Controlled> controls = new ArrayList<>();
  final List<Sighting> sightings = new ArrayList<>();

  private final Submitted first;
  private final List<Posting> postings;
  private @Nullable Sighting firstFinal;
  private long acknowledged = IndexedHistory.NEVER;
  private long streamed = IndexedHistory.NEVER;
  private @Nullable Operation counterparty;

  /** The order that was sent first is the one meant; any other is a deliberate conflict. */
  Operation(Submitted first) {
    this.first = first;
    postings = Posting.of(first.order());
  }

  void see(Sighting sighting) {
    sightings.add(sighting);
    acknowledged = Math.min(acknowledged, sighting.at());
    if (sighting.status().isFinal() && sighting.at() < told()) {
      firstFinal = sighting;
    }
  }

  void see(Call call, @Nullable InstructionState state) {
    if (state != null) {
      // A party has its outcome only once both legs are booked.
      InstructionStatus status =
          state.isDecided() && state.status().isFinal()
              ? InstructionStatus.OVERDUE
              : state.status();
      see(new Sighting(call.sent(), call.returned(), status, state.event()));
    }
  }

  void seeOnOrdinaryStream(long at) {
    streamed = Math.min(streamed, at);
  }

  void pairWith(Operation other) {
    counterparty = other;
    other.counterparty = this;
  }

  String ledger() {
    return first.call().ledger();
  }

  SentOrder order() {
    return first.order();
  }

  List<Posting> postings() {
    return postings;
  }

  @Nullable InstructionRequest instruction() {
    return order() instanceof SentOrder.Instruct(InstructionRequest request) ? request : null;
  }

  @Nullable Integer internal() {
    return order() instanceof SentOrder.Instruct(InstructionRequest request)
        ? request.internal()
        : null;
  }

  @Nullable String presentedTicket() {
    return order() instanceof SentOrder.Instruct(InstructionRequest request)
        ? request.ticket()
        : null;
  }

  /** Every ticket that any answer gave for it. */
  List<String> issuedTickets() {
    return Stream.concat(
            submissions.stream()
                .map(each -> each.receipt() == null ? null : each.receipt().ticket()),
            queries.stream().map(each -> each.state() == null ? null : each.state().ticket()))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** Null unless it is an instruction whose other party instructed too. */
  @Nullable Operation counterparty() {
    return counterparty;
  }

  long deadline() {
    Instant deadline = Instant.parse(requireNonNull(instruction()).deadline());
    return ChronoUnit.MICROS.between(Instant.EPOCH, deadline);
  }

  long firstSent() {
    return first.call().sent();
  }

  /** When any answer first showed that it exists. */
  long acknowledged() {
    return acknowledged;
  }

  /** When any answer first gave its outcome. */
  long told() {
    return firstFinal == null ? IndexedHistory.NEVER : firstFinal.at();
  }

  /** When a client that follows events in the ordinary way learnt its outcome. */
  long streamed() {
    return streamed;
  }

  @Nullable Sighting outcome() {
    return firstFinal;
  }

  boolean isSettled() {
    return firstFinal != null && firstFinal.status() == InstructionStatus.SETTLED;
  }

  /** The start of its settlement date, or 0. */
  long notBefore() {
    String date = requireNonNull(instruction()).settlementDate();
    return date == null ? 0 : ChronoUnit.MICROS.between(Instant.EPOCH, SettlementDay.parse(date));
  }

  boolean startsHeld() {
    return Objects.requireNonNullElse(requireNonNull(instruction()).hold(), false);
  }

  /** Each copy of such a request that was sent for it. */
  Stream<Call> calls(Change change) {
    return controls.stream().filter(each -> each.change() == change).map(Controlled::call);
  }

  /** From when no hold or date can stand in its way. A hold with no answer may yet arrive. */
  long freeFrom() {
    if (calls(Change.HOLD).anyMatch(call -> call.error() != null)) {
      return IndexedHistory.NEVER;
    }
    long released =
        calls(Change.RELEASE)
            .filter(call -> call.error() == null)
            .mapToLong(Call::returned)
            .min()
            .orElse(IndexedHistory.NEVER);
    boolean wasHeld = startsHeld() || calls(Change.HOLD).findAny().isPresent();
    return Math.max(Math.max(acknowledged, notBefore()), wasHeld ? released : 0);
  }

  boolean wasAskedToCancel() {
    return queries.stream().anyMatch(Queried::cancel);
  }

  @Override
  public String toString() {
    return "%s at %s (%s)"
        .formatted(
            order().reference(),
            ledger(),
            firstFinal == null ? "no outcome" : Json.name(firstFinal.status()) + " at " + told());
  }
}
