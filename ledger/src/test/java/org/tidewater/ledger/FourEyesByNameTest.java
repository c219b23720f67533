package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tolerance;

/** The buyer needs a second person for a trade above 100 euros. */
class FourEyesByNameTest extends NamedDesks {
  FourEyesByNameTest() {
    ApprovalRule.Ceiling ceiling = new ApprovalRule.Ceiling(EURO, new Amount(100_00));
    net.apply(
        "beta",
        new Approving.SetRule(
            new ApprovalRule(true, false, false, List.of(ceiling)), Revision.FIRST));
  }

  @Test
  void aWiderToleranceTakesNoPurchasePastItsThresholdUnapproved() {
    Handle purchase = purchase().cents(90_00).send();
    Handle sale = sale().cents(120_00).send();
    Bulletin wide = new Bulletin.Tolerances(List.of(new Tolerance(EURO, 50_00, 50_00, 0)));
    net.apply("M", new Command.Publish(wide, Revision.ANY));
    talkLater();
    assertThat(purchase.status()).isEqualTo(Status.HELD);
    assertThat(isMatched(purchase)).isTrue();

    approve();
    talkLater();

    assertAll(Status.SETTLED, sale, purchase);
  }

  @Test
  void oneThatWasApprovedForItsToleranceIsNotAskedAboutAgain() {
    Handle purchase = purchase().cents(99_50).send();
    approve();
    Handle sale = sale().cents(100_50).send();
    talkLater();

    assertAll(Status.SETTLED, sale, purchase);
  }

  @Test
  void anApprovalLeavesTheReferenceFreeForALaterDay() {
    Handle purchase = purchase().cents(200_00).send();
    sale().cents(200_00).send();
    approve();
    talk();
    assertAll(Status.SETTLED, purchase);
    for (int day = 0; day < 3; day++) {
      for (int i = 0; i < 3_000; i++) {
        net.instruct(
            "beta",
            new Order.Settle(
                    Side.RECEIVE,
                    null,
                    TestNetwork.split(EURO, 1),
                    net.in(60_000),
                    Scope.NETWORK,
                    0,
                    null)
                .deferred(0, true));
      }
      net.idle("beta", Limits.DEFAULT.keepMillis());
    }
    assertThat(purchase.now()).isNull();

    Order next = purchase().with(draft -> draft.until = net.in(60_000)).order();
    assertThat(
            net.apply(
                "beta",
                new Command.Instruct(CLIENT, purchase.first.reference(), next, net.drawSecret())))
        .isInstanceOf(Result.Accepted.class);
  }

  private void approve() {
    String id =
        net.ledgers.get("beta").proposals().waiting("", net.nowMillis).findAny().orElseThrow().id();
    assertThat(net.apply("beta", new Approving.Decide(id, true))).isEqualTo(Result.DONE);
  }
}
