package org.tidewater.simulator.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Ticket;

/** One client's instruction, and all that the client has been told about it. */
public final class SimulatedParty {
  /** The time of something that has not happened. */
  public static final long NEVER = Long.MAX_VALUE;

  private final LedgerName ledger;
  private final Reference reference;
  private final List<Runnable> awaitingAcceptance = new ArrayList<>();
  private final List<Secret> drawn = new ArrayList<>();
  private final List<Order.Settle> amendments = new ArrayList<>();
  private final List<Order.Settle> reallocations = new ArrayList<>();
  private Order order;
  private @Nullable SimulatedParty counterparty;
  private @Nullable Instruction known;
  private @Nullable Refusal refusal;
  private long sentMicros = NEVER;
  private long toldMicros = NEVER;
  private long instructedMillis = NEVER;
  private long releasedMillis = NEVER;
  private int unrefusedRequests;
  private boolean released;
  private boolean cancelled;

  SimulatedParty(LedgerName ledger, Reference reference, Order order) {
    this.ledger = ledger;
    this.reference = reference;
    this.order = order;
  }

  public LedgerName ledger() {
    return ledger;
  }

  public Reference reference() {
    return reference;
  }

  /** As last amended or reallocated, as far as its client knows. */
  public Order order() {
    return known != null && known.order().amendment() + known.order().reallocation() > 0
        ? known.order()
        : order;
  }

  Order firstOrder() {
    return order;
  }

  public Stream<Order> askedFor() {
    return Stream.of(List.of(order), amendments, reallocations).flatMap(List::stream);
  }

  public boolean isByName() {
    return order instanceof Order.Settle settle && settle.byName() != null;
  }

  /** Whether its client has ever asked to cancel it. */
  public boolean mayBeCancelled() {
    return cancelled;
  }

  /** An amendment states a priority too, and nothing with a revoked counterparty is released. */
  boolean mayBeRefused(Result.Refused control) {
    return (!amendments.isEmpty() && control.field() == Field.PRIORITY_REVISION)
        || (isByName() && released && control.reason() == Refusal.COUNTERPARTY_REVOKED);
  }

  void cancelling() {
    cancelled = true;
  }

  void reallocating(Order.Settle next) {
    reallocations.add(next);
  }

  void amending(Order.Settle amendment) {
    amendments.add(amendment);
  }

  /** Absent for a move, an issue and a redemption. */
  public Optional<SimulatedParty> counterparty() {
    return Optional.ofNullable(counterparty);
  }

  /** The outcome once the client has been told it, and until then the last answer. */
  public Optional<Instruction> known() {
    return Optional.ofNullable(known);
  }

  public Optional<HashLock> hash() {
    return known().map(Instruction::hash);
  }

  /** Known only to the party that drew it. */
  public Optional<Secret> secret(LedgerReader books) {
    return hash()
        .flatMap(hash ->
            drawn.stream()
                .map(own -> books.rebuild().marked(own, ClientHistory.client(ledger), reference))
                .filter(secret -> secret.opens(hash))
                .findFirst());
  }

  public Optional<Status> outcome() {
    return known().map(Instruction::status).filter(Status::isFinal);
  }

  /** A repeat of a refused request may still have been accepted. */
  public Optional<Refusal> refusal() {
    return Optional.ofNullable(refusal);
  }

  public boolean isAccepted() {
    return known != null;
  }

  public boolean isSettled() {
    return known != null && known.status() == Status.SETTLED;
  }

  /** Whether the client is waiting for nothing. */
  public boolean isOver() {
    return known == null ? sentMicros == NEVER || refusal != null : known.status().isFinal();
  }

  /** False if every request for it was answered with "nothing changed". */
  public boolean mayExist() {
    return unrefusedRequests > 0;
  }

  public long sentMicros() {
    return sentMicros;
  }

  /** When the client learned the outcome. */
  public long toldMicros() {
    return toldMicros;
  }

  public void whenAccepted(Runnable action) {
    if (isAccepted()) {
      action.run();
    } else {
      awaitingAcceptance.add(action);
    }
  }

  /** Gives it a settlement date, or has it start on hold. Call it before it is instructed. */
  public void defer(long notBeforeMillis, boolean held) {
    order = ((Order.Settle) order).deferred(notBeforeMillis, held);
  }

  /** Call it before it is instructed. */
  public void name(PartyNames names) {
    order = ((Order.Settle) order).named(names);
  }

  /** Whether its client has ever asked to release it. */
  public boolean mayBeReleased() {
    return released;
  }

  /** Whether harmed replicas kept its instruction or its release from the others until later. */
  public boolean gotThroughAfter(long wallMillis) {
    return LongStream.of(instructedMillis, releasedMillis)
        .anyMatch(millis -> millis != NEVER && millis > wallMillis);
  }

  long instructedMillis() {
    return instructedMillis;
  }

  void instructionGotThrough(long wallMillis) {
    instructedMillis = Math.min(instructedMillis, wallMillis);
  }

  void releaseGotThrough(long wallMillis) {
    releasedMillis = Math.min(releasedMillis, wallMillis);
  }

  void releasing() {
    released = true;
  }

  boolean needsTicket() {
    return lacksSecret() && !isByName() && counterparty != null;
  }

  boolean lacksSecret() {
    return order instanceof Order.Settle settle && !settle.holdsSecret();
  }

  void face(SimulatedParty other) {
    counterparty = other;
  }

  void takeTicket(Ticket ticket) {
    order = ((Order.Settle) order).withTicket(ticket);
  }

  void requested(long micros) {
    sentMicros = Math.min(sentMicros, micros);
    unrefusedRequests++;
  }

  void drew(Secret secret) {
    drawn.add(secret);
  }

  void requestChangedNothing() {
    unrefusedRequests--;
  }

  void refused(Refusal reason) {
    refusal = reason;
  }

  void told(Instruction instruction, long micros) {
    if (toldMicros == NEVER) {
      known = instruction;
      toldMicros = instruction.status().isFinal() ? micros : NEVER;
    }
    awaitingAcceptance.forEach(Runnable::run);
    awaitingAcceptance.clear();
  }

  @Override
  public String toString() {
    return reference.value();
  }
}
