package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.world.Dice;

/** One ledger's operator, who gives one name to the cards of two firms in turn. */
final class NameHolders {
  static final PartyName NAME = new PartyName(Introductions.MARKER + "FIRM");

  private static final PartyName NEW_NAME = new PartyName(NAME + "-RENAMED");
  private static final int CARDS_A_FIRM = 2;

  private final Simulation simulation;
  private final Introductions cards;
  private final LedgerName at;
  private final List<LedgerName> firms;
  private final Dice dice;

  /** The owner of each card that has been sent under the name. The one before was revoked first. */
  private final List<LedgerName> holders = new ArrayList<>();

  private boolean isDone;

  NameHolders(Simulation simulation, LedgerName at, List<LedgerName> firms, Dice dice) {
    this.simulation = simulation;
    this.cards = simulation.clients().cards();
    this.at = at;
    this.firms = firms;
    this.dice = dice;
  }

  /** Each firm has the ledger's card, and has drawn its own second. The first has the name. */
  void begin() {
    firms.forEach(firm ->
        cards.add(firm, at, 1, Introductions.nameOf(at), () -> cards.rotate(firm, () -> {})));
    give(firms.getFirst(), () -> {});
    simulation.runUntil("the cards are in", () -> simulation.history().openCalls() == 0);
  }

  void changeWithin(int millis) {
    int changes = dice.between(1, firms.size() * CARDS_A_FIRM - 1);
    change(changes, millis / changes);
  }

  private void change(int left, int withinMillis) {
    List<LedgerName> able = firms.stream().filter(firm -> cardsOf(firm) < CARDS_A_FIRM).toList();
    if (left == 0) {
      rename(able);
      return;
    }
    LedgerName holder = holders.getLast();
    LedgerName next = dice.pick(able);
    Runnable give =
        () ->
            simulation.after(
                dice.anyScale(1, 2_000), () -> give(next, () -> change(left - 1, withinMillis)));
    simulation.after(
        dice.nextInt(withinMillis), () -> cards.revoke(at, holder, cardsOf(holder), NAME, give));
  }

  /** A firm that has lost the name to the other may come back under a new one. */
  private void rename(List<LedgerName> able) {
    able.stream()
        .filter(firm -> cardsOf(firm) > 0 && !firm.equals(holders.getLast()) && dice.nextBoolean())
        .findFirst()
        .ifPresentOrElse(
            firm -> cards.add(at, firm, CARDS_A_FIRM, NEW_NAME, () -> isDone = true),
            () -> isDone = true);
  }

  private void give(LedgerName firm, Runnable then) {
    holders.add(firm);
    cards.add(at, firm, cardsOf(firm), NAME, then);
  }

  private int cardsOf(LedgerName firm) {
    return Collections.frequency(holders, firm);
  }

  /** A firm whose card is not held would go on calling, and the network would never rest. */
  void end() {
    firms.stream()
        .filter(firm -> !firm.equals(holders.getLast()))
        .forEach(firm -> cards.revoke(firm, at, 1, Introductions.nameOf(at), () -> {}));
  }

  boolean isDone() {
    return isDone;
  }

  /** A moment, for {@link #since}. */
  int now() {
    return holders.size() - 1;
  }

  /** Those that may have had the name at some time from that moment until now. */
  Set<LedgerName> since(int moment) {
    return new TreeSet<>(holders.subList(moment, holders.size()));
  }
}
