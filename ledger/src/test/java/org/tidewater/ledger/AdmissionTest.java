package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.TestNetwork.Hop;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Scope;

/** The cash root's queue, and the pace that it sets for sellers' ledgers. */
class AdmissionTest {
  private static final int WINDOW = 10;
  private static final Result PUT_OFF = new Result.Refused(Refusal.OVERLOADED, Field.NONE);

  private final TestNetwork net =
      TestNetwork.standard(TestNetwork.limits(1_000, 1_000, 10_000, WINDOW));

  @BeforeEach
  void fund() {
    for (String party : List.of("alpha", "beta", "gamma", "fund1")) {
      net.fund(party, SHARE, 1_000);
      net.fund(party, EURO, 1_000);
    }
  }

  @AfterEach
  void everythingEnds() {
    net.assertEverythingEnds();
  }

  @Test
  void tradesBeyondTheWindowWaitWithNothingLocked() {
    List<Handle> buyers = jam(25, 60_000);

    assertThat(attempts()).isEqualTo(new Health.Attempts(WINDOW, 15, WINDOW, 0));
    assertThat(net.locked("alpha", SHARE)).isEqualTo(WINDOW);
    net.restoreTwin("C");
    net.release();
    assertThat(buyers).allMatch(buyer -> buyer.status() == SETTLED);
  }

  @Test
  void aNeighbourThatFillsTheWindowDoesNotDelayAnother() {
    jam(25, 60_000);

    Handle other = net.buy("gamma", net.sell("beta", 1, 1));
    net.run();

    assertThat(other.status()).isEqualTo(SETTLED);
  }

  @Test
  void idleAttemptsGiveUpTheirPlacesLongBeforeTheirCutoff() {
    jam(WINDOW, 60_000);
    Handle sameLane = net.buy("beta", net.sell("gamma", 1, 1));

    net.pass(5_200);

    assertThat(sameLane.status()).isEqualTo(SETTLED);
    assertThat(attempts().lapsed()).isZero();
    net.pass(5_000);
    assertThat(attempts().lapsed()).isEqualTo(WINDOW);
  }

  @Test
  void aCrowdedRootOpensNoAttemptThatIsTooShortToFinish() {
    jam(WINDOW + 5, 10_000);
    net.pass(1_100);
    net.hops.clear();

    net.release();

    assertThat(net.hops.stream().filter(hop -> hop.from().equals("C")).map(Hop::message))
        .filteredOn(Message.Gone.class::isInstance)
        .hasSize(4);
  }

  @Test
  void aShortWaitAtTheRootPacesNobody() {
    jam(100, 60_000);
    net.pass(400);
    net.release();

    assertThat(offer("alpha", 200)).isEqualTo(200);
  }

  @Test
  void aLongWaitPacesTheSellersThatWaitedAndThenWearsOff() {
    crowdAlpha();

    // A second's delay makes every other READY crowded. The first of those gives 32, then come 8
    // more at a quarter each, and 10 clear ones at one and an eighth.
    assertThat(offer("alpha", 100)).isEqualTo(32 + 2 + 11);
    assertThat(offer("beta", 100)).isEqualTo(100);
    net.restoreTwin("alpha");
    net.pass(1_000);
    assertThat(offer("alpha", 100)).isEqualTo(2);
    net.pass(9_000);
    assertThat(offer("alpha", 100)).isEqualTo(100);
  }

  @Test
  void aLedgerWithNothingNearTheFrontOfALongQueueIsPacedToo() {
    jam(WINDOW + 200, 60_000);
    net.buy("beta", net.sell("gamma", 1, 1));
    net.run();

    // Ten idle attempts give up their places each time, so the queue's front barely moves.
    net.pass(5_100);
    net.pass(5_100);

    assertThat(attempts().queued()).isGreaterThan(150);
    assertThat(offer("gamma", 100)).isLessThan(100);
  }

  @Test
  void aPacedLedgerStillTakesBuyersAndInternalTrades() {
    crowdAlpha();
    offer("alpha", 100);

    Handle buyer = net.buy("alpha", net.sell("beta", 1, 1));
    Handle seller = net.sell("alpha", 1, 1, Scope.internal(0));
    net.instruct("fund1", TestNetwork.answer(seller.ticket(), Scope.internal(1), 0));
    net.run();

    assertThat(List.of(buyer.status(), seller.status())).containsOnly(SETTLED);
  }

  @Test
  void aPacedLedgerPutsOffASaleThatWouldExpireInTheQueue() {
    crowdAlpha();

    assertThat(net.submit("alpha", sale(15_000))).isInstanceOf(Result.Accepted.class);
    net.restoreTwin("alpha");
    assertThat(net.submit("alpha", sale(10_000))).isEqualTo(PUT_OFF);
  }

  @Test
  void aPacedLedgerWhoseSalesHaveAllEndedTakesAnUrgentOne() {
    crowdAlpha();

    Handle buyer = net.buy("beta", net.instruct("alpha", sale(10_000)));
    net.run();

    assertThat(buyer.status()).isEqualTo(SETTLED);
  }

  @Test
  void theScreenPutsOffWhatTheLedgerWouldButNeverARepeat() {
    Handle earlier = net.sell("alpha", 1, 1);
    crowdAlpha();
    List<Command.Instruct> batch =
        Stream.concat(
                IntStream.range(0, 50).mapToObj(i -> request(new Reference("s" + i), sale(60_000))),
                Stream.of(request(earlier.first.reference(), earlier.first.order())))
            .toList();

    List<Integer> foreseen =
        net.ledgers.get("alpha").wouldPutOff(batch, net.nowMillis).stream().boxed().toList();

    assertThat(foreseen)
        .isNotEmpty()
        .isEqualTo(
            IntStream.range(0, batch.size())
                .filter(place -> net.apply("alpha", batch.get(place)).equals(PUT_OFF))
                .boxed()
                .toList())
        .doesNotContain(50);
  }

  /** Alpha sells this many lots, and its claims go nowhere. Returns the buyers. */
  private List<Handle> jam(int trades, long termMillis) {
    net.hold(hop -> hop.from().equals("alpha") && hop.message() instanceof Message.Claim);
    List<Handle> buyers =
        Stream.generate(() -> net.buy("beta", net.instruct("alpha", sale(termMillis))))
            .limit(trades)
            .toList();
    net.run();
    return buyers;
  }

  private void crowdAlpha() {
    jam(WINDOW + 20, 60_000);
    net.pass(1_000);
    net.release();
  }

  /** How many of these sales the ledger takes. */
  private long offer(String ledger, int sales) {
    return IntStream.range(0, sales)
        .filter(_ -> !net.submit(ledger, sale(60_000)).equals(PUT_OFF))
        .count();
  }

  private Order sale(long termMillis) {
    return new Order.Settle(
        Side.DELIVER, split(SHARE, 1), split(EURO, 1), net.in(termMillis), Scope.NETWORK, 0, null);
  }

  private Command.Instruct request(Reference reference, Order order) {
    return new Command.Instruct(CLIENT, reference, order, net.drawSecret());
  }

  private Health.Attempts attempts() {
    return net.health("C").attempts();
  }
}
