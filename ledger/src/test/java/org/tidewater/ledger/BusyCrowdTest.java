package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Deadline;

/** A date opens at alpha, whose bank keeps it waiting for longer than a crowd's aim. */
class BusyCrowdTest {
  private final TestNetwork net = TestNetwork.standard();
  private final long dateMillis = net.nowMillis + 1_000;

  @BeforeEach
  void fund() {
    net.bids = true;
    net.fund("alpha", EURO, 10_000);
    net.fund("beta", SHARE, 10_000);
  }

  @Test
  void aWidenedLedgerStartsThemAllBeforeItsOwnExpiry() {
    net.apply("alpha", new Command.Widen(15_000, 0));
    Deadline deadline = net.in(40_000);
    List<Handle> purchases = many(500, () -> purchase(deadline, false));

    passBusily(10_000);

    assertThat(unsettled(purchases)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 10_000})
  void retriesOfPaymentsWhoseReceiversAreAwayLeaveTurnsForTheRest(int laterMillis) {
    many(500, () -> payment(net.in(30_000), true));
    List<Handle> payments = many(100, () -> payment(net.in(30_000 + laterMillis), false));

    passBusily(24_000 + laterMillis);

    assertThat(unsettled(payments)).isZero();
  }

  @Test
  void purchasesWhoseSellersAreAwayKeepTheirPlacesButLetNoOtherExpire() {
    Deadline deadline = net.in(30_000);
    many(500, () -> purchase(deadline, true));
    List<Handle> purchases = many(100, () -> purchase(deadline, false));

    passBusily(24_000);

    assertThat(unsettled(purchases)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {180_000, 3_600_000})
  void theOnlyOneThatWaitsStartsLongBeforeADistantDeadline(long termMillis) {
    Handle last = purchaseBehindAbsentees(net.in(termMillis));

    passBusily(25_000);

    assertThat(last.status()).isEqualTo(SETTLED);
  }

  /** Every round trip here takes as long as the quickest, so nothing queues. */
  @Test
  void aParentThatIsOnlyFarAwayHoldsNobodyBack() {
    Handle last = purchaseBehindAbsentees(net.in(180_000));

    passBusily(6_000);

    assertThat(last.status()).isEqualTo(SETTLED);
  }

  /** They fill the first window. With no bids they never retry, so only the last one waits. */
  private Handle purchaseBehindAbsentees(Deadline deadline) {
    net.bids = false;
    many(8, () -> purchase(deadline, true));
    return purchase(deadline, false, dateMillis + 1);
  }

  private Handle payment(Deadline deadline, boolean isAway) {
    Handle receiver =
        net.instruct("beta", Orders.receipt(split(EURO, 1), deadline).deferred(0, isAway));
    return net.instruct(
        "alpha", Orders.payment(split(EURO, 1), receiver, 0).deferred(dateMillis, false));
  }

  private Handle purchase(Deadline deadline, boolean isAway) {
    return purchase(deadline, isAway, dateMillis);
  }

  private Handle purchase(Deadline deadline, boolean isAway, long dueMillis) {
    Handle seller =
        net.instruct("beta", Orders.sale(split(SHARE, 1), deadline, 0).deferred(0, isAway));
    return net.instruct(
        "alpha", Orders.purchase(split(EURO, 1), seller, 0).deferred(dueMillis, false));
  }

  /** Each PONG takes 400 ms, and so does all that is behind it. */
  private void passBusily(long millis) {
    for (long untilMillis = net.nowMillis + millis; net.nowMillis < untilMillis; ) {
      net.hold(hop -> hop.from().equals("bank1") && hop.message() instanceof Message.Pong);
      // Other work, without which no PING would follow.
      many(64, () -> net.expect("alpha", EURO, 1));
      net.pass(400);
      net.hold(_ -> false);
      net.step("bank1", "alpha");
      net.restoreTwin("alpha");
    }
    net.release();
  }

  private static List<Handle> many(int count, Supplier<Handle> one) {
    return Stream.generate(one).limit(count).toList();
  }

  private static long unsettled(List<Handle> parties) {
    return parties.stream().filter(party -> party.status() != SETTLED).count();
  }
}
