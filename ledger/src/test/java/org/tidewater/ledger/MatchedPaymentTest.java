package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Locks;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;

/**
 * A lock that is matched has no row of its own, and counts as it did. "beta" has bid to "alpha".
 */
class MatchedPaymentTest {
  private final TestNetwork net = TestNetwork.standard();
  private Message.Lock bid;

  @BeforeEach
  void matchABid() {
    net.bids = true;
    net.apply("bank2", new Command.SealKey(net.drawSecret()));
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 5_000);
    net.fund("gamma", EURO, 5_000);
    net.hops.clear();
    TestNetwork.Handle sale = net.sell("alpha", 40, 1_000);
    net.run();
    net.hold(hop -> hop.message() instanceof Message.Claim);
    net.buy("beta", sale);
    net.run();
    bid =
        net.hops.stream()
            .filter(hop -> hop.toString().equals("bank2>C Lock"))
            .map(hop -> (Message.Lock) hop.message())
            .findFirst()
            .orElseThrow();
    net.restoreTwin("C");
    net.hops.clear();
  }

  @Test
  void itIsListedAndCounted() {
    Locks.Query all = new Locks.Query(Subtree.WHOLE, Subtree.WHOLE, null, null, 9);

    assertThat(net.ledgers.get("C").locks(all, EnumSet.of(Tree.CASH)).finish().rows())
        .map(Locks.Row::place)
        .containsExactly(
            new Locks.Place(AccountPath.omnibusOf(new LedgerName("bank2")), EURO, bid.attempt()));
    assertThat(net.health("C").locks()).isEqualTo(2);
    net.assertEverythingEnds();
    assertThat(net.balance("alpha", EURO)).isEqualTo(1_000);
  }

  /** Rule 6. A refund would read as the end of the first. */
  @Test
  void itsHolderGetsNoAnswerToACopy() {
    net.forge("bank2", "C", bid);
    net.run();

    assertThat(net.hops).map(TestNetwork.Hop::toString).containsExactly("bank2>C Lock");
    assertThat(net.health("C").alarms()).containsOnlyKeys(Alarm.NEIGHBOUR_MISBEHAVED);
    assertThat(net.holding("C", null, EURO).locked().units()).isEqualTo(1_000);
  }

  @Test
  void itKeepsItsViaThroughASnapshot() {
    net.release();

    Postings postings = net.withTwin("C").getLast().postings();
    List<Via> vias = new ArrayList<>();
    new JournalLines(postings.tape(), postings.checkpoints().getFirst())
        .forEachRemaining(line -> {
          if (line instanceof JournalLine.Posting posting
              && posting.cause().kind() == Cause.Kind.TRADE
              && posting.amount() < 0) {
            vias.add(posting.cause().receipt().via());
          }
        });
    assertThat(vias).containsExactly(bid.via()).allMatch(Via::isPresent);
  }
}
