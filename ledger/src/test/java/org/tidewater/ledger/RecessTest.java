package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

/** A ledger has restarted with an attempt open, and a parent has yet to show whether it is old. */
class RecessTest extends RebuildFixture {
  private static final int PAST_THE_CUTOFF_MILLIS = 20_000;
  private static final Scope INSIDE = Scope.internal(1);

  enum Deal {
    FREE_DELIVERY("M", "C"),
    PAYMENT("C", "M"),
    TRADE("C", "M"),
    INTERNAL_DELIVERY("alpha", "bank1"),
    INTERNAL_TRADE("alpha", "cust1");

    final String decider;
    final String parent;

    Deal(String decider, String parent) {
      this.decider = decider;
      this.parent = parent;
    }
  }

  @ParameterizedTest
  @EnumSource
  void itRefundsNothingUntilThatParentAnswers(Deal deal) {
    List<Handle> sides = lockAndHoldTheClaim(deal);
    restart(deal);

    net.pass(PAST_THE_CUTOFF_MILLIS);
    assertThat(outcomesFrom(deal.decider)).isEmpty();
    assertThat(sides).allMatch(side -> side.status() == Status.LOCKED);

    hearParent(deal);
    assertThat(outcomesFrom(deal.decider)).hasAtLeastOneElementOfType(Message.Refunded.class);
    net.assertEverythingEnds();
  }

  @ParameterizedTest
  @EnumSource
  void itKeepsAClaimAndSettlesOnlyThen(Deal deal) {
    List<Handle> sides = lockAndHoldTheClaim(deal);
    restart(deal);

    net.release();
    net.pass(100);
    net.restoreTwin(deal.decider);
    assertThat(outcomesFrom(deal.decider)).isEmpty();

    hearParent(deal);
    assertThat(sides).allMatch(side -> side.status() == Status.SETTLED);
    net.assertAtRest();
  }

  @ParameterizedTest
  @EnumSource
  void aClaimThatItKeptPastTheCutOffIsRefundedToBoth(Deal deal) {
    List<Handle> sides = lockAndHoldTheClaim(deal);
    restart(deal);
    net.release();
    net.pass(61_000);

    hearParent(deal);

    assertThat(sides).allMatch(side -> side.status() == Status.EXPIRED);
    net.assertAtRest();
  }

  @Test
  void theCashRootKeepsTheMatchThatAClaimWasWaitingFor() {
    net.hold(hop -> hop.message() instanceof Message.Matched);
    Handle purchase = trade("beta", 10, 100);
    restart(Deal.TRADE);

    net.release();
    net.restoreTwin("C");
    assertThat(outcomesFrom("C")).isEmpty();

    hearParent(Deal.TRADE);
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void theDepositoryStillPassesOnTheCashRootsOutcomes() {
    net.hold(hop -> hop.message() instanceof Message.Decided);
    Handle settled = trade("beta", 10, 100);
    net.hold(
        hop -> hop.message() instanceof Message.Decided || hop.message() instanceof Message.Claim);
    var _ = trade("gamma", 20, 100);
    assertThat(net.locked("alpha", SHARE)).isEqualTo(30);
    net.apply("M", new Command.Unheard(new LedgerName("C")));

    net.hold(hop -> hop.message() instanceof Message.Claim);
    net.pass(PAST_THE_CUTOFF_MILLIS);

    assertThat(settled.status()).isEqualTo(Status.SETTLED);
    assertThat(outcomesFrom("M")).hasAtLeastOneElementOfType(Message.Refunded.class);
    assertThat(net.balance("alpha", SHARE)).isEqualTo(90);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cust1", "bank1"})
  void anInstitutionRefusesNoLockThatItsLostBooksMayHaveSettled(String parent) {
    net.fund("fund1", SHARE, 10);
    Handle receipt = expectInside();
    restart("alpha", parent);

    net.instruct("fund1", TestNetwork.answer(receipt.ticket(), INSIDE, 0));
    net.run();

    assertThat(net.locked("fund1", SHARE)).isEqualTo(10);
    assertThat(outcomesFrom("alpha")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void itTellsNoChildThatItIsUpToDate(Tree tree) {
    var fund = new LedgerName("fund1");
    assertThat(net.ledgers.get("alpha").rebuild().mayLackSettlement(tree, fund)).isFalse();

    restart("alpha", "bank1");

    assertThat(net.ledgers.get("alpha").rebuild().mayLackSettlement(tree, fund)).isTrue();
  }

  @Test
  void oldBooksThatAreRebuiltFinishWhatTheLostOnesHadSettled() {
    List<Handle> sides = lockAndHoldTheClaim(Deal.INTERNAL_DELIVERY);
    List<byte[]> old = net.ledgers.get("alpha").snapshot();
    net.hold(hop -> hop.to().equals("fund1"));
    net.run();
    assertThat(sides).extracting(Handle::status).containsExactly(Status.SETTLED, Status.LOCKED);

    net.goBack("alpha", old);
    restart(Deal.INTERNAL_DELIVERY);
    net.hold(hop -> hop.from().equals("fund2") || hop.to().equals("fund2"));
    net.pass(61_000);
    backups.put("alpha", net.ledgers.get("alpha").snapshot());
    rebuild("alpha");
    net.pass(1_000);

    assertThat(sides).allMatch(side -> side.status() == Status.SETTLED);
  }

  /** Returns the side that claims, and the other. */
  private List<Handle> lockAndHoldTheClaim(Deal deal) {
    net.fund("fund1", SHARE, 10);
    net.fund("fund2", EURO, 100);
    net.hold(hop -> hop.to().equals(deal.decider) && hop.message() instanceof Message.Claim);
    Handle first =
        switch (deal) {
          case FREE_DELIVERY -> net.expect("beta", SHARE, 10);
          case PAYMENT -> net.expect("alpha", EURO, 100);
          case TRADE -> net.sell("alpha", 10, 100);
          case INTERNAL_DELIVERY -> expectInside();
          case INTERNAL_TRADE -> net.sell("fund1", 10, 100, INSIDE);
        };
    net.run();
    Handle second =
        switch (deal) {
          case FREE_DELIVERY -> net.buy("alpha", first);
          case PAYMENT, TRADE -> net.buy("beta", first);
          case INTERNAL_DELIVERY ->
              net.instruct("fund1", TestNetwork.answer(first.ticket(), INSIDE, 0));
          case INTERNAL_TRADE ->
              net.instruct("fund2", TestNetwork.answer(first.ticket(), INSIDE, 0));
        };
    net.run();
    return List.of(first, second);
  }

  private Handle expectInside() {
    var shares = TestNetwork.split(SHARE, 10);
    Handle receipt =
        net.instruct(
            "fund2", new Order.Settle(Side.RECEIVE, shares, null, net.in(60_000), INSIDE, 0, null));
    net.run();
    return receipt;
  }

  private void restart(Deal deal) {
    restart(deal.decider, deal.parent);
  }

  private void restart(String ledger, String parent) {
    net.hops.clear();
    net.apply(ledger, new Command.Unheard(new LedgerName(parent)));
  }

  private void hearParent(Deal deal) {
    net.apply(deal.decider, new Command.Compared(new LedgerName(deal.parent), 0, 0));
    net.pass(100);
  }

  private Stream<Message> outcomesFrom(String ledger) {
    return net.hops.stream()
        .filter(hop -> hop.from().equals(ledger))
        .map(TestNetwork.Hop::message)
        .filter(message ->
            message instanceof Message.Settled
                || message instanceof Message.Refunded
                || message instanceof Message.Gone
                || message instanceof Message.Decided);
  }
}
