package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** The depository delivers to beta, and every ledger that knew of that is lost. */
class RebuildLostTransferTest extends RebuildFixture {
  @Test
  void itSettlesWhenItIsSentAgain() {
    assertThat(statusAfterTheLoss(() -> {})).isEqualTo(Status.SETTLED);
  }

  @Test
  void evenIfItHadFundedASale() {
    Runnable sell =
        () -> {
          Handle sale = net.sell("beta", 20, 200);
          net.run();
          net.buy("gamma", sale);
          net.run();
        };

    assertThat(statusAfterTheLoss(sell)).isEqualTo(Status.SETTLED);
  }

  private Status statusAfterTheLoss(Runnable meanwhile) {
    net.instruct("M", new Order.Issue(MAIN, new Leg(SHARE, new Amount(50))));
    backUp();
    Reference reference = new Reference("lot");
    Order.Settle order =
        new Order.Settle(
            Side.RECEIVE,
            TestNetwork.split(SHARE, 50),
            null,
            net.in(300_000),
            Scope.NETWORK,
            0,
            null);
    var receive = new Command.Instruct(CLIENT, reference, order, net.drawSecret());
    Handle receipt = net.new Handle("beta", net.apply("beta", receive));
    net.run();
    var deliver =
        new Command.Instruct(
            CLIENT, reference, TestNetwork.answer(receipt.ticket(), Scope.NETWORK, 0), null);
    net.apply("M", deliver);
    net.run();
    meanwhile.run();

    rebuildTogether(List.of("M", "cust2", "beta"));
    net.apply("beta", receive);
    net.apply("M", deliver);
    List.of("beta", "M").forEach(one -> net.apply(one, new Control.Hold(CLIENT, reference, false)));
    List.of("M", "cust2", "beta").forEach(this::goOn);
    net.pass(30_000);
    return receipt.status();
  }
}
