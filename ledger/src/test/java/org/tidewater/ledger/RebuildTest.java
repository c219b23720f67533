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
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.rebuild.Deposition;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Via;

class RebuildTest {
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
    assertThat(sendAgain(lost))
        .isEqualTo(new Result.Refused(Refusal.ALREADY_ALLOCATED, Field.REFERENCE));
    net.assertEverythingEnds();
  }

  @Test
  void aPurchaseByNameThatMayHaveSettledIsNotReleased() {
    loseAPurchaseByName();

    assertThat(release(net.instruct("beta", byName(Side.RECEIVE, "alpha", 400))))
        .isEqualTo(new Result.Refused(Refusal.MAY_HAVE_SETTLED, Field.REFERENCE));
    assertThat(release(net.instruct("beta", byName(Side.RECEIVE, "alpha", 401))))
        .isNotInstanceOf(Result.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLateCopyOfAPurchaseByNameDoesNotSettleByItself(boolean allocatedFirst) {
    loseAPurchaseByName();
    var leg = net.ledgers.get("beta").rebuild().suspense().after(null).findFirst().orElseThrow();
    Clearing allocation = new Clearing.Allocate(leg.settlement().attempt().hash(), null, MAIN);
    if (allocatedFirst) {
      net.apply("beta", allocation);
    }
    goOn("beta");
    net.restoreTwin("beta");

    Handle copy = net.instruct("beta", byName(Side.RECEIVE, "alpha", 400));
    assertThat(net.apply("beta", allocation)).isEqualTo(Result.DONE);
    net.instruct("alpha", byName(Side.DELIVER, "beta", 400));
    net.pass(20_000);

    assertThat(net.balance("beta", EURO)).isEqualTo(600);
    assertThat(copy.now().standing().held()).isTrue();
    release(copy);
    net.pass(20_000);
    assertThat(copy.status()).as("its desk may say that it is new").isEqualTo(Status.SETTLED);
    Handle sale = net.instruct("beta", byName(Side.DELIVER, "alpha", 400));
    assertThat(sale.now().standing().held()).isFalse();
  }

  private void loseAPurchaseByName() {
    Cards.add(net, "alpha", Cards.of("beta", 1, NamedDesks.bicOf("beta")));
    Cards.add(net, "beta", Cards.of("alpha", 1, NamedDesks.bicOf("alpha")));
    net.pass(3_000);
    net.acknowledgeAll();
    backups.put("beta", net.ledgers.get("beta").snapshot());
    Order purchase = byName(Side.RECEIVE, "alpha", 400);
    net.instruct("alpha", byName(Side.DELIVER, "beta", 400));
    Handle lost = net.instruct("beta", purchase);
    net.pass(10_000);
    assertThat(lost.status()).isEqualTo(Status.SETTLED);

    rebuild("beta");
  }

  private Order byName(Side side, String counterparty, long cents) {
    return new Order.Settle(
            side,
            Split.of(SHARE, new Amount(40), MAIN),
            Split.of(EURO, new Amount(cents), MAIN),
            net.in(60_000),
            Scope.NETWORK,
            0,
            null)
        .named(new PartyNames(null, new PartyName(counterparty), new ByName(null, 0, 0, 0)));
  }

  private Result release(Handle held) {
    return net.apply(
        held.ledger, new Control.Hold(TestNetwork.CLIENT, held.first.reference(), false));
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
  @ExpectedToFail(value = "rebuilt-together", withExceptions = AssertionError.class)
  void aFundThatIsLostWithItsInstitutionFindsItsLegsUnaided() {
    assertThat(sendAgain(loseAPurchaseWithAFundAndItsInstitution()))
        .extracting("instruction.status")
        .isEqualTo(Status.SETTLED);
  }

  @Test
  void theInstitutionsOperatorCanPassThemDown() {
    Handle purchase = loseAPurchaseWithAFundAndItsInstitution();
    sendAgain(purchase);

    net.apply(
        "alpha",
        new Clearing.Allocate(
            purchase.first.hash(), null, AccountPath.omnibusOf(new LedgerName("fund1"))));
    net.run();

    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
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
