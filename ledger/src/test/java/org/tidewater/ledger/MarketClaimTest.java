package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;

/** Alpha sells to beta around the record time of a dividend of 3.7 cents a share. */
class MarketClaimTest extends NamedDesks {
  private static final ActionId ID = ActionId.of("DIV-1");

  private final int today = (int) (net.nowMillis / SettlementDate.DAY_MILLIS);
  private final long recordMillis = net.nowMillis + 25_000;

  private Result announce(int exDay) {
    return announce(exDay, recordMillis);
  }

  private Result announce(int exDay, long millis) {
    net.apply("M", new Command.SealKey(net.drawSecret()));
    var terms =
        new ActionTerms(ID, ActionTerms.Type.DIVIDEND, SHARE, EURO, 37, 10, millis, millis, exDay);
    LedgerName payer = net.ledgers.get("cust1").config().name();
    Result result = net.apply("M", new CorporateAction.Announce(terms, payer));
    net.run();
    return result;
  }

  private void passRecordTime() {
    net.pass(recordMillis + 1_000 - net.nowMillis);
  }

  private List<MarketClaim> claims(String ledger) {
    net.restoreTwin(ledger);
    return net.ledgers.get(ledger).marketClaims().page(ID, _ -> true, null, 1_000).claims();
  }

  /** What the seller owes for each trade, which is negative if it is owed. The buyer agrees. */
  private void assertOwed(boolean isInDoubt, long... cents) {
    List<Long> owed = LongStream.of(cents).boxed().toList();
    assertThat(claims("alpha").stream().map(MarketClaimTest::owed)).isEqualTo(owed);
    assertThat(claims("beta").stream().map(claim -> -owed(claim))).isEqualTo(owed);
    for (String ledger : List.of("alpha", "beta")) {
      assertThat(claims(ledger)).allMatch(claim -> claim.isInDoubt() == isInDoubt);
    }
  }

  private static long owed(MarketClaim claim) {
    long sum = claim.shares().stream().mapToLong(MarketClaim.Share::amount).sum();
    return claim.owes() ? sum : -sum;
  }

  private void settle(Draft sale, Draft purchase) {
    Handle sold = sale.send();
    Handle bought = purchase.send();
    talkLater();
    assertAll(Status.SETTLED, sold, bought);
  }

  private void settleLate(Draft sale, Draft purchase) {
    Handle sold = sale.held().send();
    Handle bought = purchase.send();
    talkLater();
    passRecordTime();
    hold(sold, false);
    talkLater();
    assertAll(Status.SETTLED, sold, bought);
  }

