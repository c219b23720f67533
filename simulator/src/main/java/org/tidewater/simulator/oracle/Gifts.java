package org.tidewater.simulator.oracle;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.client.SimulatedParty;

/** Which legs a cheater may have given away after their receiver was told that the deal was off. */
final class Gifts {
  private record Delivery(LedgerName ledger, Tree tree, HashLock hash) {}

  private final Trust trust;
  private final Predicate<LedgerName> alarmed;
  private final Set<Delivery> deliveries = new HashSet<>();

  /** {@code alarmed} is whether a ledger has told its operator that two legs differ. */
  Gifts(Trust trust, List<Sent> transcript, Predicate<LedgerName> alarmed) {
    this.trust = trust;
    this.alarmed = alarmed;
    for (Sent sent : transcript) {
      if (sent.message() instanceof Message.Settled settled && trust.protects(sent.from())) {
        // The ledger that decides a deal is sent no SETTLED for it.
        for (LedgerName end : List.of(sent.from(), sent.to())) {
          deliveries.add(new Delivery(end, settled.tree(), settled.attempt().hash()));
        }
      }
    }
  }

  /** Only a leg that an honest ledger settled there, and that raised the alarm. */
  boolean mayInclude(SimulatedParty party, Tree tree) {
    return trust.mayGetGift(party)
        && party
            .hash()
            .filter(hash -> deliveries.contains(new Delivery(party.ledger(), tree, hash)))
            .isPresent()
        && alarmed.test(party.ledger());
  }
}
