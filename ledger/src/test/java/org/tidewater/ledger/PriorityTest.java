package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.PENDING;
import static org.tidewater.ledger.command.Status.SETTLED;
import static org.tidewater.ledger.command.Status.SHORT;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** Alpha's main account can pay for one of two instructions. The higher priority must get it. */
@ParameterizedClass
@CsvSource({"false, 1", "false, 2", "true, 3", "true, 4"})
class PriorityTest {
  private static final AccountPath RESERVE = new AccountPath("reserve");
  private static final AccountPath OTHER = new AccountPath("other");
  private static final long PLENTY = 100_000;
  private static final int HIGH = 7;

  /** A quarter of the time that these instructions have. */
  private static final long LONGEST_PAUSE_MILLIS = 12_500;

  private final TestNetwork net = TestNetwork.standard();

  PriorityTest(boolean bids, long seed) {
    net.bids = bids;
    net.entropy = new Random(seed);
  }

  @BeforeEach
  void fundTheReserve() {
    net.apply("alpha", new Command.Open(RESERVE));
    net.apply("alpha", new Command.Open(OTHER));
    for (Asset asset : List.of(SHARE, EURO)) {
      net.fund("beta", asset, PLENTY);
      net.fund("alpha", asset, PLENTY);
      // There are pauses only if the ledger did not need its latest credit.
      net.fund("alpha", asset, 1);
      net.instruct("alpha", new Order.Move(MAIN, RESERVE, new Leg(asset, new Amount(PLENTY + 1))));
    }
  }

  @AfterEach
  void everythingEnds() {
    net.assertEverythingEnds();
  }

  @Test
  void aRefundStaysWithTheHigher() {
    credit(MAIN, SHARE, 10);
    net.hold(hop -> hop.toString().equals("alpha>bank1 Claim"));
    Handle high = sale(10, HIGH);
    Handle low = sale(10, 0);
    passUntilRefunded(SHARE);
    assertThat(low.status()).isEqualTo(SHORT);
    net.release();
    assertWins(high, low);
  }

  @Test
  void aFailedBidStaysWithTheHigher() {
    net.bids = true;
    credit(MAIN, EURO, 10);
    net.hold(hop -> hop.toString().equals("beta>bank2 Expect"));
    Handle high = answer(net.sell("beta", 1, 10), HIGH);
    Handle low = answer(net.expect("gamma", EURO, 10), 0);
    passUntilRefunded(EURO);
    assertThat(low.status()).isEqualTo(SHORT);
    net.release();
    assertWins(high, low);
  }

  @Test
  void aBackOffKeepsTheFundsFromANewcomer() {
    credit(MAIN, SHARE, 10);
    net.hold(hop -> hop.toString().equals("beta>cust2 Expect"));
    Handle receiver = net.expect("beta", SHARE, 10);
    Handle high = answer(receiver, HIGH);
    pass(1_000);
    Handle low = answer(net.expect("gamma", SHARE, 10), 0);
    pass(700);
    net.release();
    assertWins(high, low);
  }

  @Test
  void aFailedAttemptKeepsTheCashUntilItsRetryHasHadItsChance() {
    credit(MAIN, EURO, 10);
    Handle seller = net.sell("beta", 1, 10);
    net.run();
    net.hold(hop -> hop.toString().equals("beta>bank2 Claim"));
    Handle high = answer(seller, HIGH);
    net.run();
    passUntilRefunded(EURO);
    Handle low = answer(net.sell("beta", 1, 10), 0);
    assertThat(low.status()).isEqualTo(SHORT);
    net.release();
    assertWins(high, low);
  }

  @Test
  void aNewcomerTakesOverTheEarmarkOfALowerOne() {
    Handle low = sale(10, 0);
    credit(MAIN, SHARE, 10);
    assertWins(sale(10, HIGH), low);
  }

  @Test
  void aSecondCreditFundsTheHigherWhileTheLowerPauses() {
    Handle high = sale(10, HIGH);
    Handle low = sale(7, 0);
    credit(MAIN, SHARE, 7);
    credit(MAIN, SHARE, 3);
    assertWins(high, low);
  }

