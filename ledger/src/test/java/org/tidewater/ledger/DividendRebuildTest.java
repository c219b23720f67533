package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.audit.Auditor;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;

/** Ledgers go back from every step of a dividend to every earlier one. */
class DividendRebuildTest extends ActionFixture {
  private static final Map<String, Long> PAID =
      Map.of("alpha main", 229L, "beta main", 48L, "fund1 main", 66L, "sub main", 25L);

  enum Step {
    FUNDED,
    ANNOUNCED,
    RECORDED,
    VOUCHERS_CREDITED,
    PAID
  }

  private final List<Handle> papers = new ArrayList<>();

  @BeforeEach
  void spreadTheShares() {
    fundAgent(1_000);
    giveFund("alpha", "fund1", 25);
    giveFund("fund1", "sub", 7);
    backUp();
  }

  private void reach(Step step) {
    switch (step) {
      case FUNDED -> {}
      case ANNOUNCED -> announce();
      case RECORDED -> {
        sell("beta", 13);
        passRecordTime();
        sell("gamma", 20);
      }
      case VOUCHERS_CREDITED -> pay();
      case PAID -> net.pass(10_000);
    }
  }

  private void sell(String buyer, long shares) {
    Handle sale = net.sell("alpha", shares, 100);
    net.run();
    papers.addAll(List.of(sale, net.buy(buyer, sale)));
    net.run();
    assertThat(sale.status()).isEqualTo(Status.SETTLED);
  }

  static Stream<Object[]> losses() {
    List<Object[]> all = new ArrayList<>();
    for (String lost :
        List.of(
            "M",
            "C",
            "cust1",
            "bank1",
            "alpha",
            "fund1",
            "payer",
            "M cust1",
            "cust1 alpha",
            "alpha fund1",
            "M payer",
            "M C",
            "C bank1 alpha",
            "M cust1 alpha",
            "M C cust1 bank1 alpha")) {
      for (Step from : List.of(Step.FUNDED, Step.RECORDED, Step.VOUCHERS_CREDITED)) {
        for (Step until : List.of(Step.RECORDED, Step.PAID)) {
          if (from.compareTo(until) < 0) {
            all.add(new Object[] {lost, from, until});
          }
        }
      }
    }
    return all.stream();
  }

  @ParameterizedTest
  @MethodSource("losses")
  void nothingIsPaidTwiceOrLost(String lost, Step from, Step until) {
    for (Step step : Step.values()) {
      if (step.compareTo(until) <= 0) {
        reach(step);
      }
      if (step == from) {
        backUp();
      }
    }
    List<String> victims = List.of(lost.split(" "));
    rebuildAsFarAsPossible(victims);
    for (String root : List.of("C", "M")) {
      net.ledgers
          .get(root)
          .rebuild()
          .held()
          .forEach(held -> net.apply(root, new Clearing.Decide(held.hash(), held.saidSettled())));
      askAgain(victims);
    }
    followTheRunbook(victims);
    if (until == Step.RECORDED) {
      pay();
    }
    net.pass(30_000);

    assertThat(dividends()).isEqualTo(PAID);
    assertThat(held("payer", AGENT, EURO)).isEqualTo(1_000 - 321 - 48);
    assertAllPaid();
  }

  /** Only the paying ledger's bank remembers the sales, and it never saw their vouchers. */
  @Test
  void aSaleWhoseVouchersEverybodyHasLostIsFoundByItsCash() {
    announce();
    pay();
    backUp();
    net.pass(10_000);
    Map<String, Long> paid = dividends();
    assertThat(paid).isNotEmpty();

    List<String> victims = List.of("M", "C", "cust1", "bank1", "alpha", "payer");
    rebuildAsFarAsPossible(victims);
    askAgain(victims);
    followTheRunbook(victims);
    net.pass(30_000);

    assertThat(net.ledgers.get("M").rebuild().held()).isEmpty();
    assertThat(dividends()).isEqualTo(paid);
    assertThat(held("payer", AGENT, EURO)).isEqualTo(1_000 - 370);
    assertAllPaid();
  }

