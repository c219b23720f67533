package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Scope;

/** What a ledger does once its leader has widened the descent. */
class HeadroomTest {
  private static final Command WIDEN = new Command.Widen(5_000, 0);

  private final TestNetwork net = TestNetwork.standard();

  @BeforeEach
  void fund() {
    for (String party : List.of("alpha", "beta", "fund1")) {
      net.fund(party, SHARE, 10);
      net.fund(party, EURO, 10);
    }
  }

  @AfterEach
  void everythingEnds() {
    net.assertEverythingEnds();
  }

  @Test
  void aDeadlineNeedsTimeForAWholeAttemptAndTheWiderDescent() {
    net.apply("alpha", WIDEN);
    net.restoreTwin("alpha");

    assertThat(net.submit("alpha", sale(20_750, Scope.NETWORK)))
        .isEqualTo(new Result.Refused(Refusal.DEADLINE_TOO_NEAR, Field.DEADLINE));
    Handle buyer = net.buy("beta", net.instruct("alpha", sale(20_751, Scope.NETWORK)));
    net.run();
    assertThat(buyer.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aSaleThatWaitsExpiresWhenItWasToldThatItWould() {
    net.apply("alpha", WIDEN);
    Handle seller = net.instruct("alpha", sale(30_750, Scope.NETWORK));

    assertThat(seller.first.timeline().expiryMillis()).isEqualTo(net.nowMillis + 10_000);
    net.pass(9_900);
    assertThat(seller.status()).isEqualTo(Status.PENDING);
    net.pass(200);
    assertThat(seller.status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void aSaleThatWasTakenEarlierLocksNothingThatWouldEndLate() {
    Handle seller = net.instruct("alpha", sale(18_000, Scope.NETWORK));
    net.run();
    net.apply("alpha", WIDEN);
    net.hops.clear();

    net.buy("beta", seller);
    net.run();

    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Lock);
    assertThat(seller.status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void oneThatWasOpenBeforeExpiresSoonerToo() {
    Handle seller = net.instruct("alpha", sale(30_750, Scope.NETWORK));
    net.run();
    net.apply("alpha", WIDEN);
    net.restoreTwin("alpha");

    net.pass(9_900);
    assertThat(seller.status()).isEqualTo(Status.PENDING);
    net.pass(200);
    assertThat(seller.status()).isEqualTo(Status.EXPIRED);
  }

  @ParameterizedTest
  @CsvSource({"3000, SETTLED", "4500, PENDING"})
  void aFastRootsCutOffIsTakenUntilTheExpiry(long leadMillis, Status status) {
    net.apply("alpha", new Command.Widen(6_000, 3_000));
    Handle seller = net.instruct("alpha", sale(31_750, Scope.NETWORK));
    net.apply("alpha", new Control.Hold(CLIENT, seller.first.reference(), true, new Revision(0)));
    net.buy("beta", seller);
    net.pass(9_000);
    net.nowMillis += leadMillis;
    net.apply("C", new Command.Tick());
    net.nowMillis -= leadMillis;

    net.apply("alpha", new Control.Hold(CLIENT, seller.first.reference(), false, new Revision(1)));
    net.run();

    assertThat(seller.status()).isEqualTo(status);
  }

  @Test
  void noPauseOutlastsTheWidenedExpiry() {
    net.apply("fund2", WIDEN);
    Handle seller = net.instruct("fund2", sale(22_000, Scope.NETWORK));
    net.buy("beta", seller);
    net.pass(1_000);

    net.fund("fund2", SHARE, 1);
    net.pass(200);

    assertThat(seller.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void anInternalTradeNeedsNoMoreTime() {
    net.apply("alpha", WIDEN);
    Handle seller = net.instruct("alpha", sale(10_000, Scope.internal(0)));
    net.instruct("fund1", TestNetwork.answer(seller.ticket(), Scope.internal(1), 0));
    net.run();

    assertThat(seller.status()).isEqualTo(Status.SETTLED);
  }

  private Order sale(long termMillis, Scope scope) {
    return new Order.Settle(
        Side.DELIVER, split(SHARE, 1), split(EURO, 1), net.in(termMillis), scope, 0, null);
  }
}
