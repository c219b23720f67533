package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.rebuild.Deposition;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tolerance;
import org.tidewater.protocol.value.Via;

class RebuildTest {
  private static final Bulletin EXACT =
      new Bulletin.Tolerances(List.of(new Tolerance(EURO, 0, 0, 0)));

  private final TestNetwork net = TestNetwork.standard();
  private final Map<String, List<byte[]>> backups = new HashMap<>();

  /** What each neighbour makes of its own testimony. */
  private final Map<String, UnaryOperator<List<Testimony.Item>>> lies = new HashMap<>();

  @BeforeEach
  void fundAndBackUp() {
    net.bids = true;
    net.ledgers.keySet().forEach(name -> net.apply(name, new Command.SealKey(net.drawSecret())));
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 1_000);
    net.fund("gamma", EURO, 1_000);
    backUp();
  }

  private void backUp() {
    net.acknowledgeAll();
    net.ledgers.forEach((name, ledger) -> backups.put(name, ledger.snapshot()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cust1", "bank2", "M", "C"})
  void aHubOrARootGetsBackEveryOmnibus(String lost) {
    trade("beta", 40, 400);
    net.hold(hop -> hop.from().equals(lost) && hop.message() instanceof Message.Settled);
    Handle unheard = trade("beta", 10, 100);

    rebuild(lost);

    assertThat(unheard.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("alpha", EURO)).isEqualTo(500);
    goOn(lost);
    assertThat(trade("beta", 1, 1).status()).isEqualTo(Status.SETTLED);
    net.assertEverythingEnds();
  }

  @Test
  void aBackupFromBeforeTheLastTradeServesAndThatTradeClaimsItsLegs() {
    Handle purchase = trade("beta", 40, 400);
    net.pass(70_000);

    rebuild("beta");

    assertThat(net.holding("beta", new AccountPath("suspense"), SHARE).balance().units())
        .isEqualTo(40);
    assertThat(read("beta", MAIN, EURO)).isEqualTo(new Balances.Refused(Refusal.IN_SUSPENSE));
    assertThat(sendAgain(purchase)).isInstanceOf(Result.Accepted.class);
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    assertThat(List.of(net.balance("beta", SHARE), net.balance("beta", EURO)))
        .containsExactly(40L, 600L);
    goOn("beta");
    net.assertEverythingEnds();
  }

  @Test
  void whatHasBeenSpentIsNotSpentAgainWhileItsDebitIsInSuspense() {
    Handle lost = trade("beta", 40, 400);
    rebuild("beta");
    Handle early = trade("beta", 1, 1);
    assertThat(early.now().standing().held()).as("its cancel may have been lost").isTrue();
    goOn("beta");
    Handle next = trade("beta", 1, 100);
    assertThat(next.status()).isNotEqualTo(Status.SETTLED);

    Clearing allocation = new Clearing.Allocate(lost.first.hash(), null, MAIN);
    assertThat(List.of(net.apply("beta", allocation), net.apply("beta", allocation)))
        .containsOnly(Result.DONE);
    net.pass(10_000);

    assertThat(next.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("beta", EURO)).isEqualTo(500);
    assertThat(sendAgain(lost)).extracting("instruction.status").isEqualTo(Status.SETTLED);
    assertThat(net.balance("beta", EURO)).isEqualTo(500);
    net.assertEverythingEnds();
  }

  @Nested
  class ByNotes {
    private static final Result OTHERWISE =
        new Result.Refused(Refusal.SETTLED_OTHERWISE, Field.NONE);

    private final Deadline deadline = net.in(120_000);

    @BeforeEach
    void introduce() {
      Cards.add(net, "alpha", Cards.of("beta", 1, NamedDesks.bicOf("beta")));
      Cards.add(net, "beta", Cards.of("alpha", 1, NamedDesks.bicOf("alpha")));
      net.pass(3_000);
      backUp();
    }

    @Test
    void aSaleThatIsAllegedAgainToItsRebuiltBuyerIsWithdrawnWhenItEnds() {
      net.hold(hop -> hop.from().equals("bank1") && hop.message() instanceof Message.Settled);
      List.of("alpha", "beta").forEach(one -> net.apply(one, order(one, "first", 40, 400, 0)));
      net.pass(3_000);
      rebuildTogether(List.of("beta"));
      net.pass(10_000);
      assertThat(net.ledgers.get("beta").allegements(0, 1)).hasSize(1);
      net.restoreTwin("alpha");

      net.release();
      net.pass(3_000);

      assertThat(net.ledgers.get("beta").allegements(0, 1)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
      "beta, 400, false",
      "beta, 390, false",
      "beta, 390, true",
      "alpha, 400, false",
      "alpha, 400, true"
    })
    void aCopyHasSettledAndItsUnsettledTwinHasNot(String lost, long cents, boolean allocated) {
      Command.Instruct first = order(lost, "first", 40, cents, 0);
      trade(lost, first);
      Command.Instruct twin = order(lost, "twin", 40, cents, 0);
      net.apply(lost, twin);
      rebuild(lost);
      if (allocated) {
        net.apply(lost, new Clearing.Allocate(hashInSuspense(lost), null, MAIN));
      }
      net.restoreTwin(lost);

      assertThat(net.apply(lost, twin))
          .extracting("instruction.standing.cause")
          .isEqualTo(Standing.Cause.LOST_WORK);
      net.apply(lost, new Command.Cancel(CLIENT, twin.reference()));
      goOn(lost);
      assertSettled(net.apply(lost, first));
      assertSettled(net.apply(lost, new Command.Cancel(CLIENT, first.reference())));
      assertItSettledOnce(lost);
    }

    @ParameterizedTest
    @CsvSource({"beta, false", "beta, true", "alpha, false", "alpha, true"})
    void onlyTheVersionThatSettledIsTakenAgain(String lost, boolean firstIsInTheBackup) {
      Command.Instruct first = order(lost, "one", 30, 900, 0);
      net.apply(lost, first);
      net.pass(1_000);
      if (firstIsInTheBackup) {
        backUp();
      }
      Command.Instruct amended = order(lost, "one", 40, 400, 1);
      trade(lost, amended);
      rebuild(lost);
      goOn(lost);

      assertThat(net.apply(lost, first)).isEqualTo(OTHERWISE);
      assertSettled(net.apply(lost, amended));
      assertSettled(net.apply(lost, first));
      net.apply(otherThan(lost), order(otherThan(lost), "like-the-first", 30, 900, 0));
      assertItSettledOnce(lost);
    }

    @Test
    void aCancelThatFoundNothingAndAPastDeadlineDoNotStopAClaim() {
      Command.Instruct purchase = order("beta", "one", 40, 400, 0);
      trade("beta", purchase);
      net.pass(130_000);
      rebuild("beta");
      net.apply("beta", new Command.Cancel(CLIENT, purchase.reference()));

      assertSettled(net.apply("beta", purchase));
    }

    @Test
    void aCopyIsNotJudgedByRulesThatHaveChangedSinceItSettled() {
      int today = (int) (net.nowMillis / SettlementDate.DAY_MILLIS);
      Command.Instruct undated = order("beta", "one", 40, 390, 0);
      Command.Instruct purchase =
          undated.with(
              ((Order.Settle) undated.order()).deferred(SettlementDate.ofDay(today), false));
      trade("beta", purchase);
      publish(EXACT);
      publish(closedOn(today));
      rebuild("beta");
      goOn("beta");
      assertSettled(net.apply("beta", purchase));
      assertItSettledOnce("beta");
    }

    @Test
    void withOneLegItCanBeNeitherReleasedNorCancelled() {
      Command.Instruct purchase = order("beta", "one", 40, 390, 0);
      trade("beta", purchase);
      lies.put("cust2", _ -> List.of());
      rebuild("beta");
      goOn("beta");

      assertThat(net.apply("beta", purchase))
          .extracting("instruction.status")
          .isEqualTo(Status.HELD);
      assertThat(
              List.of(
                  net.apply("beta", new Command.Cancel(CLIENT, purchase.reference())),
                  net.apply("beta", new Control.Hold(CLIENT, purchase.reference(), false))))
          .containsOnly(new Result.Refused(Refusal.HALF_FOUND, Field.REFERENCE));
    }

    @ParameterizedTest
    @CsvSource({
      "beta bank2, 400",
      "beta bank2, 390",
      "beta bank2, 410",
      "beta bank2 cust2, 390",
      "beta bank2 C, 390",
      "beta bank2 C bank1, 410"
    })
    void aBuyerThatIsLostWithItsBankClaimsTheSellersAmount(String lost, long cents) {
      Command.Instruct purchase = order("beta", "one", 40, cents, 0);
      trade("beta", purchase);
      rebuildTogether(List.of(lost.split(" ", -1)));
      net.apply("beta", purchase);
      net.pass(1_000);

      assertSettled(net.apply("beta", purchase));
      assertThat(net.balance("beta", EURO)).isEqualTo(600);
      assertThat(net.ledgers.get("bank2").rebuild().suspense().size()).isZero();
    }

    @Test
    @ExpectedToFail(value = "payers-word-sets-amount", withExceptions = AssertionError.class)
    void andSoItDoesIfEveryLedgerThatSawTheCashIsLost() {
      assertPaidAfterAllForgetTheCash(390);
    }

    @Test
    void equalAmountsNeedNobodyToRememberTheCash() {
      assertPaidAfterAllForgetTheCash(400);
    }

    private void assertPaidAfterAllForgetTheCash(long buyersCents) {
      Command.Instruct sale = order("alpha", "sale", 40, 400, 0);
      Command.Instruct purchase = order("beta", "one", 40, buyersCents, 0);
      net.apply("alpha", sale);
      net.apply("beta", purchase);
      net.pass(10_000);
      rebuildTogether(List.of("beta", "bank2", "C", "M", "bank1", "alpha"));
      net.apply("beta", purchase);
      net.pass(1_000);
      net.apply("alpha", sale);
      net.pass(1_000);

      assertThat(List.of(net.balance("beta", EURO), net.balance("alpha", EURO)))
          .containsExactly(600L, 400L);
    }

    private void trade(String ledger, Command.Instruct own) {
      net.apply(otherThan(ledger), order(otherThan(ledger), "theirs", 40, 400, 0));
      net.apply(ledger, own);
      net.pass(10_000);
      assertSettled(net.apply(ledger, own));
    }

    private void assertItSettledOnce(String lost) {
      net.apply(otherThan(lost), order(otherThan(lost), "another", 40, 400, 0));
      net.pass(20_000);
      assertThat(
              List.of(
                  net.balance("beta", SHARE),
                  net.balance("beta", EURO),
                  net.balance("alpha", EURO)))
          .containsExactly(40L, 600L, 400L);
      assertThat(net.ledgers.get(lost).rebuild().suspense().size()).isZero();
    }

    private static void assertSettled(Result answer) {
      assertThat(answer).extracting("instruction.status").isEqualTo(Status.SETTLED);
    }

    private HashLock hashInSuspense(String ledger) {
      return net.ledgers
          .get(ledger)
          .rebuild()
          .suspense()
          .after(null)
          .findFirst()
          .orElseThrow()
          .settlement()
          .attempt()
          .hash();
    }

    private static String otherThan(String ledger) {
      return ledger.equals("beta") ? "alpha" : "beta";
    }

    private Command.Instruct order(
        String ledger, String reference, long shares, long cents, int amendment) {
      Order order =
          new Order.Settle(
                  ledger.equals("beta") ? Side.RECEIVE : Side.DELIVER,
                  Split.of(SHARE, new Amount(shares), MAIN),
                  Split.of(EURO, new Amount(cents), MAIN),
                  deadline,
                  Scope.NETWORK,
                  0,
                  null)
              .named(
                  new PartyNames(
                      null, new PartyName(otherThan(ledger)), new ByName(null, 0, amendment, 0)));
      return new Command.Instruct(CLIENT, new Reference(reference), order, net.drawSecret());
    }
  }

  @Nested
  class AfterPublishing {
    private static final Asset FUND = Asset.of("LU0274208692").withDecimals(3);

    @Test
    void theDepositoryGetsItsRulesBackFromTheCashRoot() {
      List.of(EXACT, closedOn(1), listing(FUND)).forEach(RebuildTest.this::publish);
      Rulebook before = net.ledgers.get("M").rulebook();
      rebuild("M");
      goOn("M");
      assertThat(net.ledgers.get("M").rulebook()).usingRecursiveComparison().isEqualTo(before);

      backUp();
      publish(closedOn(2));
      rebuild("C");
      goOn("C");
      assertThat(net.ledgers.values()).allMatch(one -> one.rulebook().has(closedOn(2)));
      assertThat(net.ledgers.get("M").health(net.nowMillis).alarms()).isEmpty();
    }

    @Test
    void untilThenNoIsinInIssueGetsOtherDecimals() {
      publish(listing(FUND));
      Split units = TestNetwork.split(FUND, 1_500);
      Deadline deadline = net.in(60_000);
      net.instruct("M", new Order.Issue(MAIN, units.leg()));
      Order.Settle receipt =
          new Order.Settle(Side.RECEIVE, units, null, deadline, Scope.NETWORK, 0, null);
      HashLock hash = net.instruct("alpha", receipt).first.hash();
      net.instruct(
          "M",
          new Order.Settle(
              Side.DELIVER, units, null, deadline, Scope.NETWORK, 0, receipt.ticketFor(hash)));
      net.pass(5_000);
      begin("M");
      net.hold(hop -> hop.message() instanceof Message.Published);
      net.ledgers.get("M").rebuild().absent().forEach(witness -> hear("M", witness.value()));

      Asset whole = FUND.withDecimals(0);
      assertThat(net.submit("M", new Order.Issue(MAIN, new Leg(whole, new Amount(2)))))
          .isEqualTo(new Result.Refused(Refusal.UNKNOWN_INSTRUMENT, Field.ASSET));
    }

    private static Bulletin listing(Asset isin) {
      return new Bulletin.Listed(List.of(new Instrument(isin, false)), true);
    }
  }

  private void publish(Bulletin bulletin) {
    assertThat(net.apply("M", new Command.Publish(bulletin, Revision.ANY))).isEqualTo(Result.DONE);
    net.pass(1_000);
  }

  private static Bulletin closedOn(int day) {
    BusinessCalendar usual = BusinessCalendar.ALWAYS_OPEN;
    return new BusinessCalendar(
        usual.zone(), usual.offsets(), usual.weekdays(), List.of(day), usual.hours());
  }

  @Test
  void aCustodianDoesWithoutAChildThatHadOpenWork() {
    net.hold(hop -> hop.to().equals("gamma") && hop.message() instanceof Message.Settled);
    Handle purchase = trade("gamma", 40, 400);

    rebuild("cust1", "gamma");
    goOn("cust1");

    assertThat(omnibus("cust1", "gamma", SHARE)).isEqualTo(40);
    assertThat(trade("beta", 1, 1).status()).isEqualTo(Status.SETTLED);
    hear("cust1", "gamma");
    net.run();
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    net.assertEverythingEnds();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theCashRootHoldsOnlyWhatAGoneBankMayHaveSeen(boolean itSawTheSettlement) {
    net.hold(hop -> hop.to().equals("C") && hop.message() instanceof Message.Claim);
    Handle itsSale = net.sell("alpha", 40, 400);
    Handle otherSale = net.sell("alpha", 1, 1);
    net.run();
    Handle its = net.buy("beta", itsSale);
    net.buy("gamma", otherSale);
    net.run();
    if (itSawTheSettlement) {
      net.hold(hop -> hop.from().equals("C") && !hop.to().equals("bank2"));
      net.run();
    }

    rebuild("C", "bank2");
    net.pass(20_000);

    assertThat(net.ledgers.get("C").rebuild().held())
        .extracting(Rebuild.Held::hash)
        .containsOnly(its.first.hash());
    assertThat(net.locked("alpha", SHARE)).as("no watermark has refunded it").isEqualTo(40);
    assertThat(otherSale.status()).isEqualTo(Status.SETTLED);
    net.restoreTwin("M");
    net.restoreTwin("C");
    hear("C", "bank2");
    net.run();
    assertThat(net.locked("alpha", SHARE)).isZero();
    assertThat(itsSale.status() == Status.SETTLED).isEqualTo(itSawTheSettlement);
    goOn("C");
    net.assertEverythingEnds();
  }

  @Test
  void aTradeEndsWholeIfTheDepositoryAndTheBuyersBranchAllForgetItsLock() {
    net.bids = false;
    net.hold(hop ->
        hop.message() instanceof Message.Matched || hop.message() instanceof Message.Decided);
    trade("beta", 40, 400);
    assertThat(net.hops).anyMatch(hop -> hop.toString().equals("bank1>C Claim"));

    List.of("beta", "cust2", "M").forEach(this::begin);
    net.hold(_ -> false);
    net.pass(11_000);
    // Or cust2 would ask beta again, on learning that M is lost too.
    net.apply(
        "cust2",
        new Rebuilding.Cut(
            new LedgerName("M"),
            net.ledgers.get("M").rebuild().requestTo(new LedgerName("cust2"))));
    for (String pair : List.of("cust2 beta", "M cust1", "M cust2", "M C", "cust2 M")) {
      hear(pair.split(" ", -1)[0], pair.split(" ", -1)[1]);
    }
    hear("beta", "cust2");
    hear("beta", "bank2");
    net.pass(61_000);

    assertThat(
            List.of(
                net.balance("alpha", SHARE),
                net.balance("alpha", EURO),
                omnibus("M", "cust2", SHARE)))
        .isIn(List.of(100L, 0L, 0L), List.of(60L, 400L, 40L));
  }

  @Test
  void aChildCannotInventOrEnlargeOrRepeatACredit() {
    net.fund("gamma", EURO, 7);
    lies.put(
        "bank1",
        items -> {
          Testimony.Posted real = (Testimony.Posted) items.getFirst();
          Settlement paid = real.settlement();
          Secret other = net.drawSecret();
          return List.of(
              new Testimony.Posted(
                  real.position(),
                  new Settlement(
                      paid.attempt(),
                      paid.secret(),
                      paid.kind(),
                      Direction.IN,
                      new Leg(EURO, new Amount(70))),
                  real.via(),
                  real.seal()),
              real,
              real,
              new Testimony.Posted(
                  real.position() + 1,
                  new Settlement(
                      new Attempt(other.hash(), paid.attempt().cutoff()),
                      other,
                      paid.kind(),
                      Direction.IN,
                      paid.leg()),
                  real.via(),
                  real.seal()));
        });

    rebuild("C");

    assertThat(omnibus("C", "bank1", EURO)).isEqualTo(1_007);
    assertThat(net.health("C").alarms()).containsKey(Alarm.NEIGHBOUR_MISBEHAVED);
  }

  @Test
  void aChildCannotBePaidTwiceByShowingASettledLockAsOpen() {
    net.hold(hop -> hop.message() instanceof Message.Decided);
    Handle purchase = trade("beta", 40, 400);
    net.acknowledgeAll();
    backups.put("C", net.ledgers.get("C").snapshot());
    var locked =
        (Message.Locked)
            net.hops.reversed().stream()
                .filter(hop -> hop.to().equals("bank1") && hop.message() instanceof Message.Locked)
                .findFirst()
                .orElseThrow()
                .message();
    Terms terms =
        new Terms(
            Kind.TRADE,
            Scope.NETWORK,
            new Leg(EURO, new Amount(400)),
            purchase.ticket().deadline());
    lies.put(
        "bank1",
        _ ->
            List.of(
                new Testimony.Open(
                    locked.attempt().hash(),
                    locked.attempt().cutoff(),
                    Direction.IN,
                    terms,
                    Via.NONE,
                    locked.seal())));

    rebuild("C");

    assertThat(omnibus("C", "bank1", EURO)).isEqualTo(1_400);
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
  }

  @ParameterizedTest
  @CsvSource({"C, bank2", "bank2, beta"})
  void aPayerCannotHideItsDebit(String lost, String liar) {
    Handle receipt = net.expect("gamma", EURO, 300);
    net.run();
    net.buy("beta", receipt);
    net.run();
    lies.put(liar, _ -> List.of());

    rebuild(lost);

    assertThat(omnibus(lost, liar, EURO)).isEqualTo(700);
  }

  @Test
  void aParentIsShownABlockAsOneSettlement() {
    Orders.fund(net, "beta", Orders.spread(SHARE, Orders.open(net, "beta", "desk-%d", 5), 3));
    List<Testimony.Item> shown = new ArrayList<>();
    lies.put(
        "beta",
        items -> {
          shown.addAll(items);
          return items;
        });

    rebuild("cust2");

    assertThat(shown)
        .singleElement()
        .extracting(item -> ((Testimony.Posted) item).settlement().signedUnits())
        .isEqualTo(15L);
  }

  @Test
  void booksThatNothingDoubtsAreNotRebuilt() {
    net.apply("beta", new Rebuilding.Begin(net.nowMillis, List.of()));

    assertThat(net.ledgers.get("beta").rebuild().whyNot()).isEqualTo(Refusal.NOT_BEHIND);
    assertThat(net.ledgers.get("beta").recovery().isServing()).isTrue();
  }

  @Test
  void aFundThatIsLostWithItsInstitutionFindsItsLegsUnaided() {
    Handle purchase = loseAPurchaseWithAFundAndItsInstitution();
    sendAgain(purchase);
    net.run();

    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("fund1", SHARE)).isEqualTo(5);
    goOn("alpha");
    goOn("fund1");
    net.assertEverythingEnds();
  }

  @Test
  void anInstructionThatMayHaveSettledIsNeitherTooLateNorCancelledNorExpired() {
    Handle purchase = loseAPurchaseWithAFundAndItsInstitution();
    net.pass(70_000);
    net.hold(hop -> hop.message() instanceof Message.Seek);
    sendAgain(purchase);
    net.apply("fund1", new Command.Cancel(CLIENT, purchase.first.reference()));
    net.pass(10_000);

    assertThat(purchase.now().standing().cause()).isEqualTo(Standing.Cause.REBUILD);
    net.restoreTwin("fund1");
    net.hold(_ -> false);
    net.run();
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void oneThatNobodyHasSeenExpires() {
    loseAPurchaseWithAFundAndItsInstitution();
    Handle sale = net.sell("fund1", 1, 1);
    net.pass(70_000);

    assertThat(sale.status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void anInstitutionThatIsLostAloneShowsItsParentsNoInstruction() {
    rebuild("beta");
    Handle sale = net.sell("beta", 1, 1);
    net.pass(70_000);

    assertThat(sale.status()).isEqualTo(Status.EXPIRED);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Seek);
  }

  @Test
  void theInstitutionsOperatorCanPassThemDown() {
    Handle purchase = loseAPurchaseWithAFundAndItsInstitution();
    sendAgain(purchase);
    net.hold(hop -> hop.message() instanceof Message.Seek);

    net.apply(
        "alpha",
        new Clearing.Allocate(
            purchase.first.hash(), null, AccountPath.omnibusOf(new LedgerName("fund1"))));
    net.run();

    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    net.hold(_ -> false);
    goOn("alpha");
    goOn("fund1");
    net.assertEverythingEnds();
  }

  private Handle loseAPurchaseWithAFundAndItsInstitution() {
    net.fund("fund1", EURO, 50);
    net.fund("beta", SHARE, 5);
    net.acknowledgeAll();
    net.ledgers.forEach((name, ledger) -> backups.put(name, ledger.snapshot()));
    Handle sale = net.sell("beta", 5, 50);
    net.run();
    Handle purchase = net.buy("fund1", sale);
    net.run();
    begin("fund1");
    rebuild("alpha");
    hear("fund1", "alpha");
    net.run();
    return purchase;
  }

  private Handle trade(String buyer, long shares, long cents) {
    Handle sale = net.sell("alpha", shares, cents);
    net.run();
    Handle purchase = net.buy(buyer, sale);
    net.run();
    return purchase;
  }

  private Result sendAgain(Handle purchase) {
    return net.apply(
        purchase.ledger,
        new Command.Instruct(CLIENT, purchase.first.reference(), purchase.first.order(), null));
  }

  private void begin(String lost) {
    net.goBack(lost, backups.get(lost));
    net.apply(lost, new Command.Restored());
    net.apply(lost, new Rebuilding.Begin(net.nowMillis, List.of()));
  }

  private void rebuild(String lost, String... gone) {
    begin(lost);
    net.hold(_ -> false);
    for (LedgerName neighbour : net.ledgers.get(lost).rebuild().absent()) {
      net.restoreTwin(lost);
      if (List.of(gone).contains(neighbour.value())) {
        net.apply(lost, new Command.Excused(neighbour));
      } else {
        hear(lost, neighbour.value());
      }
    }
    assertThat(net.ledgers.get(lost).recovery().isServing()).isTrue();
    net.restoreTwin(lost);
    net.run();
  }

  private void rebuildTogether(List<String> lost) {
    lost.forEach(this::begin);
    for (int round = 0; round < 2 * lost.size(); round++) {
      for (String one : lost) {
        net.ledgers.get(one).rebuild().absent().forEach(witness -> hearIfReady(one, witness));
      }
      net.pass(1_000);
    }
    assertThat(lost).allMatch(one -> net.ledgers.get(one).recovery().isServing());
  }

  private void hearIfReady(String lost, LedgerName witness) {
    LedgerName asker = new LedgerName(lost);
    Testimony.Request request = net.ledgers.get(lost).rebuild().requestTo(witness);
    if (request == null) {
      return;
    }
    Ledger books = net.ledgers.get(witness.value());
    if (books.rebuild().needsCut(asker, request)) {
      net.apply(witness.value(), new Rebuilding.Cut(asker, request));
    }
    Deposition deposition = books.rebuild().answer(asker, request, books::postings);
    if (deposition != null) {
      deposition.read();
      net.apply(lost, new Rebuilding.Heard(witness, request.id(), deposition.nextPage()));
    }
  }

  private void hear(String lost, String witness) {
    LedgerName asker = new LedgerName(lost);
    Testimony.Request request = net.ledgers.get(lost).rebuild().requestTo(new LedgerName(witness));
    net.apply(witness, new Rebuilding.Cut(asker, request));
    net.restoreTwin(witness);
    net.run();
    Ledger books = net.ledgers.get(witness);
    Deposition deposition = books.rebuild().answer(asker, request, books::postings);
    deposition.read();
    Testimony truth = deposition.nextPage();
    Testimony said =
        new Testimony(
            lies.getOrDefault(witness, UnaryOperator.identity()).apply(truth.items()), truth.end());
    net.apply(lost, new Rebuilding.Heard(new LedgerName(witness), request.id(), said));
  }

  /** Once no attempt of the lost books can be tried again. */
  private void goOn(String ledger) {
    net.apply(ledger, new Command.ClearAlarms(net.ledgers.get(ledger).alarmRevision()));
    net.pass(6_000);
  }

  private long omnibus(String ledger, String child, Asset asset) {
    return net.holding(ledger, AccountPath.omnibusOf(new LedgerName(child)), asset)
        .balance()
        .units();
  }

  private Balances read(String ledger, AccountPath account, Asset asset) {
    return net.ledgers.get(ledger).balances(new BalanceQuery(account, null, asset, 0, null, 1));
  }
}
