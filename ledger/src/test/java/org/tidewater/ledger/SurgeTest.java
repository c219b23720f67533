package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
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
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Scope;

/** What a seller's ledger does about its own locks, with the cash root's window wide open. */
class SurgeTest {
  private final TestNetwork net = TestNetwork.standard();

  @BeforeEach
  void fund() {
    net.fund("alpha", SHARE, 100_000);
    net.fund("beta", EURO, 100_000);
    net.pass(1_000 - net.nowMillis % 1_000);
  }

  @AfterEach
  void everythingEnds() {
    net.assertEverythingEnds();
  }

  @Test
  void locksThatPileUpPaceTheirLedgerBeforeTheRootHasAQueue() {
    pileUp(2_000);
    assertThat(taken(100)).isEqualTo(100);
    net.restoreTwin("alpha");

    // The second of these is the first to see more than 2,000 locks, and 40 more earn a quarter.
    pileUp(42);

    assertThat(net.health("C").attempts().queued()).isZero();
    assertThat(taken(100)).isEqualTo(32 + 10);
    net.release();
  }

  @Test
  void salesThatHaveNoBuyerYetAreNoSurge() {
    assertThat(taken(5_000)).isEqualTo(5_000);
    pileUp(10);

    assertThat(taken(100)).isEqualTo(100);
    net.release();
  }

  @Test
  void aBacklogOfLessThanTheRecentFlowIsNoSurge() {
    sellInWaves(3, 1_000, 0);
    pileUp(2_500);

    assertThat(taken(2_000)).isEqualTo(2_000);
    net.release();
  }

  @Test
  void locksThatHaveBeenStuckForAWhileAreNoSurge() {
    pileUp(1_500);
    net.pass(2_000);
    pileUp(1_500);

    assertThat(taken(100)).isEqualTo(100);
    net.release();
  }

  @Test
  void aHeavySellerWhoseSalesQueueIsPacedInProportion() {
    sellInWaves(1, 1, 0);
    List<Handle> early = Stream.generate(() -> net.instruct("alpha", sale())).limit(100).toList();
    sellInWaves(2, 1_900, 1_500);
    net.restoreTwin("alpha");
    assertThat(taken(100)).as("until the next READY").isEqualTo(100);
    pileUp(1);
    assertThat(taken(2_000)).isLessThan(1_000);

    early.forEach(seller -> net.buy("beta", seller));
    net.run();

    assertThat(taken(100)).as("half a sale a READY, after 1.5 s in queues").isBetween(48L, 52L);
    net.release();
  }

  @Test
  void aNetworkThatIsAlwaysSlowPacesNobody() {
    sellInWaves(4, 1_900, 1_500);
    pileUp(1);

    assertThat(taken(2_000)).isEqualTo(2_000);
    net.release();
  }

  @Test
  void attemptsThatLapseTogetherAreNotRetriedTogether() {
    List<Handle> buyers = pileUp(500);
    net.pass(10_500);
    net.release();
    net.pass(1_000);

    assertThat(buyers).filteredOn(buyer -> buyer.status() == SETTLED).hasSizeBetween(200, 300);
    net.pass(2_000);
    assertThat(buyers).allMatch(buyer -> buyer.status() == SETTLED);
  }

  private void sellInWaves(int waves, int trades, long lockedMillis) {
    for (int wave = 0; wave < waves; wave++) {
      pileUp(trades);
      net.pass(lockedMillis);
      net.release();
    }
  }

  /** Alpha sells this many lots, and its locks go nowhere. Returns the buyers. */
  private List<Handle> pileUp(int trades) {
    net.hold(hop -> hop.from().equals("alpha") && hop.message() instanceof Message.Lock);
    List<Handle> buyers =
        Stream.generate(() -> net.buy("beta", net.instruct("alpha", sale())))
            .limit(trades)
            .toList();
    net.run();
    return buyers;
  }

  private long taken(int sales) {
    return IntStream.range(0, sales)
        .filter(_ -> net.submit("alpha", sale()) instanceof Result.Accepted)
        .count();
  }

  private Order sale() {
    return new Order.Settle(
        Side.DELIVER, split(SHARE, 1), split(EURO, 1), net.in(60_000), Scope.NETWORK, 0, null);
  }
}