  @Test
  void aTradeWithNoDateIsDueFromItsMatch() {
    announce(0);
    settleLate(sale(), purchase());
    settle(sale(), purchase());
    settle(sale().id("guess"), purchase().id("guess"));

    assertOwed(false, 37);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneSideThatInstructsAfterTheRecordTimeLeavesNeitherAClaim(boolean isSeller) {
    announce(0);
    Handle early = (isSeller ? purchase() : sale()).send();
    passRecordTime();
    Handle late = (isSeller ? sale() : purchase()).send();
    talkLater();

    assertAll(Status.SETTLED, early, late);
    assertOwed(false);
  }

  @ParameterizedTest
  @CsvSource({"true, -5000, 37", "false, -5000, 37", "true, 2000,", "false, 2000,"})
  void aSettlementDateOfEitherSideCountsForBoth(boolean isSellers, long afterMillis, Long cents) {
    announce(0);
    Draft sale = sale();
    Draft purchase = purchase();
    (isSellers ? sale : purchase).fromMillis = recordMillis + afterMillis;
    settleLate(sale, purchase);

    assertOwed(false, cents == null ? new long[0] : new long[] {cents});
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesATradeDate(boolean isSellers) {
    announce(today);
    Draft sale = sale();
    Draft purchase = purchase();
    Draft dated = isSellers ? sale : purchase;
    dated.tradeDay = today;
    settle(sale, purchase);
    passRecordTime();
    settle(sale, purchase);
    dated.tradeDay = today - 1;
    settle(sale.shares(20), purchase.shares(20));

    assertOwed(false, -37, 74);
  }

  @Test
  void anActionThatIsAnnouncedOnItsExDateJudgesThatDaysTrades() {
    Draft purchase = purchase().with(draft -> draft.tradeDay = today);
    settle(sale(), purchase);

    assertThat(announce(today - 1))
        .isEqualTo(new Result.Refused(Refusal.EX_DATE_PASSED, Field.EX_DATE));
    assertThat(announce(today)).isEqualTo(Result.DONE);
    talk();

    assertOwed(false, -37);
  }

  @Test
  void aClaimOutlastsItsOutcomeAndAChangeOfTheRecordDatesCutOff() {
    closeAt(86_000);
    announce(today, (today + 4) * SettlementDate.DAY_MILLIS + 86_000_000);
    settle(sale(), purchase().with(draft -> draft.tradeDay = today));
    assertOwed(false, -37);
    AccountPath other = new AccountPath("other");
    net.apply("beta", new Command.Open(other));
    for (int day = 0; day < 3; day++) {
      for (int move = 0; move < 3_000; move++) {
        net.submit("beta", new Order.Move(TestNetwork.MAIN, other, new Leg(EURO, new Amount(1))));
      }
      net.acknowledgeAll();
      net.pass(SettlementDate.DAY_MILLIS);
    }

    closeAt(86_060);

    assertOwed(false, -37);
  }

  @Test
  void aBuyerThatHasNotHeardOfTheActionLeavesItsSellersClaimInDoubt() {
    sellLateToABuyerThatHasNotHeard();

    assertThat(claims("alpha")).singleElement().matches(MarketClaim::isInDoubt);
  }

  @Test
  @ExpectedToFail(
      value = "late-notice-gives-one-sided-claim",
      withExceptions = AssertionError.class)
  void thatSellerListsNoClaimAtAll() {
    sellLateToABuyerThatHasNotHeard();

    assertThat(claims("alpha")).isEmpty();
  }

  private void sellLateToABuyerThatHasNotHeard() {
    net.tamper =
        hop ->
            hop.message() instanceof Message.Notice && hop.to().equals("beta")
                ? new Message.Pong(0)
                : hop.message();
    announce(0);
    Handle sale = sale().send();
    passRecordTime();
    Handle purchase = purchase().send();
    talkLater();

    assertAll(Status.SETTLED, sale, purchase);
  }

  @Test
  @ExpectedToFail(value = "funded-trade-still-goes-in-parts", withExceptions = AssertionError.class)
  void aFundedTradeThatWaitsForARecordTimeStaysWhole() {
    for (String ledger : List.of("alpha", "beta")) {
      net.apply(ledger, new Command.SetPartials(Subtree.WHOLE, true, Revision.ANY));
    }
    announce(0);
    Handle sale = sale().shares(1_600).leastPart(100).send();
    Handle purchase = purchase().shares(1_600).leastPart(100).held().send();
    net.pass(5_000);
    net.fund("alpha", SHARE, 600);
    net.pass(recordMillis - 5_000 - net.nowMillis);
    hold(purchase, false);
    net.pass(20_000);

    assertAll(Status.SETTLED, sale, purchase);
    assertThat(purchase.now().parts()).isNull();
  }

  private void closeAt(int second) {
    BusinessCalendar usual = BusinessCalendar.ALWAYS_OPEN;
    var hours = new BusinessCalendar.Hours(0, second, second, second);
    var calendar =
        new BusinessCalendar(usual.zone(), usual.offsets(), usual.weekdays(), List.of(), hours);
    assertThat(net.apply("M", new Command.Publish(calendar, Revision.ANY))).isEqualTo(Result.DONE);
    talk();
  }

  @Test
  void aTicketWithNoDateIsInDoubtOnlyIfItIsFromBeforeTheRecordTime() {
    announce(0);
    Handle early = net.sell("alpha", 10, 100);
    passRecordTime();
    Handle late = net.sell("alpha", 20, 100);
    net.buy("beta", early);
    net.buy("beta", late);
    talk();

    assertAll(Status.SETTLED, early, late);
    assertOwed(true, 37);
    Order.Settle taken = (Order.Settle) late.first.order();
    Order.Settle sent = taken.named(taken.names().reachedBy(null));
    assertThat(
            net.apply(
                "alpha",
                new Command.Instruct(CLIENT, late.first.reference(), sent, net.drawSecret())))
        .extracting(answer -> ((Result.Accepted) answer).instruction().ticket())
        .isEqualTo(late.ticket());
  }

  @ParameterizedTest
  @CsvSource({"-5000, 37", "500,"})
  void aTicketsDateCountsForBoth(long afterMillis, Long cents) {
    announce(0);
    Handle sale =
        net.instruct(
            "alpha",
            Orders.sale(TestNetwork.split(SHARE, 10), deadline, 0)
                .deferred(recordMillis + afterMillis, false));
    passRecordTime();
    net.instruct("beta", TestNetwork.answer(sale.ticket(), Scope.NETWORK, 0));
    talkLater();

    assertAll(Status.SETTLED, sale);
    assertOwed(false, cents == null ? new long[0] : new long[] {cents});
  }

  @Test
  void aBlockHasThePlainTradesTotalAndTakesNoHeap() {
    announce(0);
    List<AccountPath> funds = Orders.open(net, "beta", "funds/f%03d", 400);
    Draft block = purchase().with(draft -> draft.shares = Orders.spread(SHARE, funds, 1));
    settleLate(sale().shares(400), block);

    assertOwed(false, 1_480);
    assertThat(claims("beta").getFirst().shares())
        .hasSize(400)
        .allMatch(share -> share.amount() == 3 || share.amount() == 4);
    long used = net.ledgers.get("beta").usedBytes();
    block.fromMillis = recordMillis - 1;
    settle(sale().shares(400), block);
    assertOwed(false, 1_480, 1_480);
    assertThat(net.ledgers.get("beta").usedBytes() - used).isLessThan(4_000);

    List<MarketClaim.Share> paged = new ArrayList<>();
    MarketClaim.Place next = null;
    do {
      MarketClaim.Page page = net.ledgers.get("beta").marketClaims().page(ID, _ -> true, next, 160);
      assertThat(page.claims().stream().mapToInt(claim -> claim.shares().size()).sum())
          .isEqualTo(160);
      page.claims().forEach(claim -> paged.addAll(claim.shares()));
      next = page.next();
    } while (next != null);
    assertThat(paged)
        .isEqualTo(claims("beta").stream().flatMap(claim -> claim.shares().stream()).toList());
    assertThat(net.ledgers.get("beta").marketClaims().page(ID, _ -> false, null, 160))
        .isEqualTo(new MarketClaim.Page(List.of(), null));
  }

  @Test
  void onlyThePartsThatSettleLateCountAndTheirSumIsRounded() {
    for (String ledger : List.of("alpha", "beta")) {
      net.apply(ledger, new Command.SetPartials(Subtree.WHOLE, true, Revision.ANY));
    }
    announce(0);
    Handle sold = sale().shares(1_605).leastPart(101).send();
    Handle bought = purchase().shares(1_605).leastPart(101).send();
    passRecordTime();
    assertThat(sold.now().parts().quantity()).isEqualTo(909);
    net.fund("alpha", SHARE, 605);
    net.pass(15_000);

    assertAll(Status.SETTLED, sold, bought);
    assertOwed(false, 696 * 37 / 10);
  }

  @Test
  void aClaimIsStillListedAfterFortyDays() {
    announce(0);
    settleLate(sale(), purchase());
    net.apply("M", new CorporateAction.Pay(ID, 3_700));
    for (int day = 0; day < 40; day++) {
      net.tickAt(net.nowMillis + SettlementDate.DAY_MILLIS);
    }

    assertOwed(false, 37);
  }

  @Test
  void aReferenceThatIsUsedAgainHasItsOwnClaim() {
    net.fund("alpha", EURO, 10_000);
    announce(0);
    passRecordTime();
    Handle first = sale().with(draft -> draft.fromMillis = recordMillis - 1).send();
    purchase().send();
    talkLater();
    for (int hour = 0; hour < 30; hour++) {
      net.tickAt(net.nowMillis + 3_600_000);
    }
    net.pass(5_000);
    net.fund("alpha", EURO, 1);

    Draft back = new Draft("alpha", Side.RECEIVE, "beta").shares(4);
    Draft itsSale = new Draft("beta", Side.DELIVER, "alpha").shares(4);
    for (Draft draft : List.of(back, itsSale)) {
      draft.fromMillis = recordMillis - 1;
      draft.until = net.in(60_000);
    }
    assertThat(back.amend(first, 0)).isInstanceOf(Result.Accepted.class);
    itsSale.send();
    talkLater();

    assertOwed(false, 37, -14);
    assertThat(net.ledgers.get("alpha").marketClaims().of(CLIENT, first.now()))
        .containsExactly(claims("alpha").getLast());
  }
}
