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
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.liquidity.Pauses.WhenAllShort;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** Alpha has plenty in reserve and nothing in its main account. When does a funded trade go? */
class PauseTest {
  private static final AccountPath RESERVE = new AccountPath("reserve");
  private static final long PLENTY = 100_000;

  /** A quarter of the time that these instructions have. */
  private static final long LONGEST_MILLIS = 12_500;

  private TestNetwork net = network();

  private static TestNetwork network() {
    TestNetwork net = TestNetwork.standard();
    net.apply("alpha", new Command.Open(RESERVE));
    for (Asset asset : List.of(SHARE, EURO)) {
      net.fund("beta", asset, PLENTY);
      net.fund("alpha", asset, PLENTY);
      net.fund("alpha", asset, 1);
      net.instruct("alpha", new Order.Move(MAIN, RESERVE, new Leg(asset, new Amount(PLENTY + 1))));
    }
    return net;
  }

  @Test
  void aSaleFundedByAPurchasePauses() {
    Handle sale = sale(100);
    net.buy("alpha", net.sell("beta", 100, move(EURO, 1)));
    assertPauses(sale);
  }

  @Test
  void aPurchaseFundedByATransferPauses() {
    Handle purchase = net.buy("alpha", net.sell("beta", 1, 100));
    net.fund("alpha", EURO, 100);
    assertPauses(purchase);
  }

  @Test
  void aTransferFundedByAMovePauses() {
    Handle payment = net.buy("alpha", net.expect("beta", EURO, 100));
    move(EURO, 100);
    assertPauses(payment);
  }

  @Test
  void aSaleFundedByARefundPausesEvenIfTheLedgerNeededItsLastCredit() {
    net = TestNetwork.standard();
    net.fund("beta", EURO, PLENTY);
    net.fund("alpha", SHARE, 100);
    net.hold(hop -> hop.message() instanceof Message.Locked);
    Handle firstBuyer = net.buy("beta", net.sell("alpha", 100, 1));
    net.run();
    Handle second = sale(100);
    firstBuyer.cancel();
    net.release();
    assertPauses(second);
  }

  @Test
  void thereIsNoneIfTheParentSawThatLocksLeftTheWholeLedgerShort() {
    net = TestNetwork.standard();
    net.fund("beta", EURO, PLENTY);
    net.fund("alpha", SHARE, 100);
    net.hold(hop -> hop.to().equals("beta") && hop.message() instanceof Message.Locked);
    net.buy("beta", net.sell("alpha", 60, 1));
    net.run();
    Handle second = sale(100);

    net.fund("alpha", SHARE, 60);

    assertThat(second.status()).isEqualTo(Status.LOCKED);
  }

  @ParameterizedTest
  @CsvSource({
    "30000, 30000, true",
    "30000, 60000, false",
    "60000, 30000, false",
    "60000, 60000, false"
  })
  void itIsShortOnlyIfItIsUrgentAndALongLineNeedsItsProceedsSoon(
      long ownMillis, long linesMillis, boolean isShort) {
    assertThat(allFollowTheirCredit(ownMillis, linesMillis)).isEqualTo(isShort);
  }

  @Test
  @ExpectedToFail(value = "pause-hides-little", withExceptions = AssertionError.class)
  void anUrgentOneStillPausesWhileALongLineNeedsItsProceeds() {
    assertThat(allFollowTheirCredit(30_000, 30_000)).isFalse();
  }

  /** Eight sales are funded together, and sixteen short purchases wait for their cash. */
  private boolean allFollowTheirCredit(long ownMillis, long leftMillis) {
    for (int i = 0; i < 16; i++) {
      net.buy(
          "alpha",
          net.instruct(
              "beta",
              new Order.Settle(
                  Side.DELIVER,
                  TestNetwork.split(SHARE, 1),
                  TestNetwork.split(EURO, 50),
                  net.in(leftMillis),
                  Scope.NETWORK,
                  0,
                  null)));
    }
    List<Handle> sales =
        Stream.generate(() -> sale(split(SHARE, 100), ownMillis)).limit(8).toList();
    net.pass(3_000);

    net.fund("alpha", SHARE, 800);
    net.pass(leftMillis / 64);

    return sales.stream().allMatch(sale -> sale.status() == SETTLED);
  }

  @Test
  void aSaleThatTakesOverALapsedEarmarkPausesToo() {
    net.sell("alpha", 100, 1);
    Handle present = sale(100);
    net.fund("alpha", SHARE, 100);
    while (present.status() == SHORT) {
      net.pass(1);
    }
    assertPauses(present);
  }