  private void followTheRunbook(List<String> victims) {
    victims.forEach(this::resume);
    net.pass(2_000);
    for (String ledger : victims) {
      // A seller's claim needs its secret, so its operator allocates for it.
      for (Handle paper : papers) {
        if (paper.ledger.equals(ledger) && ((Order.Settle) paper.first.order()).holdsSecret()) {
          handDownAndAllocate(paper);
        }
      }
      ActionView view = view(ledger);
      if (view != null) {
        net.apply(ledger, new CorporateAction.Confirm(ID, view.revision()));
      }
      goOn(ledger);
    }
  }

  private void handDownAndAllocate(Handle sale) {
    for (String hop : List.of("M cust1", "C bank1", "cust1 alpha", "bank1 alpha")) {
      AccountPath omnibus = AccountPath.omnibusOf(new LedgerName(hop.split(" ", -1)[1]));
      boolean isCash = hop.startsWith("C") || hop.startsWith("bank");
      net.apply(
          hop.split(" ", -1)[0],
          new Clearing.Allocate(
              sale.first.hash(), null, isCash ? Direction.IN : Direction.OUT, omnibus));
      net.run();
    }
    net.apply(sale.ledger, new Clearing.Allocate(sale.first.hash(), null, MAIN));
  }

  private void resume(String ledger) {
    net.apply(ledger, new Command.Restrict(null, false, Revision.ANY, true));
  }

  @Test
  void aLostMoveHoldsThePayoutUntilItsOperatorHasSaidWhereItFell() {
    announce();
    move("alpha", MAIN, OTHER, SHARE, 10);
    payAndWait();
    rebuild("alpha");
    resume("alpha");
    move("alpha", MAIN, OTHER, SHARE, 10);
    net.pass(10_000);
    assertThat(view("alpha").waitsFor()).isEqualTo(ActionView.Wait.CONFIRMATION);
    assertThat(dividends()).containsOnlyKeys("fund1 main", "sub main");

    net.apply("alpha", new CorporateAction.Correct(ID, MAIN, new Amount(65), Revision.ANY));
    net.apply("alpha", new CorporateAction.Correct(ID, OTHER, new Amount(10), Revision.ANY));
    net.apply("alpha", new CorporateAction.Confirm(ID, view("alpha").revision()));
    net.pass(2_000);
    assertThat(dividends()).containsEntry("alpha main", 240L).containsEntry("alpha other", 37L);
    assertAllPaid();
  }

  @Test
  void aDividendThatWasSpentIsPaidAgainBeforeTheClaimedPaymentIsBooked() {
    announce();
    passRecordTime();
    backUp();
    payAndWait();
    Handle payment = pay("alpha", "beta");
    rebuild("alpha");
    resume("alpha");
    assertSettled(claim(payment));
    net.pass(5_000);

    assertThat(net.balance("alpha", EURO)).isEqualTo(277 - 50);
    assertAllPaid();
  }

  @Test
  void rebuiltBooksShowNoVouchersUntilTheyHaveBeenCreditedAgain() {
    announce();
    pay();
    begin("alpha");
    net.hold(hop -> hop.message() instanceof Message.Proceeds);
    List.of("fund1", "fund2", "bank1", "cust1").forEach(witness -> hear("alpha", witness));
    net.pass(500);
    assertThat(read("alpha", null, voucher()))
        .isEqualTo(new Balances.Refused(Refusal.PROCEEDS_TO_COME));
    net.release();
    assertThat(held("alpha", null, voucher())).isEqualTo(370);
  }

