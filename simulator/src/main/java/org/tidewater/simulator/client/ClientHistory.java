package org.tidewater.simulator.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Answer;
import org.tidewater.simulator.world.Violation.Promise;
import org.tidewater.simulator.world.World;

/** All that clients asked and were told. */
public final class ClientHistory {
  /** Hears each answer, outside any turn. */
  public interface Listener {
    /** Called before the party takes note, so that both old and new can be seen. */
    default void telling(SimulatedParty party, Instruction instruction) {}

    /** Called once, after the party has first learned its outcome. */
    default void finished(SimulatedParty party) {}

    /** A linearizable look-up that began when the party knew {@code before}. */
    default void lookedUp(SimulatedParty party, Instruction before, Optional<Instruction> found) {}

    /**
     * A fresh look-up or listing, which began at that time, showed the party's instruction so.
     * {@code shownMillis} is the time by which its replica judged what is overdue.
     */
    default void shown(
        SimulatedParty party, Instruction instruction, long beganMicros, long shownMillis) {}

    default void read(BalanceReading reading) {}
  }

  public static final String MARKER_PREFIX = "inside-";

  private final World world;
  private final Map<Reference, SimulatedParty> parties = new LinkedHashMap<>();
  private final Map<LedgerName, Integer> counts = new HashMap<>();
  private final List<Deal> deals = new ArrayList<>();
  private final List<BalanceReading> readings = new ArrayList<>();
  private final List<Listener> listeners = new ArrayList<>();

  private int openCalls;

  public ClientHistory(World world) {
    this.world = world;
  }

  /** Text that must never leave this ledger. Its client's name and references start with it. */
  public static String marker(LedgerName ledger) {
    return MARKER_PREFIX + ledger + ".";
  }

  public static ClientId client(LedgerName ledger) {
    return new ClientId(marker(ledger) + "desk");
  }

  public void listen(Listener listener) {
    listeners.add(listener);
  }

  public Collection<SimulatedParty> parties() {
    return Collections.unmodifiableCollection(parties.values());
  }

  public List<Deal> deals() {
    return Collections.unmodifiableList(deals);
  }

  /** Those that have been answered, in that order. */
  public List<BalanceReading> readings() {
    return Collections.unmodifiableList(readings);
  }

  /** How many writes are still being retried. */
  public int openCalls() {
    return openCalls;
  }

  void callBegan() {
    openCalls++;
  }

  void callEnded() {
    openCalls--;
  }

  SimulatedParty addParty(LedgerName ledger, Order order) {
    String number = String.format(Locale.ROOT, "%06d", counts.merge(ledger, 1, Integer::sum));
    SimulatedParty party =
        new SimulatedParty(ledger, new Reference(marker(ledger) + number), order);
    parties.put(party.reference(), party);
    return party;
  }

  Deal addDeal(SimulatedParty deliverer, SimulatedParty receiver) {
    deliverer.face(receiver);
    receiver.face(deliverer);
    deals.add(new Deal(deliverer, receiver));
    return deals.getLast();
  }

  private SimulatedParty party(Instruction instruction) {
    SimulatedParty party = parties.get(instruction.reference());
    if (party == null) {
      throw Promise.SAVED_ON_A_MAJORITY.broken("nobody sent " + instruction);
    }
    return party;
  }

  void tell(Instruction instruction) {
    SimulatedParty party = party(instruction);
    if (party.outcome().isEmpty()) {
      world.trace().note(() -> party + " is " + instruction.status() + details(instruction.hash()));
    }
    listeners.forEach(listener -> listener.telling(party, instruction));
    boolean wasOpen = party.outcome().isEmpty();
    party.told(instruction, world.timeline().micros());
    if (wasOpen && party.outcome().isPresent()) {
      listeners.forEach(listener -> listener.finished(party));
    }
  }

  void shown(Instruction instruction, long beganMicros, long shownMillis) {
    SimulatedParty party = party(instruction);
    listeners.forEach(listener -> listener.shown(party, instruction, beganMicros, shownMillis));
  }

  void lookedUp(
      SimulatedParty party,
      Instruction before,
      long beganMicros,
      long shownMillis,
      Optional<Instruction> found) {
    listeners.forEach(listener -> listener.lookedUp(party, before, found));
    found.ifPresent(instruction -> shown(instruction, beganMicros, shownMillis));
    found.ifPresent(this::tell);
  }

  void answer(BalanceReading reading, Answer<Balances> answer) {
    reading.answered(answer, world.timeline().micros());
    world.trace().note(() -> reading + (reading.page().isPresent() ? " is done" : ": " + answer));
    readings.add(reading);
    listeners.forEach(listener -> listener.read(reading));
  }

  private static String details(@Nullable HashLock hash) {
    return hash == null ? "" : " under " + hash;
  }
}