  @Test
  void aBlockPausesAfterItsLastAccountIsFunded() {
    AccountPath other = new AccountPath("other");
    net.apply("alpha", new Command.Open(other));
    Amount half = new Amount(50);
    Split block =
        new Split(SHARE, List.of(new Allocation(MAIN, half), new Allocation(other, half)));
    Handle sale = sale(block, 60_000);
    net.fund("alpha", SHARE, 50);
    assertThat(sale.status()).isEqualTo(SHORT);
    net.instruct("alpha", new Order.Move(RESERVE, other, new Leg(SHARE, half)));
    assertPauses(sale);
  }

  @Test
  void aParentCannotSkipThePauseByTimingTheEndOfAnAttemptThatFoundTheSellerShort() {
    Handle sale = net.sell("alpha", move(SHARE, 100), 1);
    net.instruct("alpha", new Order.Move(MAIN, RESERVE, new Leg(SHARE, new Amount(100))));
    net.hold(hop -> hop.toString().equals("bank1>alpha Gone"));
    net.buy("beta", sale);
    net.run();
    net.fund("alpha", SHARE, 100);
    net.release();
    assertPauses(sale);
  }

  @Test
  void norOfOneThatFoundTheBuyerShort() {
    Handle sale = net.sell("beta", 1, move(EURO, 100));
    net.hold(hop -> hop.toString().equals("cust1>alpha Locked"));
    Handle purchase = net.buy("alpha", sale);
    net.instruct("alpha", new Order.Move(MAIN, RESERVE, new Leg(EURO, new Amount(100))));
    net.hold(hop -> hop.toString().equals("cust1>alpha Refunded"));
    net.run();
    net.fund("alpha", EURO, 100);
    net.release();
    assertPauses(purchase);
  }

  @Test
  void itSaysWhenItWasFundedAndWhenItsPauseEnds() {
    Handle sale = sale(100);
    net.pass(500);
    net.fund("alpha", SHARE, 100);
    long creditMillis = net.nowMillis;
    assertThat(sale.now().timeline().fundedMillis()).isEqualTo(creditMillis);
    long endMillis = sale.now().standing().pausedUntilMillis();

    net.pass(LONGEST_MILLIS);

    assertThat(sale.now().timeline().fundedMillis()).isEqualTo(creditMillis);
    assertThat(sale.now().timeline().lockedMillis()).isEqualTo(endMillis);
  }

  @Test
  void aHoldAndAReleaseNeitherEndAPauseNorDrawAnother() {
    Handle sale = sale(100);
    net.fund("alpha", SHARE, 100);
    long endMillis = pauseEnd(sale);

    hold(sale, true);
    net.restoreTwin("alpha");
    hold(sale, false);
    net.apply("alpha", new Control.Prioritise(CLIENT, sale.first.reference(), 5, Revision.FIRST));

    assertThat(pauseEnd(sale)).isEqualTo(endMillis);
    assertPauses(sale);
  }

  @Test
  void oneThatIsHeldWhileItIsShortPausesOnItsRelease() {
    Handle sale = sale(100);
    hold(sale, true);
    net.fund("alpha", SHARE, 100);

    hold(sale, false);

    assertPauses(sale);
  }

  @Test
  void aReleaseSkipsThePauseOnceThePolicyIsOff() {
    Handle sale = sale(100);
    net.fund("alpha", SHARE, 100);
    setPolicy(null, PausePolicy.OFF);

    hold(sale, true);
    hold(sale, false);
    net.pass(100);

    assertThat(sale.status()).isEqualTo(SETTLED);
  }

  @Test
  void theNearestPolicyAboveAnAccountApplies() {
    setPolicy(null, PausePolicy.FULL);
    setPolicy("fund", PausePolicy.OFF);
    net.restoreTwin("alpha");
    Handle unpaused = sale(100);
    net.fund("alpha", SHARE, 100);
    assertThat(unpaused.status()).isEqualTo(SETTLED);

    setPolicy("fund/main", PausePolicy.FULL);
    Handle paused = sale(100);
    net.fund("alpha", SHARE, 100);

    assertPauses(paused);
  }

  @Test
  void aBlockTakesTheStrictestPolicyOfItsAccounts() {
    setPolicy("fund", PausePolicy.OFF);
    Handle block = sale(Orders.spread(SHARE, List.of(MAIN, RESERVE), 100), 60_000);
    net.fund("alpha", SHARE, 100);

    assertPauses(block);
  }

