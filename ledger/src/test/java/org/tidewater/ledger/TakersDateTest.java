package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** A ticket's issuer learns a settlement date that only its taker states. */
class TakersDateTest {
  private final TestNetwork net = TestNetwork.standard();
  private final SettlementDate tomorrow =
      SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS + 1);
  private final Deadline deadline = new Deadline(tomorrow.encodedMillis() + 10_000_000);

  TakersDateTest() {
    net.tickAt(tomorrow.encodedMillis() - 120_000);
    net.fund("alpha", SHARE, 10);
    net.fund("beta", EURO, 10);
  }

  @Test
  void theIssuerHearsItAndItsOutcomeKeepsIt() {
    Handle sale = sell(10);
    take("beta", sale, tomorrow);
    assertThat(heardBy(sale)).isEqualTo(tomorrow);

    net.pass(120_000);

    assertThat(sale.status()).isEqualTo(Status.SETTLED);
    net.hops.clear();
    assertThat(heardBy(sale)).isEqualTo(tomorrow);
    net.assertEverythingEnds();
    assertThat(mail()).isEmpty();
    Command copy =
        new Command.Instruct(CLIENT, sale.first.reference(), saleOf(10), net.drawSecret());
    assertThat(((Result.Accepted) net.apply("alpha", copy)).instruction().ticket())
        .isEqualTo(Ticket.parse(sale.ticket().text()));
  }

  @Test
  void soDoesThePayeeOfAPayment() {
    Handle receipt = net.instruct("alpha", Orders.receipt(split(EURO, 5), deadline));
    take("beta", receipt, tomorrow);

    assertThat(heardBy(receipt)).isEqualTo(tomorrow);
  }

  @Test
  void withinOneLedgerNoNoteLeaves() {
    Scope inside = Scope.internal(0);
    Handle sale =
        net.instruct(
            "alpha",
            new Order.Settle(
                Side.DELIVER, split(SHARE, 1), split(EURO, 1), deadline, inside, 0, null));
    net.instruct("alpha", TestNetwork.answer(sale.ticket(), inside, 0).deferred(tomorrow, false));

    assertThat(heardBy(sale)).isEqualTo(tomorrow);
    assertThat(mail()).isEmpty();
  }

  @Test
  void aCancelTakesItBackAndAnOldNoteDoesNotBringItAgain() {
    Handle sale = sell(10);
    Handle purchase = take("beta", sale, tomorrow);
    assertThat(heardBy(sale)).isEqualTo(tomorrow);
    Message old = mail().filter(Message.Note.class::isInstance).findFirst().orElseThrow();

    purchase.cancel();
    assertThat(heardBy(sale)).isEqualTo(SettlementDate.NONE);
    net.forge("cust1", "alpha", old);
    net.run();
    assertThat(sale.now().takersDate()).isEqualTo(SettlementDate.NONE);

    SettlementDate later = SettlementDate.utc(tomorrow.encodedMillis() + 5_000);
    take("gamma", sale, later);
    assertThat(heardBy(sale)).isEqualTo(later);
  }

  @Test
  void aSaleThatSettlesSoonerWithAnotherTakerDropsIt() {
    Handle sale = sell(10);
    take("gamma", sale, tomorrow);
    assertThat(heardBy(sale)).isEqualTo(tomorrow);

    net.buy("beta", sale);

    assertThat(heardBy(sale)).isEqualTo(SettlementDate.NONE);
    assertThat(sale.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aShortSaleShowsItsParentsNothingAndHearsOnceItIsFunded() {
    net.hops.clear();
    Handle sale = sell(11);
    take("beta", sale, tomorrow);
    net.pass(20_000);
    assertThat(net.hops).noneMatch(hop -> hop.from().equals("alpha") || hop.to().equals("alpha"));

    net.fund("alpha", SHARE, 1);
    net.pass(20_000);

    assertThat(heardBy(sale)).isEqualTo(tomorrow);
  }

  @Test
  void aDoorThatAHubHasLostIsOpenedAgain() {
    Handle sale = sell(10);
    net.pass(2_000);
    net.forge("cust1", "alpha", new Message.Reopen());
    take("beta", sale, tomorrow);

    assertThat(heardBy(sale)).isEqualTo(tomorrow);
  }

  @Test
  void aNoteThatDoesNotOpenOnlyRaisesAnAlarm() {
    Handle sale = sell(10);
    net.pass(2_000);
    Message.Box door = (Message.Box) mail().findFirst().orElseThrow();
    net.forge(
        "cust1", "alpha", new Message.Note(door.address(), new Envelope(new byte[Envelope.BYTES])));

    assertThat(heardBy(sale)).isEqualTo(SettlementDate.NONE);
    assertThat(net.health("alpha").alarms()).containsOnlyKeys(Alarm.NOTE_UNREADABLE);
  }

  @Test
  void anUndatedTradeSendsNoMailAndOneThatEndsTodayHasNoKey() {
    Handle sale = sell(10);
    net.buy("beta", sale);
    net.pass(5_000);

    assertThat(sale.status()).isEqualTo(Status.SETTLED);
    assertThat(mail()).isEmpty();
    assertThat(net.sell("beta", 1, 1).ticket().replyKey()).isNull();
  }

  @Test
  void aDrainedLedgerSendsNothingThatWouldOutdateItsBackup() {
    Handle sale = sell(10);
    take("beta", sale, tomorrow);
    net.pass(1);
    List.of("alpha", "beta")
        .forEach(ledger -> net.apply(ledger, new Command.Restrict(null, true, Revision.ANY)));
    net.hops.clear();
    net.pass(5_000);
    assertThat(mail()).isEmpty();

    List.of("alpha", "beta")
        .forEach(ledger -> net.apply(ledger, new Command.Restrict(null, false, Revision.ANY)));
    net.pass(70_000);
    assertThat(heardBy(sale)).isEqualTo(tomorrow);
  }

  @Test
  void aLaterDayIsRefusedIfTheIssuerCannotHearOfIt() {
    SettlementDate later = SettlementDate.ofDay(tomorrow.epochDay() + 1);
    Order.Settle sale = Orders.sale(split(SHARE, 1), later.nominalDeadline(), 0);
    Order.Settle purchase =
        TestNetwork.answer(sale.ticketFor(net.drawSecret().hash()), Scope.NETWORK, 0);

    assertThat(net.submit("beta", purchase.deferred(later, false)))
        .isEqualTo(new Result.Refused(Refusal.DATE_UNTOLD, Field.SETTLEMENT_DATE));
    assertThat(net.submit("beta", purchase.deferred(tomorrow, false)))
        .as("two minutes away")
        .isInstanceOf(Result.Accepted.class);
  }

  private Order saleOf(long shares) {
    return Orders.sale(split(SHARE, shares), deadline, 0);
  }

  private Handle sell(long shares) {
    return net.instruct("alpha", saleOf(shares));
  }

  private Handle take(String ledger, Handle issuer, SettlementDate date) {
    return net.instruct(
        ledger, TestNetwork.answer(issuer.ticket(), Scope.NETWORK, 0).deferred(date, false));
  }

  /** Also checks that snapshots hold all that has happened. */
  private SettlementDate heardBy(Handle issuer) {
    net.ledgers.keySet().forEach(net::restoreTwin);
    net.pass(3_000);
    net.ledgers.keySet().forEach(net::restoreTwin);
    return net.withTwin(issuer.ledger)
        .getLast()
        .lookUp(CLIENT, issuer.first.reference())
        .takersDate();
  }

  private Stream<Message> mail() {
    return net.hops.stream().map(TestNetwork.Hop::message).filter(Message.Mail.class::isInstance);
  }
}
