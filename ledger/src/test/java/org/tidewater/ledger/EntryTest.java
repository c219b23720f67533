package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;

/** A long entry is decoded and looked ahead of in stretches, which must change nothing. */
class EntryTest {
  private final TestNetwork net = TestNetwork.standard();

  @Test
  void anyMessageFromAnyNeighbourDoesInACrowdWhatItDoesAlone() {
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 100);
    net.buy("beta", net.sell("alpha", 1, 1));
    net.run();
    net.sell("alpha", 1, 1).cancel();
    // This trade stays open, so that messages about it find records and parties.
    net.hold(hop -> hop.message() instanceof Message.Claim);
    net.buy("beta", net.sell("alpha", 1, 1));
    net.run();
    List<Message> messages = net.hops.stream().map(TestNetwork.Hop::message).distinct().toList();

    for (Ledger ledger : net.ledgers.values()) {
      for (Link link : ledger.links().all()) {
        messages.forEach(message -> check(ledger, link, Collections.nCopies(100, message)));
        check(ledger, link, messages);
      }
    }
  }

  private void check(Ledger ledger, Link link, List<Message> messages) {
    long next = link.received() + 1;
    Command first = new Command.Deliver(link.neighbour(), next, messages.subList(0, 7), 0);
    Command stranger = new Command.Deliver(new LedgerName("nobody"), 1, messages, 0);
    Command overlapping = new Command.Deliver(link.neighbour(), next, messages, 0);
    Command rest =
        new Command.Deliver(link.neighbour(), next + 7, messages.subList(7, messages.size()), 0);
    Ledger together = copy(ledger);
    together.applyAll(net.nowMillis, List.of(first, stranger, overlapping));
    Ledger apart = copy(ledger);
    List.of(first, new Command.Tick(), rest).forEach(one -> apart.apply(net.nowMillis, one));

    assertThat(together.links().get(link.neighbour()).received())
        .isEqualTo(link.received() + messages.size());
    assertThat(together.freeze().hash()).isEqualTo(apart.freeze().hash());
  }

  private static Ledger copy(Ledger ledger) {
    return Ledger.restore(ledger.config(), ledger.snapshot(), ledger.shelf(), new Salt(1));
  }
}
