package org.tidewater.simulator.seed;

import java.util.List;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.world.Dice;

/** Every institution takes every other's card. One may be late, and some rotate or are revoked. */
final class RandomCards {
  private final Simulation simulation;
  private final Introductions cards;
  private final Dice dice;
  private final List<LedgerName> institutions;

  /** Whose operator is late, and with whose card, if any is. */
  private final List<LedgerName> late;

  RandomCards(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.cards = simulation.clients().cards();
    this.dice = dice;
    this.institutions = simulation.cluster().topology().names(LedgerKind.INSTITUTION);
    this.late = dice.shuffled(institutions).subList(0, dice.percent(20) ? 2 : 0);
  }

  void exchange() {
    for (LedgerName at : institutions) {
      others(at).stream()
          .filter(whose -> !late.equals(List.of(at, whose)))
          .forEach(whose -> cards.add(at, whose, 1));
    }
    simulation.runUntil("the cards are in", () -> simulation.history().openCalls() == 0);
  }

  void scheduleChanges() {
    if (!late.isEmpty()) {
      simulation.after(moment(), () -> cards.add(late.getFirst(), late.getLast(), 1));
    }
    for (LedgerName ledger : institutions) {
      if (dice.percent(25) && late.indexOf(ledger) != 1) {
        simulation.after(moment(), () -> cards.rotate(ledger, () -> publish(ledger)));
        if (dice.percent(40)) {
          LedgerName wary = dice.pick(others(ledger));
          simulation.oracle().trust().estrange(wary, ledger);
          simulation.after(moment(), () -> cards.revokeFirstCard(wary, ledger));
        }
      }
    }
  }

  private void publish(LedgerName rotated) {
    for (LedgerName at : others(rotated)) {
      simulation.after(dice.anyScale(1, 3_000), () -> cards.add(at, rotated, 2));
    }
  }

  /** Whether nothing about their cards may stop the two from trading. */
  boolean areSound(LedgerName one, LedgerName other) {
    return !late.containsAll(List.of(one, other))
        && !simulation.oracle().trust().areEstranged(one, other);
  }

  private List<LedgerName> others(LedgerName ledger) {
    return institutions.stream().filter(other -> !other.equals(ledger)).toList();
  }

  private int moment() {
    return dice.nextInt(ClientTraffic.BUSY_MILLIS);
  }
}