  /** Past the record time, the depository is rebuilt on two children's word of a payment. */
  private void rebuildOnWordOf(String from, String to) {
    announce();
    passUntil(recordMillis + 5_000);
    Secret secret = net.drawSecret();
    Attempt attempt = new Attempt(secret.hash(), new Cutoff(net.nowMillis + 2_000));
    Leg leg = new Leg(voucher(), new Amount(300));
    Settlement paid = new Settlement(attempt, secret, Kind.TRANSFER, Direction.OUT, leg);
    lies.put(from, _ -> List.of(new Testimony.Posted(1_000, paid, Via.NONE, Seal.NONE)));
    lies.put(to, _ -> List.of(new Testimony.Posted(1_000, paid.opposite(), Via.NONE, Seal.NONE)));
    rebuild("M");
  }

  @Test
  void twoChildrenCannotMakeVouchersThatAnotherIsOwed() {
    rebuildOnWordOf("cust2", "payer2");
    assertThat(omnibus("M", "payer2", voucher())).isZero();

    resume("M");
    pay();
    net.pass(30_000);
    assertThat(dividends()).containsEntry("alpha main", 277L);
    assertThat(omnibus("M", "payer2", voucher())).isZero();
    assertThat(net.ledgers.get("M").rebuild().suspense().size()).isEqualTo(2);
    assertThat(new Auditor(net.ledgers.get("M").export(), List.of()).findings().failed()).isEmpty();
    net.restoreTwin("M");
  }

  @Test
  void aCreditOfVouchersIsBookedWithItsDebitOnceThePayerHasItsOwnShare() {
    rebuildOnWordOf("cust1", "payer");
    assertThat(omnibus("M", "payer", voucher())).isZero();
    assertThat(read("M", AccountPath.omnibusOf(new LedgerName("payer")), voucher()))
        .isEqualTo(new Balances.Refused(Refusal.PROCEEDS_TO_COME));

    resume("M");
    pay();
    assertThat(omnibus("M", "payer", voucher())).isEqualTo(300);
    assertThat(omnibus("M", "cust1", voucher())).isEqualTo(70);
    assertThat(net.ledgers.get("M").rebuild().suspense().size()).isZero();
  }

  /** Rule 12 would otherwise freeze a receiver that has told the truth. */
  @Test
  void aSettledStatesTheBalanceWithTheCreditThatIsHeldBack() {
    rebuildOnWordOf("cust2", "payer");
    resume("M");
    net.hops.clear();
    payAndWait();

    Message.Settled first =
        net.hops.stream()
            .filter(hop -> hop.toString().equals("M>payer Settled"))
            .map(hop -> (Message.Settled) hop.message())
            .findFirst()
            .orElseThrow();
    assertThat(first.balance().units()).isEqualTo(omnibus("M", "payer", voucher()) + 300);
  }

  @Test
  void aPayingLedgerGoesOnBuyingWhileAnEarlierPurchaseWaitsForItsSellersShare() {
    net.fund("beta", SHARE, 10);
    announce();
    passRecordTime();
    backUp();
    net.hold(hop -> hop.from().equals("beta") && hop.message() instanceof Message.Present);
    payAndWait();
    rebuild("M", "cust1");
    resume("M");
    net.pass(30_000);

    assertThat(dividends()).containsEntry("beta main", 37L);
    assertThat(net.health("payer").alarms()).doesNotContainKey(Alarm.OMNIBUS_MISMATCH);

    hear("M", "cust1");
    net.apply("M", new Command.Restrict(new LedgerName("cust1"), false, Revision.ANY));
    net.pass(5_000);
    assertThat(omnibus("M", "payer", voucher())).isEqualTo(407);
    assertAllPaid();
  }

  @Test
  void aRebuiltDepositoryTakesNoActionThatLacksItsOwnSeal() {
    Message.Notice forged = new Message.Notice(terms(ID), ActionStage.DUE, 0, new Seal(1));
    lies.put("cust1", _ -> List.of(new Testimony.Noticed(forged)));
    rebuild("M");
    assertThat(view("M")).isNull();
    assertThat(net.health("M").alarms()).containsKey(Alarm.NEIGHBOUR_MISBEHAVED);
  }

