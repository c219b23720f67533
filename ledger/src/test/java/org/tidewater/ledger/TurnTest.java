package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;
import static org.tidewater.ledger.command.Status.SHORT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Status;

/** Alpha gets 100 now and then, and a new payment of 100 waits for each. A larger one waits too. */
class TurnTest {
  private final TestNetwork net = TestNetwork.standard();

  @ParameterizedTest
  @CsvSource({"101, 1000", "120, 1000", "199, 400", "120, 30000", "450, 30000"})
  void aTurnOutlastsTheGapBetweenCredits(long cents, long gapMillis) {
    Handle large = pay(cents, 86_400_000);
    for (int round = 0; round < 60 && large.status() == SHORT; round++) {
      pay(100, 600_000);
      net.pass(gapMillis);
      net.restoreTwin("alpha");
      net.fund("alpha", EURO, 100);
    }

    assertThat(large.status()).isNotEqualTo(SHORT);
  }

  @Test
  void butItLetsNoCoveredPaymentExpireWhileItWaits() {
    pay(120, 86_400_000);
    List<Handle> smalls = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      net.pass(60_000);
      net.fund("alpha", EURO, 100);
      smalls.add(pay(100, 30_000));
    }
    net.pass(30_000);

    assertThat(smalls).extracting(Handle::status).containsOnly(SETTLED);
  }

  @Test
  void aTurnThatIsClosingItsGapLetsNoCoveredPaymentExpire() {
    pay(120, 86_400_000);
    for (int round = 0; round < 20; round++) {
      net.fund("alpha", EURO, 100);
      Handle small = pay(100, 15_000);
      net.pass(20_000);
      assertThat(small.status() == Status.EXPIRED && net.balance("alpha", EURO) >= 100).isFalse();
    }
  }

  private Handle pay(long cents, long termMillis) {
    Handle receiver = net.instruct("beta", Orders.receipt(split(EURO, cents), net.in(termMillis)));
    net.run();
    Handle payment = net.instruct("alpha", Orders.payment(split(EURO, cents), receiver, 0));
    net.run();
    return payment;
  }
}
