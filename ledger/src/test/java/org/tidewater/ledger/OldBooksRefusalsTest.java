package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.LedgerName;

/** A custodian has restarted, and its parent has yet to show whether its books are old. */
class OldBooksRefusalsTest extends RebuildFixture {
  private static final LedgerName DEPOSITORY = new LedgerName("M");

  @Test
  void aLockThatTheLostBooksHaveSettledIsNotRefunded() {
    net.hold(hop -> hop.from().equals("cust1") && hop.to().equals("alpha"));
    Handle sale = net.sell("alpha", 40, 400);
    net.run();
    net.buy("beta", sale);
    net.run();

    net.goBack("cust1", backups.get("cust1"));
    net.apply("cust1", new Command.Unheard(DEPOSITORY));
    net.hold(hop -> hop.from().equals("M") || hop.to().equals("M"));
    net.run();
    net.restoreTwin("cust1");
    assertThat(net.locked("alpha", SHARE)).isEqualTo(40);

    backups.put("cust1", net.ledgers.get("cust1").snapshot());
    rebuild("cust1");
    net.pass(1_000);

    assertThat(sale.status()).isEqualTo(Status.SETTLED);
    assertThat(net.health("alpha").alarms()).isEmpty();
  }

  @Test
  void norIfTheParentIsLostToo() {
    assertSettlesThoughTheParentIsRebuiltFirst(0);
  }

  @Test
  void norIfTheChildIsAwayUntilThatParentIsRebuilt() {
    assertSettlesThoughTheParentIsRebuiltFirst(20_000);
  }

  private void assertSettlesThoughTheParentIsRebuiltFirst(int childIsAwayMillis) {
    net.hold(hop -> hop.from().equals("cust1") && hop.to().equals("alpha"));
    Handle sale = net.sell("alpha", 40, 400);
    net.run();
    net.buy("beta", sale);
    net.run();
    net.goBack("cust1", backups.get("cust1"));
    net.apply("cust1", new Command.Unheard(DEPOSITORY));
    net.hold(hop ->
        hop.from().equals("M")
            || hop.to().equals("M")
            || (childIsAwayMillis > 0 && hop.from().equals("alpha")));
    net.run();

    rebuildAsFarAsPossible(List.of("M"));
    net.pass(childIsAwayMillis);
    net.hold(_ -> false);
    net.pass(1_000);
    if (net.ledgers.get("cust1").recovery().mayBeRebuilt()) {
      backups.put("cust1", net.ledgers.get("cust1").snapshot());
      begin("cust1");
      askAgain(List.of("cust1", "M"));
    }
    net.pass(200_000);

    assertThat(sale.status()).isEqualTo(Status.SETTLED);
    assertThat(net.health("alpha").alarms()).isEmpty();
  }

  @Test
  void rightBooksAnswerALostParentOnceTheirOperatorHasVouchedAndLoseNothing() {
    net.apply("cust1", new Command.Unheard(DEPOSITORY));
    rebuildAsFarAsPossible(List.of("M"));
    assertThat(net.ledgers.get("M").rebuild().absent()).containsExactly(new LedgerName("cust1"));

    net.apply("cust1", new Command.Compared(DEPOSITORY, 0, 0));
    askAgain(List.of("M"));

    assertThat(net.ledgers.get("M").recovery().isServing()).isTrue();
    assertThat(net.ledgers.get("cust1").loss().epoch()).isZero();
  }

  @Test
  void booksThatTurnOutRightRefuseThen() {
    net.apply("cust1", new Command.Unheard(DEPOSITORY));
    Handle receipt = net.expect("beta", SHARE, 10);
    net.run();
    net.buy("alpha", receipt);
    net.run();
    net.restoreTwin("cust1");
    assertThat(net.locked("alpha", SHARE)).isEqualTo(10);

    net.apply("cust1", new Command.Compared(DEPOSITORY, 0, 0));
    net.pass(1_000);

    assertThat(receipt.status()).isEqualTo(Status.SETTLED);
    net.assertAtRest();
  }

  @Test
  void aLockThatIsTooYoungForLostBooksToHaveSeenIsRefusedAtOnce() {
    net.apply("cust1", new Command.Unheard(DEPOSITORY));
    net.pass(20_000);
    Handle receipt = net.expect("beta", SHARE, 10);
    net.run();

    net.buy("alpha", receipt);
    net.run();

    assertThat(net.locked("alpha", SHARE)).isZero();
  }
}
