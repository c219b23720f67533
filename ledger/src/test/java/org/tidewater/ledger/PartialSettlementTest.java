package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.TestNetwork.Hop;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;

/** Alpha has 1,000 shares, and beta 1,000,000 cents. */
class PartialSettlementTest extends NamedDesks {
  private static final AccountPath OTHER = new AccountPath("other");

  private void allow(String... ledgers) {
    Stream.of(ledgers).forEach(ledger -> set(ledger, Subtree.WHOLE, true));
  }

  private void set(String ledger, Subtree subtree, boolean isOn) {
    assertThat(net.apply(ledger, new Command.SetPartials(subtree, isOn, Revision.ANY)))
        .isEqualTo(Result.DONE);
  }

  /** 1,600 shares for 70,001 cents, in parts of 150. */
  private Draft shortSale() {
    return sale().shares(1_600).cents(70_001).leastPart(100);
  }

  private Draft itsPurchase() {
    return purchase().shares(1_600).cents(70_001).leastPart(150);
  }

  private void pass(int seconds) {
    for (int left = seconds; left > 0; left--) {
      List.of("alpha", "beta").forEach(net::restoreTwin);
      net.pass(1_000);
    }
  }

  private static void assertParts(
      long step, int settled, long shares, long cents, Handle... sides) {
    assertThat(sides)
        .extracting(side -> figuresOf(side.now()))
        .containsOnly(List.of(step, (long) settled, shares, cents));
  }

  /** Its step, and how many parts have settled, with how many shares and cents. */
  static List<Long> figuresOf(Instruction side) {
    Match.Parts parts = side.parts();
    return parts == null
        ? List.of()
        : List.of(parts.step(), (long) parts.settled().size(), parts.quantity(), parts.cashUnits());
  }

  @Test
  void aShortSellerDeliversWholeStepsAndTheRestExpires() {
    allow("alpha", "beta");
    Handle sale = shortSale().send();
    Handle purchase = itsPurchase().send();
    pass(5);

    assertParts(150, 6, 900, 39_375, sale, purchase);
    assertThat(sale.status()).isEqualTo(Status.SHORT);
    assertThat(purchase.status()).isEqualTo(Status.PENDING);
    assertThat(net.balance("beta", SHARE)).isEqualTo(900);
    assertThat(net.balance("alpha", EURO)).isEqualTo(39_375);
    assertThat(net.holding("alpha", MAIN, SHARE).promised()).isEqualTo(700);
    assertThat(net.holding("alpha", MAIN, EURO).expected()).isEqualTo(70_001 - 39_375);
    assertThat(sale.now().owes().units()).isEqualTo(700);
    assertNothingIsLeft();
    assertAll(Status.PARTLY_SETTLED, sale, purchase);
    assertParts(150, 6, 900, 39_375, sale, purchase);
    assertThat(purchase.now().match().agreed().cashUnits()).isEqualTo(70_001);
    assertThat(net.holding("alpha", MAIN, SHARE).promised()).isZero();
    assertThat(net.holding("beta", MAIN, SHARE).expected()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"70001,", "69900,", "70001, exec-1"})
  void theRestSettlesOnceItIsFundedAndTheCashAddsUpToTheSellersAmount(long buyersCents, String id) {
    allow("alpha", "beta");
    Handle sale = shortSale().id(id).send();
    Handle purchase = itsPurchase().cents(buyersCents).id(id).send();
    pass(12);
    assertParts(150, 6, 900, 39_375, sale, purchase);

    net.fund("alpha", SHARE, 600);
    pass(15);

    assertAll(Status.SETTLED, sale, purchase);
    assertParts(150, 11, 1_600, 70_001, sale, purchase);
    assertThat(net.balance("alpha", EURO)).isEqualTo(70_001);
    assertThat(net.balance("beta", SHARE)).isEqualTo(1_600);
    assertNothingIsLeft();
  }

  @Test
  void aFundedTradeSettlesWhole() {
    allow("alpha", "beta");
    Handle sale = shortSale().shares(1_000).send();
    Handle purchase = itsPurchase().shares(1_000).send();
    pass(5);

    assertAll(Status.SETTLED, sale, purchase);
    assertThat(sale.now().parts()).isNull();
  }

