package org.tidewater.simulator.oracle;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.client.SimulatedParty;

/** Who cheats, and so to whom each promise is still owed. */
public final class Trust {
  private final Topology topology;
  private final Set<LedgerName> cheaters = new TreeSet<>();
  private final Set<HashLock> leaked = new HashSet<>();
  private final Set<SimulatedParty> exposed = new HashSet<>();
  private final Set<Set<LedgerName>> estranged = new HashSet<>();
  private boolean mailIsSafe = true;

  Trust(Topology topology) {
    this.topology = topology;
  }

  public void addCheater(LedgerName ledger) {
    cheaters.add(ledger);
  }

  /** Notes that a third party knows a hash, which lets it take either side of that deal. */
  public void leak(HashLock hash) {
    leaked.add(hash);
  }

  /** The same for a party by name, whose hash may change. */
  public void expose(SimulatedParty party) {
    exposed.add(party);
  }

  /** Notes that a hub tampers with notes, which may delay a match and must do nothing more. */
  public void distrustMail() {
    mailIsSafe = false;
  }

  public boolean isMailSafe() {
    return mailIsSafe;
  }

  /** Notes that one of the two revokes a card of the other's. */
  public void estrange(LedgerName one, LedgerName other) {
    estranged.add(Set.of(one, other));
  }

  public boolean areEstranged(LedgerName one, LedgerName other) {
    return estranged.contains(Set.of(one, other));
  }

  /** Whether the ledger has cause to raise it with no cheater about. */
  boolean explains(LedgerName ledger, Alarm alarm) {
    return alarm == Alarm.UNCOVERED
        || alarm == Alarm.UNPROVED_START
        || (alarm == Alarm.NOTE_UNREADABLE
            && (!mailIsSafe || estranged.stream().anyMatch(pair -> pair.contains(ledger))));
  }

  public Set<LedgerName> cheaters() {
    return Collections.unmodifiableSet(cheaters);
  }

  /** Whether the ledger and all its ancestors follow the protocol. */
  public boolean protects(LedgerName ledger) {
    return cheaters.isEmpty()
        || (Collections.disjoint(cheaters, topology.route(ledger, Tree.SECURITIES))
            && Collections.disjoint(cheaters, topology.route(ledger, Tree.CASH)));
  }

  /** Only a cheater gives a leg for nothing. An honest rival with the same ticket never does. */
  boolean mayGetGift(SimulatedParty party) {
    return !cheaters.isEmpty() && !isBeyondCheaters(party);
  }

  /** Whether no cheater can take part in this party's deal. */
  public boolean isBeyondCheaters(SimulatedParty party) {
    return Stream.concat(Stream.of(party), party.counterparty().stream())
        .allMatch(side ->
            protects(side.ledger())
                && !exposed.contains(side)
                && side.hash().filter(leaked::contains).isEmpty());
  }
}