  @ParameterizedTest
  @CsvSource({"FULL, 600000, 3600000", "MINUTE, 30000, 60000"})
  void aPolicyBoundsTheLongestPause(PausePolicy policy, long leastMillis, long mostMillis) {
    setPolicy(null, policy);
    net.idle("alpha", 3_600_000);
    List<Handle> sales =
        Stream.generate(() -> offer(split(SHARE, 100), 86_400_000)).limit(40).toList();
    move(SHARE, 4_000);

    assertThat(sales.stream().mapToLong(this::pauseEnd).max().orElseThrow() - net.nowMillis)
        .isBetween(leastMillis, mostMillis);
  }

  @Test
  void aLateCopyOfAnEarlierChangeTakesNoPauseAway() {
    Command.SetPause off = new Command.SetPause(Subtree.WHOLE, PausePolicy.OFF, Revision.FIRST);
    net.apply("alpha", off);
    setPolicy(null, null);

    assertThat(net.apply("alpha", off))
        .isEqualTo(new Result.Refused(Refusal.REVISION_CONFLICT, Field.PAUSE_REVISION));
  }

  @Test
  void norDoesOneOfAChangeThatWasRefused() {
    AccountPath later = new AccountPath("later");
    Command.SetPause off =
        new Command.SetPause(new Subtree(later), PausePolicy.OFF, Revision.FIRST);
    assertThat(net.apply("alpha", off))
        .isEqualTo(new Result.Refused(Refusal.UNKNOWN_ACCOUNT, Field.ACCOUNT));
    net.apply("alpha", new Command.Open(later));

    assertThat(net.apply("alpha", off))
        .isEqualTo(new Result.Refused(Refusal.REVISION_CONFLICT, Field.PAUSE_REVISION));
  }

  @Test
  void aNewPriorityDoesNotEndAPause() {
    Handle sale = sale(100);
    net.fund("alpha", SHARE, 100);
    net.apply("alpha", new Control.Prioritise(CLIENT, sale.first.reference(), 5, Revision.FIRST));
    assertPauses(sale);
  }

  @Test
  void aPauseKeepsItsCreditFromNewcomersAndDelaysNoneThatTheRestCanFund() {
    Handle paused = sale(100);
    net.fund("alpha", SHARE, 110);
    assertThat(sale(50).status()).isEqualTo(SHORT);
    assertThat(sale(10).status()).isEqualTo(SETTLED);
    assertPauses(paused);
  }

  @Test
  void aLongPauseWithNoBuyerLeavesTimeForAnUrgentSaleBehindIt() {
    net.pass(60_000);
    offer(split(SHARE, 100), 36_000_000);
    net.fund("alpha", SHARE, 100);
    Handle urgent = sale(split(SHARE, 100), 10_000);
    net.pass(3_000);
    assertThat(urgent.status()).isEqualTo(SETTLED);
  }

  @ParameterizedTest
  @CsvSource({"1000, 5", "100, 0"})
  void howeverManyStandBetweenThem(long theirShares, int theirPriority) {
    net.pass(60_000);
    offer(split(SHARE, 100), 36_000_000);
    net.fund("alpha", SHARE, 100);
    for (int between = 0; between < 200; between++) {
      net.instruct(
          "alpha", Orders.sale(split(SHARE, theirShares), net.in(36_000_000), theirPriority));
    }
    Handle urgent = sale(split(SHARE, 100), 10_000);
    net.restoreTwin("alpha");
    net.pass(3_000);
    assertThat(urgent.status()).isEqualTo(SETTLED);
    net.restoreTwin("alpha");
  }

  @Test
  void evenBehindCoveredOnesAndMoreUrgentOnesThatCannotBePaid() {
    net.pass(60_000);
    offer(split(SHARE, 100), 36_000_000);
    net.fund("alpha", SHARE, 100);
    for (int between = 0; between < 200; between++) {
      net.instruct("alpha", Orders.sale(split(SHARE, 100), net.in(36_000_000), 0));
      net.instruct("alpha", Orders.sale(split(SHARE, 1_000), net.in(9_900), 0));
    }
    Handle urgent = sale(split(SHARE, 100), 10_000);
    net.pass(3_000);
    assertThat(urgent.status()).isEqualTo(SETTLED);
  }

  @Test
  void thereIsNoPauseIfTheWholeLedgerWasShort() {
    Handle sale = sale(2 * PLENTY);
    net.fund("alpha", SHARE, 2 * PLENTY);
    assertThat(sale.status()).isEqualTo(SETTLED);
  }

  @Test
  void aFundPausesEvenIfItWasShortAsAWhole() {
    Handle sale = net.sell("fund1", 100, 1);
    net.buy("beta", sale);
    net.fund("fund1", SHARE, 100);
    assertPauses(sale);
  }

  @Test
  void soDoesALedgerThatHasDesks() {
    Orders.giveADesk(net, "alpha");
    net.restoreTwin("alpha");
    Handle sale = sale(2 * PLENTY);
    net.fund("alpha", SHARE, 2 * PLENTY);
    assertPauses(sale);
  }