  @Test
  void soDoesOneThatOfferedPartsAndWasFundedBeforeTheOtherSideWasReleased() {
    allow("alpha", "beta");
    Handle sale = shortSale().send();
    Handle purchase = itsPurchase().held().send();
    pass(5);
    net.fund("alpha", SHARE, 600);
    pass(15);

    hold(purchase, false);
    pass(5);

    assertAll(Status.SETTLED, sale, purchase);
    assertThat(List.of(sale, purchase)).allMatch(side -> side.now().parts() == null);
  }

  /** Its 1,000,000 pay for six parts of 160,000, as 1,119,999 would. */
  @Test
  void aBuyerSplitsOnlyOnceItCouldFinishPaying() {
    allow("alpha", "beta");
    Handle sale = sale().shares(1_000).cents(1_600_000).leastPart(100).send();
    Handle purchase = purchase().shares(1_000).cents(1_600_000).leastPart(100).send();
    pass(6);
    net.expect("beta", EURO, 480_000);
    pass(6);
    assertThat(List.of(sale, purchase)).allMatch(side -> side.now().parts() == null);
    assertThat(net.balance("beta", EURO)).isEqualTo(1_000_000);

    net.expect("beta", EURO, 1);
    pass(4);

    assertParts(100, 6, 600, 960_000, sale, purchase);
  }

  @Test
  void aHopelessPurchaseThatIsFundedInFullKeepsItsPriority() {
    allow("alpha", "beta");
    sale().shares(800).cents(4_000_000).leastPart(50).send();
    Handle urgent =
        purchase().shares(800).cents(4_000_000).leastPart(50).with(one -> one.priority = 9).send();
    sale().shares(100).cents(2_500_000).leastPart(100).send();
    Handle routine = purchase().shares(100).cents(2_500_000).leastPart(100).send();
    net.expect("beta", EURO, 500_000);
    pass(7);

    net.fund("beta", EURO, 3_000_000);
    pass(30);

    assertThat(urgent.status()).isEqualTo(Status.SETTLED);
    assertThat(urgent.now().parts()).isNull();
    assertThat(routine.status()).isEqualTo(Status.SHORT);
  }

  @Test
  void aHopelessPurchaseCanBeReallocatedToABlock() {
    allow("alpha", "beta");
    net.apply("beta", new Command.Open(OTHER));
    net.submit("beta", new Order.Move(MAIN, OTHER, new Leg(EURO, new Amount(500_000))));
    Handle sale = sale().shares(1_000).cents(1_000_000).leastPart(100).send();
    Handle purchase = purchase().shares(1_000).cents(1_000_000).leastPart(100).send();
    pass(7);

    Order.Settle block =
        Reallocation.of(
            (Order.Settle) purchase.first.order(),
            1,
            Orders.spread(SHARE, List.of(MAIN, OTHER), 500),
            Orders.spread(EURO, List.of(MAIN, OTHER), 500_000));
    var request =
        new Command.Instruct(
            TestNetwork.CLIENT, purchase.first.reference(), block, net.drawSecret());
    assertThat(net.apply("beta", request)).isInstanceOf(Result.Accepted.class);
    pass(30);

    assertAll(Status.SETTLED, sale, purchase);
  }

  /** It buys for 1,600,000 in two parts. Each pair of balances funds the same parts. */
  @ParameterizedTest
  @CsvSource({"1200000, 399999, 400000", "700000, 899999, 900000"})
  void nothingThatABuyerSendsShowsMoreThanHowManyPartsItCanPay(long expects, long one, long other) {
    assertThat(hopsOfABuyerWith(one, expects, 500))
        .isEqualTo(hopsOfABuyerWith(other, expects, 500));
  }

  @Test
  @ExpectedToFail(value = "parts-offer-shows-balance", withExceptions = AssertionError.class)
  void norDoesItIfItsOwnLeastPartIsTheSmaller() {
    assertThat(hopsOfABuyerWith(399_999, 1_200_000, 250))
        .isEqualTo(hopsOfABuyerWith(400_000, 1_200_000, 250));
  }

