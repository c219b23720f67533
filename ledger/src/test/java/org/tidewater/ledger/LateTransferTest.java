package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;

/** The depository decides a transfer of shares by its own clock, and a trade never. */
class LateTransferTest {
  private final TestNetwork net = TestNetwork.standard();

  @BeforeEach
  void fund() {
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 5_000);
  }

  @AfterEach
  void everythingEnds() {
    net.assertEverythingEnds();
  }

  @Test
  void aTransferEndsByItsDeadlineWhileTheRootsAreApart() {
    Handle receiver = net.expect("beta", SHARE, 30);
    net.run();
    net.hold(hop -> hop.message() instanceof Message.Claim);
    Handle payer = net.buy("alpha", receiver);
    net.run();
    assertThat(receiver.status()).isEqualTo(Status.LOCKED);

    net.hold(hop -> hop.message() instanceof Message.Claim || hop.from().equals("C"));
    net.pass(60_000);

    assertThat(payer.status()).isEqualTo(Status.EXPIRED);
    assertThat(receiver.status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void aClaimThatWaitedOutAPauseOfTheDepositoryComesTooLate() {
    Handle receiver = net.expect("beta", SHARE, 30);
    net.run();
    net.hold(hop -> hop.message() instanceof Message.Claim && hop.to().equals("M"));
    Handle payer = net.buy("alpha", receiver);
    net.run();

    net.nowMillis += 65_000;
    net.hold(hop -> hop.from().equals("C"));
    net.pass(1);

    assertThat(payer.status()).isEqualTo(Status.EXPIRED);
    assertThat(net.balance("beta", SHARE)).isZero();
  }

  @Test
  void aTradeThatTheCashRootSettledKeepsItsSharesLockedPastTheDeadline() {
    net.hold(hop -> hop.message() instanceof Message.Decided);
    Handle seller = net.sell("alpha", 40, 1_000);
    net.buy("beta", seller);
    net.pass(120_000);
    assertThat(net.locked("alpha", SHARE)).isEqualTo(40);

    net.release();

    assertThat(net.balance("beta", SHARE)).isEqualTo(40);
  }
}
