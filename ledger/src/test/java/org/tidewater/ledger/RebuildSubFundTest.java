package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Scope;

/** Only a sub-fund remembers a payment that it made to a ledger outside its institution. */
class RebuildSubFundTest extends RebuildFixture {
  private static final List<String> LOST = List.of("fund", "alpha", "beta", "C");

  RebuildSubFundTest() {
    super(
        new TestNetwork(
            Limits.DEFAULT,
            "alpha M C",
            "beta M C",
            "gamma M C",
            "fund alpha alpha",
            "sub fund fund"));
  }

  @BeforeEach
  void fundTheSubFund() {
    net.fund("sub", EURO, 50);
    backUp();
  }

  @Test
  void itReachesItsReceiver() {
    pay("sub", "beta");

    rebuildTogether(LOST);

    assertThatItWasPaidAtEveryHop();
  }

  @Test
  void soItDoesIfTheSubFundAnswersLate() {
    pay("sub", "beta");
    rebuildTogether(LOST, "sub");

    hear("fund", "sub");
    net.pass(1_000);

    assertThatItWasPaidAtEveryHop();
  }

  @Test
  void orIfTheSubFundKnowsItOnlyFromAnEarlierRebuild() {
    Handle payment = pay("sub", "beta");
    rebuild("sub");
    claim(payment);
    goOn("sub");

    rebuildTogether(LOST);

    assertThatItWasPaidAtEveryHop();
  }

  @Test
  void theRootHearsNothingOfOneThatStayedInsideTheInstitution() {
    Split cash = Split.of(EURO, new Amount(50), TestNetwork.MAIN);
    Deadline deadline = net.in(60_000);
    Handle receipt =
        net.instruct(
            "alpha",
            new Order.Settle(Side.RECEIVE, null, cash, deadline, Scope.internal(0), 0, null));
    Handle payment =
        net.instruct(
            "sub",
            new Order.Settle(
                Side.DELIVER, null, cash, deadline, Scope.internal(2), 0, receipt.first.ticket()));
    net.run();
    List<Testimony.Item> saidByAlpha = new ArrayList<>();
    LOST.forEach(this::begin);
    lies.put(
        "alpha",
        items -> {
          saidByAlpha.addAll(items);
          return items;
        });

    askAgain(LOST);

    assertThat(saidByAlpha).isEmpty();
    assertThat(net.apply("alpha", new Clearing.Decide(payment.first.hash(), true)))
        .isEqualTo(Result.DONE);
    assertThat(List.of(omnibus("C", "alpha", EURO), omnibus("alpha", "fund", EURO)))
        .containsExactly(50L, 0L);
  }

  private void assertThatItWasPaidAtEveryHop() {
    assertThat(
            List.of(
                omnibus("C", "alpha", EURO),
                omnibus("alpha", "fund", EURO),
                omnibus("fund", "sub", EURO)))
        .containsOnly(0L);
    assertThat(List.of("alpha", "fund"))
        .allMatch(one -> net.ledgers.get(one).rebuild().suspense().size() == 0);
  }
}