  private static List<List<Object>> hopsOfABuyerWith(long cents, long expects, long leastPart) {
    PartialSettlementTest run = new PartialSettlementTest();
    run.allow("alpha", "beta");
    run.net.apply("beta", new Command.Open(OTHER));
    run.net.submit(
        "beta", new Order.Move(MAIN, OTHER, new Leg(EURO, new Amount(1_000_000 - cents))));
    run.net.expect("beta", EURO, expects);
    List<List<Object>> hops = new ArrayList<>();
    run.net.tamper =
        hop -> {
          hops.add(List.of(run.net.nowMillis, hop.from(), hop.to(), hop.message()));
          return hop.message();
        };
    run.sale().shares(1_000).cents(1_600_000).leastPart(500).send();
    run.purchase().shares(1_000).cents(1_600_000).leastPart(leastPart).send();
    run.net.assertEverythingEnds();
    return hops;
  }

  @Test
  void aFirstPartPausesIfACreditHasComeWhileTheWholeWasShort() {
    allow("alpha");
    Handle sale = shortSale().send();
    itsPurchase().send();
    pass(5);
    net.fund("alpha", SHARE, 1);

    allow("beta");
    while (sale.now().parts() == null && !sale.status().isFinal()) {
      net.pass(10);
    }

    assertThat(sale.now().parts().settled()).isEmpty();
    assertThat(sale.now().standing().pausedUntilMillis()).isGreaterThan(net.nowMillis);
  }

  @Test
  void aBuyerThatLacksOnlyItsSmallLastPartAndExpectsNothingPaysForNone() {
    allow("alpha", "beta");
    sale().shares(1_000).cents(1_100_000).leastPart(300).send();
    purchase().shares(1_000).cents(1_100_000).leastPart(300).send();
    pass(10);

    assertThat(net.balance("beta", EURO)).isEqualTo(1_000_000);
  }

  @Test
  void partsLeaveRoomForTheMoveThatFundsThem() {
    net.apply("alpha", new Command.Open(OTHER));
    net.apply("alpha", new Command.RaiseLimit(Limit.MEMORY_MIB, 1));
    List<Handle> sales = new ArrayList<>();
    while (net.ledgers.get("alpha").usedBytes() < 600_000) {
      long shares = 100_000L + sales.size();
      sales.add(sale().shares(shares).cents(20_000).leastPart(50_000).send());
      purchase().shares(shares).cents(20_000).leastPart(50_000).send();
      net.pass(10);
      net.acknowledgeAll();
    }
    allow("alpha", "beta");
    pass(15);
    net.acknowledgeAll();

    assertThat(sales).anyMatch(sale -> sale.now().parts() != null);
    assertThat(net.submit("alpha", new Order.Move(MAIN, OTHER, new Leg(SHARE, new Amount(1)))))
        .isInstanceOf(Result.Accepted.class);
  }

