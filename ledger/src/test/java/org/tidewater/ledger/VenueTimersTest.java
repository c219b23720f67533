package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;

/** A root keeps one bound for many records' timers, and its slots are used again and again. */
class VenueTimersTest {
  private final TestNetwork net = TestNetwork.standard();
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void offersExpireByTimeAndThenByAgeWhicheverSlotsTheyHave() {
    List<Message.Expect> open = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      Terms terms =
          new Terms(
              Kind.TRADE,
              Scope.NETWORK,
              new Leg(EURO, new Amount(1)),
              net.in(20_000 + 1_000L * random.nextInt(8)));
      open.add(new Message.Expect(net.drawSecret().hash(), terms));
      net.forge("bank1", "C", open.getLast());
      if (random.nextBoolean()) {
        HashLock withdrawn = open.remove(random.nextInt(open.size())).hash();
        net.forge("bank1", "C", new Message.Withdraw(Tree.CASH, withdrawn));
      }
    }
    net.run();
    net.restoreTwin("C");
    net.hops.clear();

    net.pass(30_000);

    open.sort(Comparator.comparingLong(one -> one.terms().deadline().epochMillis()));
    assertThat(net.hops)
        .map(TestNetwork.Hop::message)
        .filteredOn(Message.Gone.class::isInstance)
        .containsExactlyElementsOf(
            open.stream().map(one -> new Message.Gone(Tree.CASH, one.hash())).toList());
  }
}
