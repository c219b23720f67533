package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.PENDING;
import static org.tidewater.ledger.command.Status.SETTLED;
import static org.tidewater.ledger.command.Status.SHORT;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limit;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** Who keeps alpha's cash, and from whom, through dates, blocks, stalls, debits and refunds. */
class ReservationTest {
  private static final AccountPath SPARE = new AccountPath("spare");

  private final TestNetwork net = TestNetwork.standard();

  @BeforeEach
  void giveTheSellerShares() {
    net.bids = true;
    net.fund("beta", SHARE, 1_000);
    net.apply("alpha", new Command.Open(SPARE));
  }

  @Test
  void aDateOpensForTheHigherPurchaseFirst() {
    net.fund("alpha", EURO, 100);
    Handle low = dated(purchase(split(EURO, 100), 0));
    Handle high = dated(purchase(split(EURO, 100), 9));
    assertWins(high, low);
  }

  @Test
  void andForTheHigherSaleThoughTheLowersBuyerIsQuicker() {
    net.fund("alpha", SHARE, 100);
    net.fund("gamma", EURO, 2);
    Handle low = dated(Orders.sale(split(SHARE, 100), net.in(60_000), 0));
    Handle high = dated(Orders.sale(split(SHARE, 100), net.in(60_000), 9));
    net.buy("gamma", low);
    net.pass(1_050);
    net.buy("gamma", high);
    assertWins(high, low);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneCreditGoesToAHigherBlockInWhateverOrderItNamesTheAccounts(boolean reversed) {
    List<AccountPath> both = List.of(SPARE, MAIN);
    Handle high = instruct(purchase(Orders.spread(EURO, both, 100), 9));
    Handle low = instruct(purchase(split(EURO, 100), 0));
    Orders.fund(net, "alpha", Orders.spread(EURO, reversed ? both.reversed() : both, 100));
    assertWins(high, low);
  }

  @Test
  void oneThatWaitsOutAStallKeepsItsCash() {
    net.fund("alpha", EURO, 100);
    stall(true);
    Handle high = instruct(purchase(split(EURO, 100), 9));
    Handle low = pay(100);
    net.pass(2_000);
    stall(false);
    assertWins(high, low);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void soDoesOneWhoseBidIsRefusedByAStallFurtherUp(long seed) {
    net.entropy = new Random(seed);
    net.fund("alpha", EURO, 100);
    stallTheCashRoot(true);
    Handle high = instruct(purchase(split(EURO, 100), 9));
    net.pass(2_000);
    Handle low = instruct(purchase(split(EURO, 100), 0));
    net.pass(14_500);
    net.restoreTwin("alpha");
    stallTheCashRoot(false);
    assertWins(high, low);
  }

  @Test
  void evenInAFundThatHearsOfItAtSecondHand() {
    net.fund("fund1", EURO, 100);
    stallTheCashRoot(true);
    Handle high = net.instruct("fund1", purchase(split(EURO, 100), 9));
    net.pass(2_000);
    Handle low = net.instruct("fund1", purchase(split(EURO, 100), 0));
    for (int second = 0; second < 14; second++) {
      net.pass(1_000);
      net.restoreTwin("fund1");
      assertThat(low.status()).isEqualTo(SHORT);
    }
    stallTheCashRoot(false);
    assertWins(high, low);
  }

  @Test
  void butOnlyUntilItsSellerHasHadTimeToComeBack() {
    net.fund("alpha", EURO, 100);
    stallTheCashRoot(true);
    Handle absent = instruct(Orders.purchase(split(EURO, 100), offer(100, 60_000, true), 9));
    Handle low = instruct(purchase(split(EURO, 100), 0));
    net.pass(5_000);
    stallTheCashRoot(false);
    net.pass(10_000);
    assertThat(low.status()).isNotEqualTo(SHORT);
    net.pass(15_000);
    assertThat(List.of(low.status(), absent.status())).containsExactly(SETTLED, SHORT);
  }

  @Test
  void anotherInstructionsLapsedLockProlongsNoLien() {
    net.fund("alpha", EURO, 101);
    net.fund("gamma", SHARE, 1);
    net.hold(hop -> hop.from().equals("gamma") && hop.message() instanceof Message.Claim);
    Handle lapsing = instruct(Orders.purchase(split(EURO, 1), net.sell("gamma", 1, 1), 0));
    net.pass(lapsing.now().timeline().cutoffMillis() - net.nowMillis - 300);
    instruct(Orders.purchase(split(EURO, 100), offer(100, 60_000, true), 9));
    Handle low = pay(100);
    assertThat(low.status()).isEqualTo(SHORT);

    net.pass(2_000);

    assertThat(low.status()).isNotEqualTo(SHORT);
  }

  @Test
  void butNotOnceTheAccountCannotPayIt() {
    net.fund("alpha", EURO, 100);
    stall(true);
    Handle high = instruct(purchase(split(EURO, 100), 9));
    move(MAIN, SPARE, 50);
    assertThat(high.status()).isEqualTo(SHORT);
    assertThat(pay(10).status()).isEqualTo(SETTLED);
  }

  @Test
  void aPauseEndsWhenTheAccountCannotPayIt() {
    Orders.giveADesk(net, "alpha");
    Handle large = pay(1_000);
    net.fund("alpha", EURO, 1_000);
    assertThat(large.status()).isEqualTo(PENDING);
    move(MAIN, SPARE, 500);
    assertThat(large.status()).isEqualTo(SHORT);
    assertThat(pay(100).status()).isEqualTo(SETTLED);

    net.fund("alpha", EURO, 600);
    assertThat(large.now().standing().cause()).isEqualTo(Standing.Cause.PAUSE);
  }

  @Test
  void soDoesThatOfABlockWhicheverAccountIsEmptied() {
    Orders.giveADesk(net, "alpha");
    Split both = Orders.spread(EURO, List.of(MAIN, SPARE), 100);
    Handle block = instruct(purchase(both, 0));
    Orders.fund(net, "alpha", both);
    assertThat(block.status()).isEqualTo(PENDING);
    net.restoreTwin("alpha");
    move(SPARE, MAIN, 10);
    assertThat(block.status()).isEqualTo(SHORT);
    assertThat(pay(100).status()).isEqualTo(SETTLED);
  }

  @Test
  void evenInAFullLedgerAndAmongManyBlocks() {
    Orders.giveADesk(net, "alpha");
    List<AccountPath> accounts = Orders.open(net, "alpha", "f/%d", 1_000);
    Split shares = Orders.spread(SHARE, accounts, 1);
    List<Handle> blocks =
        Stream.generate(() -> instruct(Orders.sale(shares, net.in(86_400_000), 0)))
            .limit(30)
            .toList();
    net.apply("alpha", new Command.RaiseLimit(Limit.MEMORY_MIB, 12));
    Orders.open(net, "alpha", "more/%d", 45_000);
    Orders.fund(net, "alpha", Orders.spread(SHARE, accounts, 30));
    net.pass(200);
    assertThat(blocks).extracting(Handle::status).containsOnly(PENDING);

    instruct(new Order.Move(accounts.getLast(), MAIN, new Leg(SHARE, new Amount(30))));
    assertThat(blocks).extracting(Handle::status).contains(PENDING, SHORT);
    net.restoreTwin("alpha");
    net.pass(200);

    assertThat(blocks).extracting(Handle::status).containsOnly(SHORT);
    net.restoreTwin("alpha");
  }

  @Test
  void refundedBidsEarnALargerNeedNoTurn() {
    net.fund("alpha", EURO, 900);
    Handle large = pay(1_000);
    net.pass(15_000);
    for (int bids = 0; bids < 20; bids++) {
      Handle bid = instruct(Orders.purchase(split(EURO, 100), offer(100, 60_000, true), 0));
      assertThat(bid.status()).isEqualTo(Status.LOCKED);
      bid.cancel();
      net.pass(260);
    }
    Handle small = pay(950);
    net.fund("alpha", EURO, 100);
    assertWins(small, large);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void paymentsWithAbsentReceiversOnlyDelayAPurchase(long seed) {
    net.entropy = new Random(seed);
    net.fund("alpha", EURO, 100);
    for (int absent = 0; absent < 10; absent++) {
      Handle receiver =
          net.instruct("beta", Orders.receipt(split(EURO, 60), net.in(600_000)).deferred(0, true));
      net.instruct("alpha", Orders.payment(split(EURO, 60), receiver, 0));
    }
    net.pass(2_000);
    Handle present = instruct(purchase(split(EURO, 80), 0));
    net.pass(55_000);
    assertThat(present.status()).isEqualTo(SETTLED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void andSoDoPurchasesWithAbsentSellersThoughItHasOnlySeconds(long seed) {
    net.entropy = new Random(seed);
    net.fund("alpha", EURO, 100);
    for (int absent = 0; absent < 10; absent++) {
      net.instruct("alpha", Orders.purchase(split(EURO, 60), offer(60, 600_000, true), 0));
    }
    net.pass(2_000);
    Handle present = instruct(Orders.purchase(split(EURO, 80), offer(80, 10_000, false), 0));
    net.pass(4_000);
    assertThat(present.status()).isEqualTo(SETTLED);
  }

  private void assertWins(Handle winner, Handle loser) {
    net.restoreTwin("alpha");
    net.pass(15_000);
    assertThat(List.of(winner.status(), loser.status())).containsExactly(SETTLED, SHORT);
    net.assertEverythingEnds();
  }

  private Handle offer(long cents, long termMillis, boolean held) {
    Order.Settle sale =
        new Order.Settle(
            Side.DELIVER,
            split(SHARE, 1),
            split(EURO, cents),
            net.in(termMillis),
            Scope.NETWORK,
            0,
            null);
    Handle seller = net.instruct("beta", sale.deferred(0, held));
    net.run();
    return seller;
  }

  private Order.Settle purchase(Split cash, int priority) {
    return Orders.purchase(cash, offer(cash.leg().amount().units(), 60_000, false), priority);
  }

  private Handle pay(long cents) {
    Handle receiver = net.expect("beta", EURO, cents);
    net.run();
    return instruct(Orders.payment(split(EURO, cents), receiver, 0));
  }

  private Handle dated(Order.Settle order) {
    return instruct(order.deferred(net.nowMillis + 1_000, false));
  }

  private Handle instruct(Order order) {
    Handle handle = net.instruct("alpha", order);
    net.run();
    return handle;
  }

  private void move(AccountPath from, AccountPath to, long cents) {
    instruct(new Order.Move(from, to, new Leg(EURO, new Amount(cents))));
  }

  private void stallTheCashRoot(boolean stalled) {
    for (String bank : List.of("bank1", "bank2")) {
      net.apply(bank, new Command.LinkState(new LedgerName("C"), stalled));
    }
  }

  private void stall(boolean stalled) {
    net.apply("alpha", new Command.LinkState(new LedgerName("cust1"), stalled));
  }
}
