package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ReplyKey;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;

/** A ticket's taker cannot make its issuer wait for a day that the issuer does not know of. */
class TakersDateTest {
  private static final Result UNTOLD =
      new Result.Refused(Refusal.DATE_UNTOLD, Field.SETTLEMENT_DATE);

  private final TestNetwork net = TestNetwork.standard();
  private final SettlementDate tomorrow =
      SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS + 1);
  private final SettlementDate later = SettlementDate.ofDay(tomorrow.epochDay() + 1);

  TakersDateTest() {
    net.tickAt(tomorrow.encodedMillis() - 120_000);
    net.fund("alpha", SHARE, 10);
    net.fund("beta", EURO, 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterDayIsRefusedEvenIfTheTicketHasAKeyOfTheLastRelease(boolean hasKey) {
    Order.Settle sale =
        Orders.sale(split(SHARE, 1), later.nominalDeadline(), 0)
            .named(PartyNames.NONE.reachedBy(hasKey ? new ReplyKey(1, 2) : null));
    Order.Settle purchase =
        TestNetwork.answer(sale.ticketFor(net.drawSecret().hash()), Scope.NETWORK, 0);

    assertThat(net.submit("beta", purchase.deferred(later, false))).isEqualTo(UNTOLD);
    assertThat(net.submit("beta", purchase.deferred(tomorrow, false)))
        .as("two minutes away")
        .isInstanceOf(Result.Accepted.class);
  }

  @Test
  void soItIsWithinOneLedger() {
    Scope inside = Scope.internal(0);
    Handle sale =
        net.instruct(
            "alpha",
            new Order.Settle(
                Side.DELIVER,
                split(SHARE, 1),
                split(EURO, 1),
                later.nominalDeadline(),
                inside,
                0,
                null));

    assertThat(
            net.submit(
                "alpha", TestNetwork.answer(sale.ticket(), inside, 0).deferred(later, false)))
        .isEqualTo(UNTOLD);
  }

  @Test
  void aNearDateBindsAndNeedsNoMail() {
    Handle sale = net.instruct("alpha", Orders.sale(split(SHARE, 10), later.nominalDeadline(), 0));
    net.instruct(
        "beta", TestNetwork.answer(sale.ticket(), Scope.NETWORK, 0).deferred(tomorrow, false));
    net.pass(100_000);
    assertThat(sale.status().isFinal()).isFalse();

    net.pass(25_000);

    assertThat(sale.status()).isEqualTo(Status.SETTLED);
    assertThat(sale.ticket().replyKey()).isNull();
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Mail);
  }
}