  @Test
  void aChildThatWasAbsentIsPaidWhenItReturns() {
    announce();
    passRecordTime();
    backUp();
    net.hold(hop -> hop.to().equals("alpha"));
    payAndWait();
    rebuild("cust1", "alpha");
    resume("cust1");
    net.pass(5_000);
    assertThat(view("cust1").waitsFor()).isEqualTo(ActionView.Wait.CHILD);

    hear("cust1", "alpha");
    net.apply("cust1", new Command.Restrict(new LedgerName("alpha"), false, Revision.ANY));
    net.pass(15_000);
    assertThat(dividends()).containsEntry("alpha main", 277L);
    assertAllPaid();
  }

  @Test
  void aChildThatWasCreditedInItsAbsenceIsPaidOnceWhenItReturns() {
    announce();
    passRecordTime();
    backUp();
    net.hold(hop -> hop.to().equals("alpha"));
    payAndWait();
    rebuild("cust1", "alpha");
    resume("cust1");
    net.pass(5_000);
    net.apply("cust1", new CorporateAction.Confirm(ID, Revision.ANY));
    net.pass(1_000);
    assertThat(omnibus("cust1", "alpha", voucher())).isEqualTo(370);

    hear("cust1", "alpha");
    net.apply("cust1", new Command.Restrict(new LedgerName("alpha"), false, Revision.ANY));
    net.pass(15_000);
    assertThat(dividends()).containsEntry("alpha main", 277L);
    assertAllPaid();
  }

  @Test
  void aDepositoryThatMayHaveLostAWithdrawalPaysOnlyOnANewWord() {
    announce();
    passRecordTime();
    net.apply("M", new CorporateAction.Pay(ID, view("M").proceeds()));
    backUp();
    net.hold(hop -> hop.message() instanceof Message.Notice);
    net.apply("M", new CorporateAction.Withdraw(ID));
    restore("M");
    resume("M");
    net.release();
    net.pass(30_000);

    assertThat(view("M").waitsFor()).isEqualTo(ActionView.Wait.APPROVAL);
    assertThat(dividends()).isEmpty();
  }

  @Test
  void restoredBooksPayTheirAccountsAgainAndOnlyOnce() {
    net.fund("beta", SHARE, 10);
    net.hold(hop ->
        hop.to().equals("beta")
            && hop.message() instanceof Message.Settled settled
            && settled.tree() == Tree.CASH);
    announce();
    payAndWait();
    net.afterEach =
        name -> {
          if (name.equals("beta") && view(name).paid() == 0) {
            backups.put(name, net.ledgers.get(name).snapshot());
          }
        };
    net.release();
    net.pass(10_000);
    net.afterEach = _ -> {};
    assertThat(dividends()).containsEntry("beta main", 37L);
    restore("beta");
    net.pass(2_000);
    assertThat(dividends()).containsEntry("beta main", 37L);
    assertThat(net.balance("beta", EURO)).isEqualTo(1_037);
  }

  @Test
  void aSaleThatIsClaimedAfterALossHasItsMarketClaimAgain() {
    announce();
    Order order = Orders.sale(TestNetwork.split(TestNetwork.SHARE, 10), net.in(120_000), 0);
    var sale =
        new Command.Instruct(TestNetwork.CLIENT, new Reference("sale"), order, net.drawSecret());
    Ticket ticket = ((Result.Accepted) net.apply("alpha", sale)).instruction().ticket();
    passRecordTime();
    net.instruct("beta", TestNetwork.answer(ticket, Scope.NETWORK, 0));
    net.pass(3_000);
    var before = claims("alpha");
    assertThat(before).hasSize(1);

    rebuild("alpha");
    assertSettled(claim("alpha", sale));

    assertThat(claims("alpha")).isEqualTo(before);
    assertThat(claimsOf("alpha", sale.reference())).isEqualTo(before);
  }
}
