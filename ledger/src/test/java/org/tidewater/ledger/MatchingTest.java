package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.matching.Matching;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;

class MatchingTest extends NamedDesks {
  @AfterEach
  void everythingEnds() {
    assertNothingIsLeft();
  }

  @ParameterizedTest
  @CsvSource({"true,,", "false,,", "true,X,", "false,,X", "true,X,X", "false,X,X"})
  void eitherSideInstructsFirstAndIsAllegedUntilTheOtherDoes(
      boolean sellerFirst, String firstId, String secondId) {
    Handle first = (sellerFirst ? sale() : purchase()).id(firstId).send();
    Draft second = (sellerFirst ? purchase() : sale()).id(secondId);
    net.pass(7_000);
    assertThat(isMatched(first)).isFalse();
    assertThat(first.ticket()).isNull();
    assertThat(allegements(second.ledger))
        .singleElement()
        .satisfies(one -> {
          assertThat(one.counterparty().value()).isEqualTo(first.ledger);
          assertThat(one.terms()).isEqualTo(MatchTerms.of((Order.Settle) first.now().order()));
        });

    Handle other = second.with(draft -> draft.counterparty = bicOf(first.ledger) + "XXX").send();
    talk();
    net.pass((firstId == null) == (secondId == null) ? 0 : SIX_SECONDS - NOTES_MILLIS);

    assertAll(Status.SETTLED, first, other);
    assertThat(List.of(first, other)).allMatch(NamedDesks::isMatched);
    assertThat(allegements("alpha")).isEqualTo(allegements("beta")).isEmpty();
    assertThat(net.balance("beta", SHARE)).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_000, 0, 3_000})
  void aDueTradeWithACommonIdCostsNoNote(long buyerLagMillis) {
    Handle first = (buyerLagMillis < 0 ? purchase() : sale()).id("X").send();
    net.pass(Math.abs(buyerLagMillis));
    Handle second = (buyerLagMillis < 0 ? sale() : purchase()).id("X").send();
    net.pass(10);

    assertAll(Status.SETTLED, first, second);
    assertThat(List.of(first, second)).allMatch(NamedDesks::isMatched);
    net.pass(10_000);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Note);
  }

  @Test
  void guessesOutlastABacklogThatIsMovingAndEndSoonAfterIt() {
    Consumer<Draft> far = draft -> draft.until = new Deadline(deadline.epochMillis() + 40_000);
    List<Handle> sales =
        IntStream.rangeClosed(0, 200)
            .mapToObj(n -> sale().id("X" + n).shares(1).cents(1).with(far).send())
            .toList();
    for (int n = 0; n < 200; n++) {
      purchase().id("X" + n).shares(1).cents(1).with(far).send();
      net.pass(150);
    }
    assertThat(sales).filteredOn(NamedDesks::isMatched).hasSize(200);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Note);

    talk();
    net.pass(10_000);

    assertThat(allegements("beta")).hasSize(1);
  }

  @Test
  void withNoQueueBuyersGoOnBiddingThoughSellersComeLate() {
    assertThat(bidsFor(0, true)).isEqualTo(100);
    bidsFor(100, false);
    assertThat(bidsFor(200, false)).isEqualTo(100);
    assertThat(net.balance("beta", SHARE)).isEqualTo(300);
  }

  private long bidsFor(int first, boolean sellersAreLate) {
    net.hops.clear();
    for (int n = first; n < first + 100; n++) {
      purchase().id("X" + n).shares(1).cents(1).send();
      net.pass(sellersAreLate ? 300 : 0);
      sale().id("X" + n).shares(1).cents(1).send();
      net.pass(10);
    }
    return net.hops.stream()
        .filter(hop ->
            hop.from().equals("beta")
                && hop.message() instanceof Message.Lock lock
                && lock.tag().isPresent())
        .count();
  }

  @Test
  void guessesEndSlowlyWhileLinksQueueAndAllEndAfterwards() {
    for (int n = 0; n < 500; n++) {
      sale().id("X" + n).shares(5_000).send();
    }
    queueAtTheBanks();
    // A lag is measured only on a link that has traffic.
    for (int step = 0; step < 300; step++) {
      net.expect("alpha", EURO, 1);
      net.pass(100);
    }
    assertThat(allegements("beta")).hasSizeBetween(1, 10);

    net.release();
    talk();
    assertThat(allegements("beta")).hasSizeLessThan(20);
    net.pass(20_000);

    assertThat(allegements("beta")).hasSize(500);
  }

  @Test
  void aQueueKeepsOutAFloodOfPurchasesWhoseSalesItKeepsOut() {
    queueAtTheBanks();

    assertThat(
            IntStream.range(0, 1_000)
                .mapToObj(n ->
                    net.submit("beta", purchase().id("X" + n).order()) instanceof Result.Refused))
        .contains(true);
  }

  private void queueAtTheBanks() {
    IntStream.range(0, 64).forEach(_ -> net.buy("beta", net.sell("alpha", 1, 1)));
    net.pass(1_000);
    net.hold(hop -> hop.to().startsWith("bank") && !hop.from().equals("C"));
    IntStream.range(0, 64).forEach(_ -> net.buy("beta", net.sell("alpha", 1, 1)));
    net.pass(600);
  }

  @Test
  void tradesMatchWhileDatedShortOrHeld() {
    List<Handle> all =
        List.of(
            sale().with(draft -> draft.fromMillis = net.nowMillis + 20_000).send(),
                purchase().send(),
            sale().shares(5_000).send(), purchase().shares(5_000).send(),
            sale().shares(7).send(), purchase().shares(7).held().send());
    talk();

    assertThat(all)
        .allMatch(NamedDesks::isMatched)
        .extracting(Handle::status)
        .containsExactly(
            Status.SCHEDULED,
            Status.SCHEDULED,
            Status.SHORT,
            Status.PENDING,
            Status.PENDING,
            Status.HELD);
    hold(all.get(5), false);
    talk();
    net.pass(20_000);
    assertAll(Status.SETTLED, all.get(0), all.get(1), all.get(4), all.get(5));
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "X")
  void equalTradesMatchOneForOne(String id) {
    List<Handle> sales = Stream.generate(() -> sale().id(id).send()).limit(5).toList();
    List<Handle> purchases = Stream.generate(() -> purchase().id(id).send()).limit(3).toList();
    net.pass(8_000);

    assertThat(purchases).extracting(Handle::status).containsOnly(Status.SETTLED);
    assertThat(sales).filteredOn(NamedDesks::isMatched).hasSize(3);
    assertThat(allegements("beta")).hasSize(2);
    assertThat(net.balance("beta", SHARE)).isEqualTo(30);
  }

  @ParameterizedTest
  @CsvSource({
    "10000,10200,true",
    "10000,9800,true",
    "10000,10201,false",
    "10000000,10000201,false",
    "10000001,10002501,true",
    "10000001,10002502,false"
  })
  void cashMayDifferWithinTheToleranceAndTheSellersSettles(
      long sellers, long buyers, boolean matches) {
    net.fund("beta", EURO, 10_000_000);
    Handle sale = sale().cents(sellers).send();
    Handle purchase = purchase().cents(buyers).held().send();
    net.balance("beta", EURO);
    talk();
    hold(purchase, false);
    talk();

    assertThat(isMatched(sale)).isEqualTo(matches);
    assertThat(net.balance("alpha", EURO)).isEqualTo(matches ? sellers : 0);
    assertThat(purchase.now().match().agreed()).isEqualTo(sale.now().match().agreed());
  }

  @Test
  void theSameIdComesFirstThenTheClosestAmountThenTheOldest() {
    List<Handle> sales =
        List.of(
            sale().cents(10_050).send(),
            sale().cents(9_990).send(),
            sale().cents(9_990).send(),
            sale().cents(10_100).id("X").held().send());
    talkLater();
    purchase().id("X").send();
    purchase().send();
    talk();

    assertThat(sales).extracting(NamedDesks::isMatched).containsExactly(false, true, false, true);
  }

  @Test
  void amongEqualTradesOneWithTheSameDeadlineComesFirst() {
    Handle sooner = sale().with(draft -> draft.until = net.in(30_000)).send();
    Handle same = sale().send();
    talk();
    purchase().cents(10_001).send();
    talk();

    assertThat(List.of(sooner, same))
        .extracting(NamedDesks::isMatched)
        .containsExactly(false, true);
  }

  @Test
  void aCloseAmountIsNotTakenWhileTheExactOneIsOnItsWay() {
    Handle close = sale().cents(10_100).send();
    talk();
    Handle exact = sale().send();
    purchase().send();
    talk();

    assertThat(List.of(close, exact))
        .extracting(NamedDesks::isMatched)
        .containsExactly(false, true);
  }

  @ParameterizedTest
  @CsvSource({"X,", ",X", "X,X"})
  void aCloseFitWithTenSecondsLeftMatchesWithASecondToSpare(String saleId, String purchaseId) {
    Consumer<Draft> hurry = draft -> draft.until = net.in(10_000);
    Handle sale = sale().id(saleId).with(hurry).send();
    Handle purchase = purchase().id(purchaseId).cents(10_001).with(hurry).send();

    net.pass(2_250);

    assertAll(Status.SETTLED, sale, purchase);
  }

  @Test
  void aBacklogProlongsNoGuessWhoseOtherSideIsAlleged() {
    net.hold(hop -> hop.message() instanceof Message.Settled);
    for (int i = 0; i < 16; i++) {
      sale().id("slow" + i).send();
      purchase().id("slow" + i).send();
    }
    net.pass(10_000);
    net.release();
    Handle purchase = purchase().id("X").send();
    net.pass(3_000);
    sale().id("recent").send();
    purchase().id("recent").send();

    sale().id("X").cents(10_001).held().send();
    net.pass(2_000);
    talk();

    assertThat(isMatched(purchase)).isTrue();
  }

  @Test
  void aBlocksLargestAllocationAbsorbsTheDifference() {
    List<AccountPath> desks = Orders.open(net, "beta", "desk%d", 2);
    Orders.fund(net, "beta", Orders.spread(EURO, desks, 7_000));
    Split block =
        new Split(
            EURO,
            List.of(
                new Allocation(desks.get(0), new Amount(4_000)),
                new Allocation(desks.get(1), new Amount(5_900))));
    Handle sale = sale().held().send();
    purchase().with(draft -> draft.cash = block).send();
    talk();
    hold(sale, false);
    talk();

    assertThat(desks)
        .extracting(desk -> net.holding("beta", desk, EURO).balance().units())
        .containsExactly(3_000L, 1_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 2})
  void aBlockOfSmallAllocationsMatchesWhateverOneAccountWould(long sellersCents) {
    List<AccountPath> desks = Orders.open(net, "beta", "desk%d", 4);
    Split block = Orders.spread(EURO, desks, 50);
    Orders.fund(net, "beta", block);
    Handle sale = sale().cents(sellersCents).held().send();
    purchase().with(draft -> draft.cash = block).with(draft -> draft.priority = 1).send();
    talk();
    hold(sale, false);
    talk();

    assertAll(Status.SETTLED, sale);
    assertThat(desks)
        .extracting(desk -> 50 - net.holding("beta", desk, EURO).balance().units())
        .isEqualTo(sellersCents == 100 ? List.of(25L, 25L, 25L, 25L) : List.of(0L, 0L, 1L, 1L));
  }

  @Test
  void theEarlierDeadlineBindsBothSides() {
    Handle sale = sale().held().send();
    Handle purchase = purchase().with(draft -> draft.until = net.in(20_000)).send();
    talk();
    talk();
    net.pass(11_000);

    assertAll(Status.EXPIRED, sale, purchase);
    assertThat(sale.now().order()).isEqualTo(sale.first.order());
  }

  @Test
  void freeDeliveriesAndPaymentsMatchWithNoTolerance() {
    Handle delivery = sale().cents(0).id("F").send();
    Handle receipt = purchase().cents(0).id("F").send();
    Handle payment = new Draft("beta", Side.DELIVER, "alpha").shares(0).send();
    Handle wrong = new Draft("alpha", Side.RECEIVE, "beta").shares(0).cents(10_001).send();
    Handle right = new Draft("alpha", Side.RECEIVE, "beta").shares(0).send();
    talk();

    assertAll(Status.SETTLED, delivery, receipt, payment, right);
    assertThat(isMatched(wrong)).isFalse();
  }

  @Test
  void desksThatBothAcceptAMismatchWithNoCommonIdDoNotTradeTwice() {
    sale().cents(10_000).send();
    purchase().cents(10_500).send();
    net.pass(7_000);
    for (Draft accepting : List.of(sale().cents(10_500), purchase().cents(10_000))) {
      accepting.allegement = allegements(accepting.ledger).getFirst().id();
      net.submit(accepting.ledger, accepting.order());
    }
    net.pass(7_000);

    assertThat(net.balance("beta", SHARE)).isLessThanOrEqualTo(10);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "X")
  void anInstructionThatIsStillGuessingStopsAnAcceptanceToo(String buyersId) {
    purchase().id(buyersId).cents(10_500).send();
    net.pass(7_000);
    assertThat(allegements("alpha").getFirst().resemblesOwn()).isFalse();
    Handle own = sale().id("X").send();
    Draft accepting = sale().cents(10_500);
    accepting.allegement = allegements("alpha").getFirst().id();

    assertThat(allegements("alpha").getFirst().resemblesOwn()).isTrue();
    assertThat(net.submit("alpha", accepting.order()))
        .isEqualTo(new Result.Refused(Refusal.ALLEGEMENT_DISPUTED, Field.ALLEGEMENT));
    own.cancel();
    Handle accepted = accepting.send();
    talk();
    assertAll(Status.SETTLED, accepted);
  }

  @Test
  void aWrongIsinAmongManyOpenTradesStopsAnAcceptanceButNotAnotherInstruction() {
    IntStream.range(1, 100)
        .forEach(n ->
            sale().with(draft -> draft.shares = split(Orders.isin(n), n == 1 ? 10 : 77)).send());
    Consumer<Draft> wrongIsin = draft -> draft.shares = split(Orders.isin(100), 10);
    Handle purchase = purchase().with(wrongIsin).send();
    talk();
    Draft accepting = sale().with(wrongIsin);
    accepting.allegement = allegements("alpha").getFirst().id();

    assertThat(net.submit("alpha", accepting.order()))
        .isEqualTo(new Result.Refused(Refusal.ALLEGEMENT_DISPUTED, Field.ALLEGEMENT));
    sale().with(wrongIsin).send();
    net.pass(7_000);
    assertThat(isMatched(purchase)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAcceptedAllegementIsTheOneThatMatches(boolean sellerAccepts) {
    Supplier<Draft> alleging = sellerAccepts ? this::purchase : this::sale;
    Draft accepting = sellerAccepts ? sale() : purchase();
    List<Handle> alleged = List.of(alleging.get().send(), alleging.get().send());
    talk();
    accepting.allegement = allegements(accepting.ledger).getLast().id();
    assertThat(net.submit(accepting.ledger, accepting.shares(9).order()))
        .isEqualTo(new Result.Refused(Refusal.ALLEGEMENT_DIFFERS, Field.QUANTITY));
    accepting.shares(10).send();
    assertThat(net.submit(accepting.ledger, accepting.order()))
        .isEqualTo(new Result.Refused(Refusal.UNKNOWN_ALLEGEMENT, Field.ALLEGEMENT));
    talk();

    assertThat(alleged).extracting(Handle::status).containsExactly(Status.PENDING, Status.SETTLED);
    assertThat(net.submit(accepting.ledger, accepting.order()))
        .isEqualTo(new Result.Refused(Refusal.UNKNOWN_ALLEGEMENT, Field.ALLEGEMENT));
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "SIDE",
        "ISIN",
        "QUANTITY",
        "CURRENCY",
        "AMOUNT",
        "SETTLEMENT_DATE",
        "DEADLINE",
        "TRADE_DATE",
        "COMMON_ID"
      })
  void bothSidesOfANearMissSeeWhatDiffers(Field field) {
    Consumer<Draft> dated =
        draft -> {
          draft.fromMillis = net.nowMillis - 10;
          draft.tradeDay = 20_000;
        };
    Draft right = sale().id("X").held().with(dated);
    Draft wrong = purchase().id("X").held().with(dated);
    switch (field) {
      case SIDE -> wrong.side = Side.DELIVER;
      case ISIN -> wrong.shares = split(Orders.isin(1), 10);
      case QUANTITY -> wrong.shares(11);
      case CURRENCY -> wrong.cash = split(Asset.of("USD"), 10_000);
      case AMOUNT -> wrong.cents(20_000);
      case SETTLEMENT_DATE -> wrong.fromMillis -= 86_400_000;
      case DEADLINE -> right.with(_ -> wrong.until = net.in(20_000)).fromMillis += 30_000;
      case TRADE_DATE -> wrong.tradeDay++;
      default -> wrong.id("Y");
    }
    Handle sale = right.send();
    Handle purchase = wrong.send();
    talkLater();

    assertThat(List.of(sale, purchase))
        .allSatisfy(
            one -> assertThat(one.now().match().nearest().differences()).containsExactly(field));
    assertThat(sale.now().match().nearest().allegement().terms())
        .isEqualTo(MatchTerms.of(wrong.order()));
    assertThat(unmatched(Subtree.WHOLE)).containsExactly(sale.now());
    assertThat(unmatched(new Subtree(MAIN)).getFirst().match().nearest())
        .as("hidden from a desk")
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({"11,true", "1000,true", "86,false"})
  void anotherQuantityAndAmountIsNearOnlyIfItCouldBeASlip(long shares, boolean isNear) {
    Handle sale = sale().send();
    purchase().shares(shares).cents(1_000 * shares).send();
    talk();

    assertThat(sale.now().match().nearest() != null).isEqualTo(isNear);
  }

  private List<Instruction> unmatched(Subtree viewer) {
    var query =
        new OpenInstructions.Query(
            viewer,
            EnumSet.allOf(OpenInstructions.Stage.class),
            null,
            null,
            null,
            null,
            null,
            10,
            false);
    return net.ledgers.get("alpha").allOpenInstructions(query, net.nowMillis).get().rows().stream()
        .map(OpenInstructions.Row::instruction)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "alpha,delta,NO_CARD",
    "alpha,Alpha,INTERNAL_BY_NAME",
    "alpha,fund1,INTERNAL_BY_NAME",
    "fund1,alpha,INTERNAL_BY_NAME"
  })
  void aCounterpartyWithNoCardIsRefused(String ledger, String counterparty, Refusal reason) {
    assertThat(net.submit(ledger, new Draft(ledger, Side.DELIVER, counterparty).order()))
        .isEqualTo(new Result.Refused(reason, Field.COUNTERPARTY));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offersPastTheLimitWaitAtTheirSenderAndHoldUpNobodyElse(boolean areHeld) {
    List<Handle> sales =
        IntStream.rangeClosed(0, Matching.MOST_ALLEGEMENTS)
            .mapToObj(n -> {
              // One that is due is refused unless the channel can carry it in time.
              if (!areHeld && n % 500 == 0) {
                net.pass(200);
              }
              return sale().shares(n + 11L).with(draft -> draft.held = areHeld).send();
            })
            .toList();
    assertTheLastWaitsAndHoldsUpNobody(sales);
  }

  @Test
  void soDoThoseThatComeAsFastAsTheLedgerTakesThem() {
    List<Handle> sales = new ArrayList<>();
    while (sales.size() <= Matching.MOST_ALLEGEMENTS) {
      Result answer = net.submit("alpha", sale().shares(sales.size() + 11L).order());
      if (answer instanceof Result.Accepted accepted) {
        sales.add(net.new Handle("alpha", accepted));
      } else {
        assertThat(answer).isEqualTo(new Result.Refused(Refusal.OVERLOADED, Field.NONE));
        net.pass(200);
      }
    }
    assertTheLastWaitsAndHoldsUpNobody(sales);
  }

  private void assertTheLastWaitsAndHoldsUpNobody(List<Handle> sales) {
    Handle other = sale().with(draft -> draft.counterparty = "gamma").send();
    new Draft("gamma", Side.RECEIVE, "alpha").send();
    net.pass(30_000);
    assertAll(Status.SETTLED, other);
    assertThat(allegements("beta")).hasSize(Matching.MOST_ALLEGEMENTS);

    sales.getFirst().cancel();
    talk();

    assertThat(allegements("beta").getLast().terms())
        .isEqualTo(MatchTerms.of((Order.Settle) sales.getLast().first.order()));
  }
}