  @Test
  void soDoesARiseInPriority() {
    Handle low = sale(10, 0);
    Handle high = sale(10, 0);
    credit(MAIN, SHARE, 10);
    net.apply(
        "alpha", new Control.Prioritise(CLIENT, high.first.reference(), HIGH, Revision.FIRST));
    assertWins(high, low);
  }

  @Test
  void aLowerOneWhoseBuyerComesDuringThePauseIsShort() {
    credit(MAIN, SHARE, 5);
    Handle low = offer(split(SHARE, 5), 0);
    Handle high = sale(10, HIGH);
    credit(MAIN, SHARE, 5);
    net.buy("beta", low);
    assertWins(high, low);
  }

  @Test
  void anAbsenteeMakesWayForTheHigherAlone() {
    offer(split(SHARE, 10), HIGH);
    Handle high = sale(10, HIGH);
    Handle low = sale(10, 0);
    credit(MAIN, SHARE, 10);
    pass(LONGEST_PAUSE_MILLIS);
    assertWins(high, low);
  }

  @Test
  void aPausedBlockKeepsAllItsAccounts() {
    Amount ten = new Amount(10);
    credit(MAIN, SHARE, 10);
    Handle high =
        offer(
            new Split(SHARE, List.of(new Allocation(OTHER, ten), new Allocation(MAIN, ten))), HIGH);
    net.buy("beta", high);
    credit(OTHER, SHARE, 10);
    assertWins(high, sale(10, 0));
  }

  @Test
  void whatTheHigherDoesNotNeedIsFreeAtOnce() {
    Handle high = sale(10, HIGH);
    credit(MAIN, SHARE, 15);
    assertThat(sale(5, 0).status()).isEqualTo(SETTLED);
    assertThat(high.status()).isEqualTo(PENDING);
  }

  @Test
  void aHigherOneWithNoCounterpartyMakesWay() {
    credit(MAIN, EURO, 10);
    Handle high = answer(net.sell("gamma", 1, 10), HIGH);
    Handle low = answer(net.sell("beta", 1, 10), 0);
    pass(1_000 + LONGEST_PAUSE_MILLIS);
    assertThat(low.status()).isEqualTo(SETTLED);
    assertThat(high.status()).isNotEqualTo(SETTLED);
  }

  @Test
  void aCancelPassesTheFundsDown() {
    Handle high = sale(10, HIGH);
    Handle low = sale(10, 0);
    credit(MAIN, SHARE, 10);
    high.cancel();
    pass(LONGEST_PAUSE_MILLIS);
    assertThat(low.status()).isEqualTo(SETTLED);
  }

  private void passUntilRefunded(Asset asset) {
    assertThat(net.locked("alpha", asset)).isPositive();
    while (net.locked("alpha", asset) > 0) {
      net.pass(1);
    }
  }

  private void assertWins(Handle high, Handle low) {
    pass(2 * LONGEST_PAUSE_MILLIS);
    assertThat(List.of(high.status(), low.status())).containsExactly(SETTLED, SHORT);
  }

  private void credit(AccountPath account, Asset asset, long units) {
    net.instruct("alpha", new Order.Move(RESERVE, account, new Leg(asset, new Amount(units))));
  }

  private Handle answer(Handle other, int priority) {
    return net.instruct("alpha", TestNetwork.answer(other.ticket(), Scope.NETWORK, priority));
  }

  private Handle offer(Split shares, int priority) {
    return net.instruct(
        "alpha",
        new Order.Settle(
            Side.DELIVER, shares, split(EURO, 1), net.in(60_000), Scope.NETWORK, priority, null));
  }

  private Handle sale(long shares, int priority) {
    Handle sale = offer(split(SHARE, shares), priority);
    net.buy("beta", sale);
    net.run();
    return sale;
  }

  /** Every state that a claim passes through must survive a snapshot. */
  private void pass(long millis) {
    for (long left = millis; left > 0; left -= 250) {
      net.restoreTwin("alpha");
      net.pass(Math.min(left, 250));
    }
  }
}
