package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.Scripts.ONE_ATTEMPT_MILLIS;
import static org.tidewater.simulator.Scripts.PRICE;
import static org.tidewater.simulator.Scripts.QUANTITY;
import static org.tidewater.simulator.Scripts.awaitAttempt;
import static org.tidewater.simulator.Scripts.choosePath;
import static org.tidewater.simulator.Scripts.clog;
import static org.tidewater.simulator.Scripts.funded;
import static org.tidewater.simulator.Scripts.runTo;
import static org.tidewater.simulator.Scripts.sell;
import static org.tidewater.simulator.Scripts.sellInOneAttempt;
import static org.tidewater.simulator.Scripts.sent;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.cheat.Cheater;
import org.tidewater.simulator.client.BalanceReading;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.CrashPoint;
import org.tidewater.simulator.world.SimulatedMachine;

/** Faults that other settlement systems shipped. Each is named for the report that describes it. */
class ShippedFaultsTest {
  private static final String M = TopologyBuilder.DEPOSITORY;
  private static final String C = TopologyBuilder.CENTRAL_BANK;

  private final Simulation sim = funded();
  private final Faults faults = sim.faults();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bolts1233_aMiddleLedgerThatRestartsWithTheSecretStillClaims(boolean bids) {
    choosePath(sim, bids);
    Deal trade = sell(sim);
    sim.runUntilSent("alice-bank", Message.Locked.class);
    Fault parentUnreachable = faults.cut(sim.ledger("alice-bank"), sim.ledger(C));
    sim.runUntilSent("alice-bank", Message.Claim.class);
    faults.cut(sim.ledger("alice"), sim.ledger("alice-bank"));
    Fault restart = faults.cutPower(sim.ledger("alice-bank"));
    sim.runFor(1_000);
    restart.heal();
    parentUnreachable.heal();

    sim.runUntil("Bob has his outcome", () -> trade.receiver().outcome().isPresent());
    assertThat(trade.receiver().isSettled()).isTrue();
    assertOneAttempt(sim, trade, bids);
    sim.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 10, 12})
  void rustLightning2112_aCrashAsASettlementIsBookedStillSaysSettled(int operation) {
    Deal trade = sell(sim);
    sim.runUntilSent(sent ->
        sent.to().equals(sim.ledger("bob"))
            && sent.message() instanceof Message.Settled m
            && m.tree() == Tree.SECURITIES);
    crashWholeGroup("bob", operation);

    sim.finish();
    assertThat(trade.isSettled()).isTrue();
    assertThat(sim.balance("bob", SHARES)).isEqualTo(QUANTITY);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void eclair757_aCrashBetweenTheInboundAndOutboundLockPassesItOn(int operation) {
    Deal trade = sell(sim);
    Attempt attempt = awaitAttempt(sim);
    sim.runUntilSent("alice", Message.Lock.class);
    crashWholeGroup("alice-custodian", operation);

    sim.runUntil("the trade is over", trade::isOver);
    assertThat(trade.isSettled()).isTrue();
    assertThat(sim.world().timeline().wallMillis()).isLessThan(attempt.cutoff().epochMillis());
    sim.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lightning4649_healthyBranchesAreReleasedOnTimeWhenOneIsDead(boolean bids) {
    choosePath(sim, bids);
    Deal trade = sellInOneAttempt(sim);
    Attempt attempt = awaitAttempt(sim);
    sim.runUntilSent(bids ? "alice" : "bob", Message.Lock.class);
    faults.cutPower(sim.ledger("alice-bank"));
    runTo(sim, attempt.cutoff().epochMillis() - 1);
    assertThat(List.of(M, C, "alice", "bob")).allMatch(name -> sim.health(name).locks() > 0);
    assertThat(lockedAtAlice(SHARES)).isEqualTo(QUANTITY);

    runTo(sim, Ladder.DEFAULT.rungMillis(attempt.cutoff(), 1));
    assertThat(List.of(M, C, "alice-custodian", "bob-custodian", "bob-bank", "bob"))
        .allMatch(name -> sim.health(name).locks() == 0);
    // Alice has her shares back. Only her dead bank can end her record of a bid that it passed on.
    assertThat(sent(sim, "alice-custodian", Message.Refunded.class, trade)).hasSize(1);
    assertThat(lockedAtAlice(SHARES)).isZero();
    assertThat(lockedAtAlice(CASH)).isZero();
    assertThat(sim.health("alice").locks()).isEqualTo(bids ? 1 : 0);
    assertThat(trade.receiver().outcome()).contains(Status.EXPIRED);
    sim.finish();
  }

  @Test
  void lightning4649_andSoAreTheyWhenABidWaitsForShares() {
    Deal trade = sellInOneAttempt(sim);
    Attempt attempt = awaitAttempt(sim);
    faults.cutPower(sim.ledger("alice-custodian"));
    runTo(sim, attempt.cutoff().epochMillis() - 1);
    assertThat(sent(sim, "alice-bank", Message.Claim.class, trade)).hasSize(1);
    assertThat(List.of(C, "alice", "bob")).allMatch(name -> sim.health(name).locks() > 0);

    runTo(sim, Ladder.DEFAULT.rungMillis(attempt.cutoff(), 1));
    assertThat(List.of(M, C, "alice-bank", "bob-custodian", "bob-bank", "bob"))
        .allMatch(name -> sim.health(name).locks() == 0);
    assertThat(trade.receiver().outcome()).contains(Status.EXPIRED);
    sim.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eclair3357_unrelatedLocksUnderALiveHashAreNeverTakenForTheTrade(boolean bids) {
    Simulation net =
        new Simulation(Layout.of(TopologyBuilder.ofInstitutions("alice", "bob", "mallory")), 1);
    Cheater mallory = new Cheater(net, net.ledger("mallory"));
    funded(net).fund("mallory", SHARES, QUANTITY);
    net.fund("mallory", CASH, PRICE);
    choosePath(net, bids);
    Deal trade = sell(net);
    Attempt attempt = awaitAttempt(net);
    Fault slowSeller = clog(net, "alice", "alice-custodian");

    Deadline deadline = ((Order.Settle) trade.maker().order()).deadline();
    Leg fewerShares = new Leg(SHARES, new Amount(QUANTITY - 1));
    Leg fullPrice = new Leg(CASH, new Amount(PRICE));
    mallory.send(
        net.ledger("mallory-custodian"),
        new Message.Lock(attempt, new Terms(Kind.TRADE, Scope.NETWORK, fewerShares, deadline)));
    mallory.send(
        net.ledger("mallory-bank"),
        new Message.Lock(attempt, new Terms(Kind.TRANSFER, Scope.NETWORK, fullPrice, deadline)));
    net.runFor(500);
    assertThat(sent(net, M, Message.Refunded.class, trade)).hasSize(1);
    assertThat(sent(net, C, Message.Refunded.class, trade)).hasSize(1);
    slowSeller.heal();

    net.finish();
    assertThat(trade.isSettled()).isTrue();
    assertOneAttempt(net, trade, bids);
    assertThat(net.balance("mallory", CASH)).isEqualTo(PRICE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lnd7683_aRefundDelayedPastItsRungStopsNothingElse(boolean bids) {
    choosePath(sim, bids);
    sim.fund("bob-custodian", SHARES, 7);
    Deal trade = sellInOneAttempt(sim);
    Attempt attempt = awaitAttempt(sim);
    String silent = bids ? "alice" : "bob";
    clog(sim, silent, silent + "-bank");
    sim.runUntilSent(M, Message.Locked.class);
    clog(sim, "alice-custodian", "alice");
    runTo(sim, Ladder.DEFAULT.rungMillis(attempt.cutoff(), Ladder.MAX_ROUTE) + 1);

    assertThat(sim.health("alice").overdueLocks()).isEqualTo(1);
    assertThat(lockedAtAlice(SHARES)).isEqualTo(QUANTITY);
    assertThat(sim.health("alice-custodian").locks()).isZero();
    Deal unrelated = sim.transfer("bob-custodian", "alice-custodian", SHARES, 7);
    sim.runUntil("an unrelated transfer settles", unrelated::isSettled);
    assertThat(trade.deliverer().outcome()).isEmpty();
    sim.finish();
    assertThat(trade.deliverer().outcome()).contains(Status.EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lnd7683_nothingIsRefundedPastItsRungWhileAClaimCanSucceed(boolean bids) {
    choosePath(sim, bids);
    Deal trade = sellInOneAttempt(sim);
    // A bid's claim can succeed only once MATCHED has crossed.
    sim.runUntilSent("alice-bank", Message.Locked.class);
    Fault slowClaim = clog(sim, "alice-bank", C);
    sim.runFor(200);
    assertThat(sent(sim, "alice-bank", Message.Claim.class, trade)).hasSize(1);
    assertThat(sent(sim, C, Message.Decided.class, trade)).isEmpty();
    slowClaim.heal();
    faults.cut(sim.ledger(M), sim.ledger(C));
    sim.runFor(3 * ONE_ATTEMPT_MILLIS);

    assertThat(sent(sim, C, Message.Decided.class, trade)).hasSize(1);
    assertThat(sim.health(M).overdueLocks()).isEqualTo(2);
    sim.finish();
    assertThat(trade.isSettled()).isTrue();
  }

  @Test
  void lnd7683_aClaimWhoseMatchedIsCutOffPaysNothingAndTheBuyerLetsTheSharesGo() {
    Deal trade = sellInOneAttempt(sim);
    sim.runUntilSent("alice", Message.Lock.class);
    faults.cut(sim.ledger(M), sim.ledger(C));
    sim.runFor(3 * ONE_ATTEMPT_MILLIS);

    assertThat(sent(sim, M, Message.Matched.class, trade)).hasSize(1);
    assertThat(sent(sim, "bob", Message.Decline.class, trade)).hasSize(1);
    assertThat(List.of(M, C, "alice", "bob")).allMatch(name -> sim.health(name).locks() == 0);
    sim.finish();
    assertThat(trade.deliverer().outcome()).contains(Status.EXPIRED);
    assertThat(trade.receiver().outcome()).contains(Status.EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void panurus1538_replicasWhoseClocksDifferAtTheCutoffGiveOneVerdict(boolean bids) {
    Set<Boolean> verdicts = new HashSet<>();
    for (int lateMillis = -2_500; lateMillis <= 1_500; lateMillis += 500) {
      Simulation net = funded();
      choosePath(net, bids);
      net.faults().shiftClock(net.leader(C), 1_000);
      net.faults().shiftClock(net.followers(C).getFirst(), -1_000);
      Deal trade = sellInOneAttempt(net);
      Attempt attempt = awaitAttempt(net);
      net.runUntilSent("alice", Message.Claim.class);
      Fault held = clog(net, "alice-bank", C);
      runTo(net, attempt.cutoff().epochMillis() + lateMillis);
      held.heal();
      net.runFor(4);
      net.faults().kill(net.leader(C));
      net.runFor(ONE_ATTEMPT_MILLIS);

      net.finish();
      assertThat(trade.deliverer().outcome()).isEqualTo(trade.receiver().outcome());
      verdicts.add(trade.isSettled());
    }
    assertThat(verdicts).containsExactlyInAnyOrder(true, false);
  }

  @Test
  void etcd20418_aPausedLeaderNeverReturnsTheOldBalance() {
    SimulatedMachine deposed = sim.leader("bob");
    Fault pause = faults.pause(deposed);
    Fault partition = faults.isolate(deposed);
    Deal trade = sell(sim);
    sim.runUntil("its successor has settled", trade::isSettled);

    BalanceReading whileAlone = sim.clients().read(sim.ledger("bob"), deposed, null);
    pause.heal();
    sim.runFor(500);
    assertThat(whileAlone.page()).isEmpty();
    partition.heal();
    sim.runUntil("the read is answered", () -> whileAlone.answer().isPresent());
    assertThat(whileAlone.holding(Simulation.mainAccount(sim.ledger("bob")), SHARES).balance())
        .isEqualTo(new Amount(QUANTITY));
    sim.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void corda4104_aLateReplyFromASilentCounterpartySpendsNothing(boolean bids) {
    choosePath(sim, bids);
    Fault silence = clog(sim, "bob", "bob-bank");
    Deal trade = sellInOneAttempt(sim);
    sim.runUntilSent("bob", Message.Lock.class);
    assertThat(sim.health("alice").locks()).isEqualTo(bids ? 0 : 1);
    sim.runUntil("Alice has her outcome", () -> trade.deliverer().outcome().isPresent());
    assertThat(sim.health("alice").locks()).isZero();

    silence.heal();
    sim.finish();
    assertThat(trade.receiver().outcome()).contains(Status.EXPIRED);
    assertThat(sim.balance("alice", SHARES)).isEqualTo(QUANTITY);
    assertThat(sim.balance("bob", CASH)).isEqualTo(PRICE);
  }

  @Test
  void mojaloop2119_aRetryWhileTheFirstRequestIsAliveMakesOneInstruction() {
    sim.fund("alice", SHARES, QUANTITY);
    Deal trade = sim.agreeTrade("alice", "bob", QUANTITY, PRICE, sim.deadlineIn(20_000));
    Fault uncommitted = clog(sim, "alice", "alice");
    sim.clients().instruct(trade.maker(), 1);
    sim.runFor(400);
    assertThat(trade.maker().isAccepted()).isFalse();
    assertThat(
            sim.cluster().replicas(sim.ledger("alice")).stream()
                .mapToInt(r -> r.status().backlog())
                .sum())
        .isGreaterThan(1);

    uncommitted.heal();
    sim.clients().instruct(trade.taker());
    sim.finish();
    assertThat(trade.isSettled()).isTrue();
    assertThat(sent(sim, "alice", Message.Expect.class, trade)).hasSize(1);
    assertThat(sim.balance("alice", SHARES)).isEqualTo(QUANTITY);
  }

  /** As her books stand, since she is cut off from a parent. */
  private long lockedAtAlice(Asset asset) {
    BalanceQuery totals = new BalanceQuery(null, null, asset, 0, null, 1);
    Balances.Page page = (Balances.Page) sim.cluster().books(sim.ledger("alice")).balances(totals);
    return page.totals().stream().mapToLong(holding -> holding.locked().units()).sum();
  }

  private static void assertOneAttempt(Simulation net, Deal trade, boolean bids) {
    assertThat(sent(net, C, Message.Locked.class, trade)).hasSize(1);
    assertThat(sent(net, C, Message.Ready.class, trade)).hasSize(bids ? 0 : 1);
  }

  /** Cuts the power to every replica at the leader's n-th operation, and restarts them. */
  private void crashWholeGroup(String ledger, int operation) {
    SimulatedMachine leader = sim.leader(ledger);
    Fault crash = faults.crashAt(leader, operation, CrashPoint.ANY, sim.group(ledger), true);
    sim.runUntil(ledger + " has crashed", () -> !leader.isUp());
    sim.runFor(200);
    crash.heal();
  }
}
