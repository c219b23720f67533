package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.TestNetwork.Hop;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Scope;

/** The cash root's bound on attempts, and the queue behind it. */
class AdmissionTest {
  private static final int WINDOW = 10;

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
  void aCrowdedRootOpensNoAttemptThatIsTooShortToFinish() {
    List<Handle> buyers = jam(WINDOW + 5, 10_000);
    net.pass(1_100);
    net.hops.clear();

    net.release();

    assertThat(net.hops.stream().filter(hop -> hop.from().equals("C")).map(Hop::message))
        .filteredOn(Message.Gone.class::isInstance)
        .hasSize(4);
    net.pass(100);
    assertThat(buyers).allMatch(buyer -> buyer.status() == SETTLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNeighbourThatFillsTheWindowDoesNotDelayAnother(boolean bids) {
    jam(25, 60_000);
    net.bids = bids;
    net.restoreTwin("C");

    Handle seller = net.sell("beta", 1, 1);
    net.run();
    Handle other = net.buy("gamma", seller);
    net.run();

    assertThat(other.status()).isEqualTo(SETTLED);
    assertThat(attempts().queued()).isEqualTo(15);
  }

  @Test
  void aNeighbourThatJoinsInGetsNoMoreThanItsShare() {
    jam(25, 60_000);
    net.hold(hop -> hop.message() instanceof Message.Claim);
    Stream.generate(() -> net.buy("gamma", net.sell("beta", 1, 1))).limit(25).forEach(_ -> {});
    net.run();

    assertThat(net.locked("beta", SHARE)).as("half of the places").isEqualTo(WINDOW / 2 / 2);
  }

  @Test
  void idleAttemptsGiveUpTheirPlacesLongBeforeTheirCutoff() {
    jam(WINDOW, 60_000);
    Handle sameLane = net.buy("beta", net.sell("gamma", 1, 1));
    net.pass(4_000);
    assertThat(sameLane.status()).isNotEqualTo(SETTLED);
    net.restoreTwin("C");

    net.pass(1_200);

    assertThat(sameLane.status()).isEqualTo(SETTLED);
    assertThat(attempts().lapsed()).isZero();
    net.pass(5_000);
    assertThat(attempts().lapsed()).isEqualTo(WINDOW);
  }

  @Test
  void attemptsThatLapseGiveUpTheirPlaces() {
    jam(WINDOW, 60_000);
    Handle other = net.buy("gamma", net.sell("beta", 1, 1));

    net.pass(10_200);

    assertThat(other.status()).isEqualTo(SETTLED);
    assertThat(attempts().lapsed()).isEqualTo(WINDOW);
  }

  @Test
  void aTradeThatIsCancelledLeavesTheQueue() {
    jam(WINDOW + 2, 60_000).getLast().cancel();
    net.run();

    assertThat(attempts().queued()).isEqualTo(1);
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

  private Order sale(long termMillis) {
    return new Order.Settle(
        Side.DELIVER, split(SHARE, 1), split(EURO, 1), net.in(termMillis), Scope.NETWORK, 0, null);
  }

  private Health.Attempts attempts() {
    return net.health("C").attempts();
  }
}
