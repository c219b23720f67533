package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;

/** One test for each way that a rule stops a cheat. "alpha" sells to "beta"; "gamma" meddles. */
class CheatTest {
  private final TestNetwork net = TestNetwork.standard();
  private Handle seller;
  private Handle buyer;

  @BeforeEach
  void fund() {
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 5_000);
    net.fund("gamma", EURO, 5_000);
    net.fund("gamma", SHARE, 100);
    net.fund("fund1", SHARE, 100);
    net.hops.clear();
  }

  /** Runs a trade until a message of this type is about to be delivered, and returns it. */
  private <M extends Message> M tradeUntil(Class<M> type) {
    List<M> seen = new ArrayList<>();
    net.hold(hop ->
        type.isInstance(hop.message())
            && !hop.from().equals("gamma")
            && seen.add(type.cast(hop.message())));
    seller = net.sell("alpha", 40, 1_000);
    buyer = net.buy("beta", seller);
    net.run();
    return seen.getFirst();
  }

  private void assertTradeSettles() {
    net.release();
    net.pass(100);
    assertThat(List.of(seller.status(), buyer.status())).containsOnly(Status.SETTLED);
    assertThat(List.of(net.balance("alpha", EURO), net.balance("beta", SHARE)))
        .containsExactly(1_000L, 40L);
  }

  @Test
  void onlyTheHolderMayDeclineClaimOrWithdraw() {
    Message.Claim claim = tradeUntil(Message.Claim.class);
    net.forge("gamma", "bank1", new Message.Decline(Tree.CASH, claim.attempt()));
    net.forge("gamma", "bank1", claim);
    net.forge("gamma", "bank1", new Message.Withdraw(Tree.CASH, claim.attempt().hash()));
    net.run();
    assertThat(net.hops.getLast().to()).isEqualTo("bank1");
    assertThat(net.locked("beta", EURO)).isEqualTo(1_000);
    assertTradeSettles();
  }

  @Test
  void aLeakedSecretCannotClaimATradesSecuritiesLeg() {
    Message.Claim claim = tradeUntil(Message.Claim.class);
    net.hold(hop -> hop.from().equals("alpha"));
    net.forge("beta", "cust2", new Message.Claim(Tree.SECURITIES, claim.attempt(), claim.secret()));
    net.run();
    assertThat(net.hops.getLast()).hasToString("cust2>M Claim");
    assertThat(net.balance("alpha", SHARE)).isEqualTo(100);
    assertTradeSettles();
  }

  @Test
  void aWrongSecretGoesNoFurther() {
    Message.Lock lock = tradeUntil(Message.Lock.class);
    // A claim names its lock by the secret's hash, so this one is for a lock that does not exist.
    net.forge("gamma", "bank1", new Message.Claim(Tree.CASH, lock.attempt(), net.drawSecret()));
    net.run();
    assertThat(net.hops.getLast()).hasToString("gamma>bank1 Claim");
    assertTradeSettles();
  }

  @Test
  void aMessageThatCannotBeReadRaisesAnAlarmAndStopsNothing() {
    byte[] noSuchTree = {11, 2, 0, 0, 0, 0, 0, 0, 0, 0};
    long next = net.ledgers.get("bank1").links().get(new LedgerName("gamma")).received() + 1;
    net.forge("gamma", "bank1", new Message.Withdraw(Tree.CASH, net.drawSecret().hash()));
    net.apply(
        "bank1",
        new Command.Deliver(
            new LedgerName("gamma"), next, MessageRun.wrap(Arrays.copyOf(noSuchTree, 34), 1), 0));
    assertThat(net.health("bank1").alarms()).containsOnlyKeys(Alarm.NEIGHBOUR_MISBEHAVED);
    tradeUntil(Message.Lock.class);
    assertTradeSettles();
  }

  @Test
  void aLockOnOtherTermsIsRefundedAtOnce() {
    Message.Lock real = tradeUntil(Message.Lock.class);
    Terms terms = real.terms();
    net.hold(hop -> hop.from().equals("alpha"));
    for (Terms other :
        List.of(
            new Terms(Kind.TRANSFER, terms.scope(), terms.leg(), terms.deadline()),
            new Terms(terms.kind(), terms.scope(), new Leg(SHARE, new Amount(1)), terms.deadline()),
            new Terms(terms.kind(), terms.scope(), terms.leg(), net.in(90_000)))) {
      net.forge("gamma", "cust1", new Message.Lock(real.attempt(), other));
      net.run();
      assertThat(net.hops.getLast()).hasToString("cust1>gamma Refunded");
    }
    assertTradeSettles();
  }

  @Test
  void aSecondExpectUnderALiveHashIsTurnedAway() {
    Message.Ready ready = tradeUntil(Message.Ready.class);
    Terms terms =
        new Terms(
            Kind.TRADE,
            Scope.NETWORK,
            new Leg(EURO, new Amount(1_000)),
            seller.ticket().deadline());
    net.forge("gamma", "bank1", new Message.Expect(ready.attempt().hash(), terms));
    net.run();
    assertThat(net.hops.getLast()).hasToString("bank1>gamma Gone");
    assertTradeSettles();
  }

  @Test
  void anInternalTransferCannotTakeOverALiveIncomingLock() {
    Message.Claim claim = tradeUntil(Message.Claim.class);
    net.hold(hop -> hop.to().equals("bank1"));
    Terms terms =
        new Terms(
            Kind.TRANSFER,
            Scope.internal(0),
            new Leg(EURO, new Amount(1)),
            seller.ticket().deadline());
    net.forge("fund2", "alpha", new Message.Expect(claim.attempt().hash(), terms));
    net.run();
    assertThat(net.hops.getLast()).hasToString("alpha>fund2 Gone");
    assertTradeSettles();
  }

  @Test
  void anInternalLockIsRefusedOutsideAnInstitution() {
    Terms terms =
        new Terms(Kind.TRANSFER, Scope.internal(0), new Leg(SHARE, new Amount(1)), net.in(60_000));
    net.forge(
        "gamma",
        "cust1",
        new Message.Lock(
            new Attempt(net.drawSecret().hash(), new Cutoff(net.nowMillis + 5_000)), terms));
    net.run();
    assertThat(net.hops)
        .map(Object::toString)
        .containsExactly("gamma>cust1 Lock", "cust1>gamma Refunded");
  }

  @Test
  void aBuyerThatDeclinesAndStillPaysOnlyMakesAGift() {
    Message.Claim claim = tradeUntil(Message.Claim.class);
    net.hold(hop -> hop.from().equals("alpha") || hop.to().equals("alpha"));
    net.forge("beta", "cust2", new Message.Decline(Tree.SECURITIES, claim.attempt()));
    net.run();
    net.release();
    assertThat(seller.status()).isEqualTo(Status.IRREGULAR);
    assertThat(List.of(net.balance("alpha", SHARE), net.balance("alpha", EURO)))
        .containsExactly(100L, 1_000L);
    assertThat(net.health("alpha").alarms()).containsOnlyKeys(Alarm.LEGS_DIFFER);
  }

  @Test
  void aWrongOmnibusFigureFreezesTheChildUntilAnOperatorClearsIt() {
    Message.Claim claim = tradeUntil(Message.Claim.class);
    net.forge(
        "cust2",
        "beta",
        new Message.Settled(
            Tree.SECURITIES, claim.attempt(), Direction.IN, claim.secret(), new Amount(39)));
    net.run();
    BalanceQuery all = new BalanceQuery(null, null, null, 0, null, 1);
    assertThat(net.ledgers.get("beta").balances(all))
        .isEqualTo(new Balances.Refused(Refusal.FROZEN));
    assertThat(net.submit("beta", TestNetwork.answer(seller.ticket(), Scope.NETWORK, 0)))
        .isEqualTo(new Result.Refused(Refusal.FROZEN, Field.NONE));

    net.release();
    assertThat(buyer.status()).as("outcomes still flow").isEqualTo(Status.SETTLED);
    net.apply("beta", new Command.ClearAlarms(Revision.ANY));
    assertThat(net.ledgers.get("beta").balances(all)).isInstanceOf(Balances.Page.class);
  }
}