  @Test
  @ExpectedToFail(value = "parts-show-blocks", withExceptions = AssertionError.class)
  void aShortSellerCannotTellWhichOfItsBuyersIsABlock() {
    allow("alpha", "beta");
    net.apply("beta", new Command.Open(OTHER));
    Handle toOne = shortSale().id("one").send();
    Handle toBlock = shortSale().id("block").send();
    itsPurchase().id("one").send();
    itsPurchase()
        .id("block")
        .with(draft -> draft.shares = Orders.spread(SHARE, List.of(MAIN, OTHER), 800))
        .send();
    pass(12);

    assertThat(toBlock.now().parts() == null).isEqualTo(toOne.now().parts() == null);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alpha is off",
        "beta is off",
        "sub-tree is off",
        "sale is whole",
        "purchase is whole",
        "block",
        "small",
        "old release"
      })
  void itStaysWholeIf(String reason) {
    allow("alpha", "beta");
    net.apply("beta", new Command.Open(OTHER));
    Draft sale = shortSale();
    Draft purchase = itsPurchase();
    switch (reason) {
      case "alpha is off" -> set("alpha", Subtree.WHOLE, false);
      case "beta is off" -> set("beta", Subtree.WHOLE, false);
      case "sub-tree is off" -> set("alpha", new Subtree(new AccountPath("fund")), false);
      case "sale is whole" -> sale.partRule = new PartRule(sale.partRule.least(), true);
      case "purchase is whole" -> purchase.partRule = new PartRule(purchase.partRule.least(), true);
      case "block" -> purchase.shares = Orders.spread(SHARE, List.of(MAIN, OTHER), 800);
      case "small" -> purchase.partRule = PartRule.USUAL;
      default -> net.upgrade(new Rules(1, new Dialect(1, 2, 1, 1)), "beta");
    }
    Handle sold = sale.send();
    Handle bought = purchase.send();
    pass(8);
    assertThat(isMatched(sold)).isTrue();

    assertNothingIsLeft();
    assertAll(Status.EXPIRED, sold, bought);
    assertThat(net.balance("beta", SHARE)).isZero();
  }

  @Test
  void turningItOnReachesTradesThatAreShortAlreadyAndTurningItOffSparesThem() {
    allow("alpha");
    Handle sale = shortSale().send();
    Handle purchase = itsPurchase().send();
    pass(5);
    assertThat(sale.now().parts()).isNull();

    allow("beta");
    pass(2);
    assertParts(150, 6, 900, 39_375, sale, purchase);

    List.of("alpha", "beta").forEach(ledger -> set(ledger, Subtree.WHOLE, false));
    net.fund("alpha", SHARE, 5_000);
    pass(15);
    assertParts(150, 11, 1_600, 70_001, sale, purchase);
  }

  @Test
  void aHoldStopsTheNextPartAndACancelByBothEndsTheRest() {
    allow("alpha", "beta");
    Handle sale = shortSale().send();
    Handle purchase = itsPurchase().send();
    pass(5);
    hold(purchase, true);
    net.fund("alpha", SHARE, 600);
    pass(15);
    sale.cancel();
    pass(2);
    assertThat(sale.status().isFinal()).isFalse();

    purchase.cancel();
    pass(2);

    assertAll(Status.PARTLY_SETTLED, sale, purchase);
    assertParts(150, 6, 900, 39_375, sale, purchase);
    assertThat(sale.now().cancelRequested()).isTrue();
    assertNothingIsLeft();
  }

  @Test
  void aCancelWaitsForTheLivePart() {
    allow("alpha", "beta");
    net.hold(hop ->
        hop.to().equals("beta")
            && hop.message() instanceof Message.Settled settled
            && settled.tree() == Tree.CASH);
    Handle sale = shortSale().send();
    Handle purchase = itsPurchase().send();
    pass(5);
    sale.cancel();
    purchase.cancel();
    pass(2);
    assertThat(sale.status()).isEqualTo(Status.PARTLY_SETTLED);
    assertThat(purchase.status()).isEqualTo(Status.LOCKED);

    net.release();

    assertAll(Status.PARTLY_SETTLED, sale, purchase);
    assertParts(150, 1, 150, 6_562, sale, purchase);
    assertNothingIsLeft();
  }

  @Test
  void aSplitThatIsLostIsSentAgain() {
    allow("alpha", "beta");
    Handle sale = shortSale().send();
    Handle purchase = itsPurchase().send();
    net.pass(1_500);
    assertThat(isMatched(sale)).isTrue();
    net.hold(hop -> hop.to().equals("beta") && hop.message() instanceof Message.Note);
    pass(3);
    for (Ledger copy : net.withTwin("beta")) {
      copy.counterparties().rebuilt();
    }
    net.apply("beta", new Command.Tick());
    net.release();
    pass(15);

    assertParts(150, 6, 900, 39_375, sale, purchase);
  }

  @Test
  void noPartRoundsToNoCash() {
    allow("alpha", "beta");
    Handle sale = shortSale().cents(5).send();
    Handle purchase = itsPurchase().cents(5).send();
    pass(5);

    assertParts(320, 3, 960, 3, sale, purchase);
  }

  @Test
  void noHopCanForeseeAPartsSecret() {
    allow("alpha", "beta");
    shortSale().send();
    itsPurchase().send();
    pass(5);

    List<Secret> secrets =
        net.hops.stream()
            .map(Hop::message)
            .filter(Message.Decided.class::isInstance)
            .map(one -> ((Message.Decided) one).secret())
            .toList();
    assertThat(secrets).hasSize(6);
    assertThat(secrets.stream().map(Secret::word0)).doesNotHaveDuplicates();
    assertThat(secrets.stream().map(Secret::word2)).doesNotHaveDuplicates();
  }

  /** The account holds 900 or 1,000 of the same omnibus, and each funds six parts. */
  @Test
  void oneThatHasOfferedPartsMovesOnlyToAnAccountThatAllowsThemAndNotOnceItHasSplit() {
    allow("alpha");
    net.apply("alpha", new Command.Open(OTHER));
    set("alpha", new Subtree(OTHER), false);
    Handle sale = shortSale().send();
    itsPurchase().send();
    pass(6);
    assertThat(reallocate(sale, 1, OTHER)).extracting("reason").isEqualTo(Refusal.GOES_IN_PARTS);

    set("alpha", new Subtree(OTHER), true);
    assertThat(reallocate(sale, 2, OTHER)).isInstanceOf(Result.Accepted.class);
    net.submit("alpha", new Order.Move(MAIN, OTHER, new Leg(SHARE, new Amount(300))));
    allow("beta");
    pass(25);

    assertThat(sale.now().parts().quantity()).isEqualTo(300);
    assertThat(reallocate(sale, 3, MAIN)).extracting("reason").isEqualTo(Refusal.GOES_IN_PARTS);
  }

  private Result reallocate(Handle sale, int number, AccountPath account) {
    Order.Settle old = (Order.Settle) sale.first.order();
    Order next =
        Reallocation.of(old, number, Split.of(SHARE, new Amount(1_600), account), old.cash());
    return net.apply(
        "alpha",
        new Command.Instruct(TestNetwork.CLIENT, sale.first.reference(), next, net.drawSecret()));
  }

  @Test
  void twoSplitsThatFundTheSamePartsSendTheSameBytes() {
    assertThat(hopsWith(100, true)).isEqualTo(hopsWith(0, true)).isNotEqualTo(hopsWith(101, true));
  }

  /** Nor does the counterparty's being on change a byte. */
  @Test
  void aLedgerThatIsOffSendsNothingMoreForBeingShort() {
    assertThat(hopsWith(0, false)).isEqualTo(hopsWith(900, false));
  }

  private static List<List<Object>> hopsWith(long movedAside, boolean isOn) {
    PartialSettlementTest run = new PartialSettlementTest();
    run.allow("beta");
    run.set("alpha", Subtree.WHOLE, isOn);
    run.net.apply("alpha", new Command.Open(OTHER));
    run.net.submit(
        "alpha", new Order.Move(MAIN, OTHER, new Leg(SHARE, new Amount(Math.max(1, movedAside)))));
    List<List<Object>> hops = new ArrayList<>();
    run.net.tamper =
        hop -> {
          hops.add(List.of(run.net.nowMillis, hop.from(), hop.to(), hop.message()));
          return hop.message();
        };
    run.shortSale().send();
    run.itsPurchase().send();
    run.net.assertEverythingEnds();
    return hops;
  }

  @ParameterizedTest
  @CsvSource({
    "10000, 0, 100000000, 1000",
    "10000, 0, 1000000000, 625",
    "10001, 0, 1000000000, 626",
    "10000, 0, 10000000, 10000",
    "10000, 0, 1, 10000",
    "10000500, 3, 1000000000, 626000",
    "9223372036854775807, 0, 9223372036854775807, 576460752303423488"
  })
  void theUsualLeastPartIsASixteenthOrAHundredThousandInWholeUnits(
      long units, int decimals, long cents, long least) {
    Asset asset = decimals == 0 ? SHARE : SHARE.withDecimals(decimals);

    assertThat(
            PartRule.USUAL.leastPart(
                new Leg(asset, new Amount(units)), new Leg(EURO, new Amount(cents))))
        .isEqualTo(least);
  }
}