  @Test
  void butNotOnceThatCredentialIsRevoked() {
    Orders.giveADesk(net, "alpha");
    net.apply("alpha", new Access.Revoke(new CredentialName("desk")));
    assertGoesAtOnceIfAllWasShort();
  }

  @Test
  void norForADeskThatSeesNoAccountOfTheTrade() {
    Orders.giveADesk(net, "alpha", RESERVE);
    assertThat(net.ledgers.get("alpha").pausesWhenAllShort(RESERVE)).isEqualTo(WhenAllShort.ALWAYS);
    assertThat(net.ledgers.get("alpha").pausesWhenAllShort(MAIN))
        .isEqualTo(WhenAllShort.WITH_A_DESK);
    assertGoesAtOnceIfAllWasShort();
  }

  @Test
  void aDeskThatSeesOnlyItsProceedsArriveCountsToo() {
    Orders.giveADesk(net, "alpha");
    Split shares = Split.of(SHARE, new Amount(2 * PLENTY), RESERVE);
    Handle sale = sale(shares, 60_000);
    Orders.fund(net, "alpha", shares);
    assertPauses(sale);
  }

  @Test
  void aDeskThatMayKnowCausesNoneButTheParentStillLearnsNothing() {
    Orders.giveADesk(net, "alpha");
    setPolicy(MAIN.value(), PausePolicy.OUTSIDERS);
    assertThat(net.ledgers.get("alpha").pausesWhenAllShort(MAIN)).isEqualTo(WhenAllShort.NEVER);
    assertGoesAtOnceIfAllWasShort();

    Handle sale = sale(100);
    net.fund("alpha", SHARE, 100);
    assertPauses(sale);
  }

  private void assertGoesAtOnceIfAllWasShort() {
    net.restoreTwin("alpha");
    Handle sale = sale(2 * PLENTY);
    net.fund("alpha", SHARE, 2 * PLENTY);
    assertThat(sale.status()).isEqualTo(SETTLED);
  }

  @Test
  void thePauseFollowsFromEntropyAndNotFromAnythingThatIsRevealed() {
    List<Long> pauses = LongStream.of(1, 1, 2, 3).map(this::pauseWithEntropy).boxed().toList();
    assertThat(pauses.get(0)).isEqualTo(pauses.get(1));
    assertThat(pauses.subList(1, 4)).doesNotHaveDuplicates();
  }

  private long pauseWithEntropy(long seed) {
    net = network();
    net.entropy = new Random(seed);
    Handle sale = sale(100);
    net.fund("alpha", SHARE, 100);
    long fundedMillis = net.nowMillis;
    net.pass(LONGEST_MILLIS);
    return sale.now().timeline().lockedMillis() - fundedMillis;
  }

  /** It says why it waits, sends nothing for longer than any back-off, and then settles. */
  private void assertPauses(Handle handle) {
    net.run();
    net.restoreTwin("alpha");
    net.hops.clear();
    net.pass(20);
    assertThat(handle.status()).isEqualTo(PENDING);
    assertThat(handle.now().standing().cause()).isEqualTo(Standing.Cause.PAUSE);
    assertThat(net.hops).noneMatch(hop -> hop.from().equals("alpha"));
    net.pass(LONGEST_MILLIS);
    assertThat(handle.status()).isEqualTo(SETTLED);
    net.assertEverythingEnds();
  }

  private long pauseEnd(Handle handle) {
    return handle.now().standing().pausedUntilMillis();
  }

  private void hold(Handle handle, boolean held) {
    net.apply("alpha", new Control.Hold(CLIENT, handle.first.reference(), held));
  }

  private void setPolicy(String top, PausePolicy policy) {
    Subtree subtree = new Subtree(top == null ? null : new AccountPath(top));
    assertThat(net.apply("alpha", new Command.SetPause(subtree, policy, Revision.ANY)))
        .isEqualTo(Result.DONE);
  }

  private long move(Asset asset, long units) {
    net.instruct("alpha", new Order.Move(RESERVE, MAIN, new Leg(asset, new Amount(units))));
    return units;
  }

  private Handle sale(long shares) {
    return sale(split(SHARE, shares), 60_000);
  }

  private Handle sale(Split shares, long termMillis) {
    Handle sale = offer(shares, termMillis);
    net.buy("beta", sale);
    net.run();
    return sale;
  }

  private Handle offer(Split shares, long termMillis) {
    return net.instruct(
        "alpha",
        new Order.Settle(
            Side.DELIVER, shares, split(EURO, 1), net.in(termMillis), Scope.NETWORK, 0, null));
  }
}
