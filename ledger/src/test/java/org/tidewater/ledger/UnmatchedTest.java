package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;

/** Sales that nobody buys, however many, cost other people's trades nothing. */
class UnmatchedTest {
  private static final int CROWD = 3_000;
  private static final Result OVERLOADED = new Result.Refused(Refusal.OVERLOADED, Field.NONE);

  private TestNetwork net;

  private void start(Limits limits) {
    net =
        new TestNetwork(
            limits,
            "cust M -",
            "bank - C",
            "agent - bank",
            "hog1 cust agent",
            "hog2 cust agent",
            "hog3 cust bank",
            "hog4 cust bank",
            "near cust bank",
            "far cust agent",
            "buyer cust C");
    for (String seller : List.of("hog1", "hog2", "hog3", "hog4", "near", "far")) {
      net.fund(seller, SHARE, 100);
    }
    net.fund("buyer", EURO, 100);
  }

  @Test
  void theRootEndsACrowdOfExpectsAFewAtATimeAndTradesGoOn() {
    start(Limits.DEFAULT);
    Deadline deadline = net.in(20_000);
    List<Handle> crowd = leaveUnmatched("hog1", deadline);
    long expiryMillis = Ladder.DEFAULT.expiryMillis(deadline);
    net.hops.clear();

    net.tickAt(expiryMillis);
    assertTradeSettles("far");
    assertThat(net.health("C").expects()).isEqualTo(CROWD - 1_000);
    net.restoreTwin("C");
    net.pass(50);
    assertThat(net.health("C").expects()).isEqualTo(CROWD - 2_000);
    assertThat(crowd).allMatch(sale -> sale.status() == Status.EXPIRED);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Withdraw);
    net.assertEverythingEnds();
  }

  @Test
  void anExpectThatWaitsForItsGoneDrawsNoAttempt() {
    start(Limits.DEFAULT);
    Deadline deadline = net.in(20_000);
    List<Handle> crowd = leaveUnmatched("hog1", deadline);
    net.hold(hop -> hop.message() instanceof Message.Wanted);
    crowd.subList(0, 500).forEach(sale -> net.buy("buyer", sale));
    net.run();

    net.tickAt(Ladder.DEFAULT.expiryMillis(deadline));
    net.release();

    assertThat(net.health("C").attempts().opened()).isZero();
    net.assertEverythingEnds();
  }

  @Test
  void aStalledChildsExpectsAreWithdrawnAFewAtATime() {
    start(Limits.DEFAULT);
    leaveUnmatched("hog3", net.in(60_000));

    net.apply("bank", new Command.LinkState(new LedgerName("hog3"), true));
    assertTradeSettles("near");
    assertThat(net.health("C").expects()).isEqualTo(CROWD - 1_000);
    net.restoreTwin("bank");
    net.pass(200);

    assertThat(net.health("C").expects()).isZero();
    net.apply("bank", new Command.LinkState(new LedgerName("hog3"), false));
    net.assertEverythingEnds();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hog1 hog2 hog3 hog4", "hog4 hog3 hog2 hog1", "hog1 hog3 hog2 hog4"})
  void thoseWhoFillTheRoomAreRefusedAndTheirNeighboursAreNot(String hogs) {
    start(TestNetwork.limits(1_000, 1_000, 100_000, 1_000));
    for (String hog : hogs.split(" ", -1)) {
      int accepted = 0;
      while (!net.submit(hog, sale(net.in(20_000))).equals(OVERLOADED)) {
        net.run();
        accepted++;
      }
      assertThat(accepted).as(hog).isBetween(5, 400);
      assertTradeSettles("near");
      assertTradeSettles("far");
      net.ledgers.keySet().forEach(net::restoreTwin);
    }
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Gone);

    net.pass(20_000);
    assertTradeSettles("hog1");
    net.assertEverythingEnds();
  }

  @Test
  void oneThatWasAcceptedWaitsForRoomAndSaysSo() {
    start(TestNetwork.limits(1_000, 1_000, 100_000, 1_000));
    Handle dated = net.instruct("hog1", sale(net.in(60_000)).deferred(net.nowMillis + 100, false));
    Handle buyer = net.buy("buyer", dated);
    while (!net.submit("hog1", sale(net.in(20_000))).equals(OVERLOADED)) {
      net.run();
    }
    net.pass(200);
    assertThat(dated.now().standing().cause()).isEqualTo(Standing.Cause.NETWORK);
    net.restoreTwin("hog1");

    net.pass(20_000);

    assertThat(buyer.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aRaiseReachesOneThatHasUsedItsAllowance() {
    start(TestNetwork.limits(100, 1_000, 100_000, 1_000));
    while (!net.submit("hog1", sale(net.in(20_000))).equals(OVERLOADED)) {
      net.run();
    }
    for (String ledger : List.of("C", "bank", "agent", "hog1")) {
      net.apply(ledger, new Command.RaiseLimit(Limit.EXPECTS_PER_CHILD, 100_000));
      net.run();
    }
    assertTradeSettles("hog1");
  }

  private List<Handle> leaveUnmatched(String seller, Deadline deadline) {
    List<Handle> crowd =
        Stream.generate(() -> net.instruct(seller, sale(deadline))).limit(CROWD).toList();
    net.run();
    return crowd;
  }

  private void assertTradeSettles(String seller) {
    Handle sale = net.sell(seller, 1, 1);
    net.buy("buyer", sale);
    net.run();
    assertThat(sale.status()).as(seller).isEqualTo(Status.SETTLED);
  }

  private static Order.Settle sale(Deadline deadline) {
    return new Order.Settle(
        Side.DELIVER, split(SHARE, 1), split(EURO, 1), deadline, Scope.NETWORK, 0, null);
  }
}
